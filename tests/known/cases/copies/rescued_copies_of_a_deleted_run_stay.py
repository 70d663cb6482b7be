"""Rescued copies are dropped once no run needs them (L24), and a deleted run frees its space.

A machine is lost during shot `a`, and the nodes copy its pieces. The job is ended before its ranks
resume, and the user deletes the run as "Freeing space" says. Shot `b` then meets a loss too, and
ends with 0. No piece of `a` must be left.
With `control`, the ranks of `a` resume and save before the job is ended.
"""
import shutil

from _rig import CONTROL, HOME, Nodes, hold_at, holders, run_of, say, shots, verdict, wipe


def rescued():
    return {path for path in HOME.glob("stores/*/rescued/*/*.piece")}


def lose(machine):
    nodes.kill(machine), wipe(machine), nodes.start(machine)


def begin(shot):
    hold_at(f"{shot}-5")
    slow = 'while [ -e slow ]; do sleep 0.1; done; exec "$@"'
    job = Nodes(6, 1, ["sh", "-c", slow, "sh", *shots(f"{shot}:20")])
    job.start()
    assert job.until((HOME / f"at-{shot}-5").exists), job.tell()
    return job


nodes = begin("a")
run = run_of(next(iter(holders("a"))))
(HOME / "slow").touch()
lose(2)
assert nodes.until(lambda: len(rescued()) >= 4), nodes.tell()
if CONTROL:
    hold_at("a-15")
    (HOME / "slow").unlink()
    assert nodes.until((HOME / "at-a-15").exists), nodes.tell()
nodes.kill(*range(6))
(HOME / "slow").unlink(missing_ok=True)
shutil.rmtree(HOME / "a")
for store in [path.parent for path in HOME.glob("stores/**/checkpoints")]:
    for name in "checkpoints", "drafts":
        shutil.rmtree(store / name, ignore_errors=True)
    for name in "events.jsonl", "folders":
        (store / name).unlink(missing_ok=True)
say("the run is deleted, which leaves", len(rescued()), "files of it")
nodes = begin("b")
lose(1)
hold_at("none")
codes = nodes.end()
left = sum(len(held) for name, held in holders().items() if run_of(name) == run)
verdict(codes == [0] and left == 0, f"the job gives {codes}; {left} pieces of shot a are left")
