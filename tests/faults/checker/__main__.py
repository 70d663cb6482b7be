"""Checks a finished run against the promises, from folders gathered from its machines.

It finds every events.jsonl and every SBX_HISTORY file under the folders, so give it one run's.
"""
import argparse
import sys
from pathlib import Path

from bench.accuracy import Medium
from tests.faults.checker.blocks import check_blocks
from tests.faults.checker.events import check_events, named, read_events
from tests.faults.checker.outputs import check_outputs, check_traces
from tests.faults.checker.stores import check_stores, last_saved
from tests.faults.checker.verdict import Verdict

MOST_LINES = 20


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.faults.checker", description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--may-lose", type=int, default=0, metavar="N",
                        help="saved checkpoints of which the faults destroyed every copy")
    parser.add_argument("--stores", action="store_true",
                        help="the folders hold the whole stores: verify the last checkpoint")
    parser.add_argument("--outputs", type=Path, nargs=2, metavar=("OUT", "UNCOMPRESSED_OUT"))
    parser.add_argument("--run-file", type=Path,
                        help="with a .npy model: compare the states too, not only the traces")
    parser.add_argument("--tolerance", type=float, default=1e-3, help="0 demands the same bits")
    return parser.parse_args()


def main() -> int:
    given = parse_arguments()

    def find(pattern: str) -> list[Path]:
        return sorted({path for folder in given.folders for path in folder.rglob(pattern)})

    verdict = Verdict()
    events = read_events(find("events.jsonl"), verdict)
    check_events(events, verdict, given.may_lose)
    check_blocks(find("incarnation*.jsonl"), events, verdict)
    verdict.require(named(events, "run_finished"), "record", "no event says that the run finished")
    verdict.require(verdict.counts["exchanges"] + verdict.counts["exchanges of some ranks"],
                    "record", "no exchange has records from both ends")
    if given.stores and (saved := last_saved(events)):
        check_stores([path.parent for path in find("events.jsonl")], saved, verdict)
    if given.outputs:
        out, reference = given.outputs
        if given.run_file:
            check_outputs(out, reference, Medium.of(given.run_file), verdict, given.tolerance)
        else:
            check_traces(out, reference, verdict, given.tolerance)

    print(f"checked {verdict.checked()}", *verdict.violations[:MOST_LINES], sep="\n")
    print(f"{len(verdict.violations)} violations")
    return 1 if verdict.violations else 0


sys.exit(main())
