"""Gives a client several starts in one job, which is quicker than a job for each."""
from pathlib import Path

from tests.checkpoint import folders

# A start that raises `Killed` drops its run, and saves nothing more. `kill_after` first lets it
# save a step.
PRELUDE = """
    class Killed(Exception):
        pass
    def kill_after(run, step, earlier=set()):
        await_event(run, step, ["checkpoint_saved"], earlier)
        raise Killed
    def refusal(start, *arguments):
        try:
            start(*arguments)
        except sbx.Error as error:
            assert error.exit == 64, error
            print(error, file=sys.stderr)
            return str(error)
        return "no refusal"
    def protect_sum(run, name, values):
        run.protect_bytes(name, values.tobytes, lambda s: np.copyto(values, np.frombuffer(s)))
    def abort(*error):
        sys.__excepthook__(*error)
        comm.Abort(1)
    sys.excepthook = abort
    def open_run(folder, *steps, plain=open_run, **options):
        return plain(folder, *steps, checkpoint_fingerprint=folder or "", **options)
"""


def check(program: str, root: Path, *words: object, machines: int = 2) -> None:
    folders.start(PRELUDE + program, root, *words, machines=machines)
