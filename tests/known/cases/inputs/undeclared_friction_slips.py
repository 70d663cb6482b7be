"""A `step(n)` with a nonlinear friction in ten steps declares no input, and has no fingerprint. The friction is tripled at a stop.
Right: it is not proved linear, so the resume is refused (issue 56, 56f). Control: the friction is declared.
"""
import _edits
import _jobs

_jobs.PRELUDE = _jobs.PRELUDE.replace('run.input("model", lambda: (self.c2, self.shape))', "")
_edits.try_edit("friction = lambda n: 0.003 if edited else 0.001" + '\nrun.input("friction", lambda: friction(0))' * _jobs.control, ranks=2)
