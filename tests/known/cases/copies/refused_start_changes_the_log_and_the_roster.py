"""A start that is refused changes no stored byte.

A shot has finished after 6 steps, and a job asks for 3 of them. With `control`, no job does.
"""
from _rig import CONTROL, HOME, job, shots, verdict


def stored():
    return {(path.relative_to(HOME).parts[1], path.name, path.read_bytes())
            for path in HOME.glob("stores/**/*") if path.is_file()}


assert job(2, shots("a:6")).returncode == 0
before = stored()
assert CONTROL or job(2, shots("a:3")).returncode == 64
changed = sorted({name for _, name, _ in stored() ^ before})
verdict(not changed, f"the refused start has changed {changed}")
