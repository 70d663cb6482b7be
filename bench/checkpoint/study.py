"""Compares checkpoint codecs at the same true error. See journal/checkpoint-codec.md."""
import argparse
import csv
import functools
import statistics
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from bench.checkpoint import codecs, peers
from bench.checkpoint.curves import Split, checkpoint, places, ratio_at
from bench.checkpoint.states import State, all_states

Row = list[object]

ERRORS = (1e-2, 1e-3, 1e-4, 1e-5, 1e-6)
CODECS: dict[str, codecs.Codec] = {
    "sbx": codecs.sbx_pair,
    **{name: codecs.on_mean_and_difference(peers.peer(name)) for name in peers.FILTERS},
}


def split_of(state: State) -> Split:
    """The pieces of the workload's own run."""
    ranks, machines = state.workload.ranks, state.workload.machines
    return (machines, ranks // machines) if state.workload.layout == "pencils" else (ranks, 1)


def sizes(state: State, folder: Path) -> Iterator[Row]:
    """Compression ratios: state, error, then one for each codec."""
    values, medium = state.load(folder)
    for error in ERRORS:
        yield [state, error, *(round(ratio_at(codec, values, medium, split_of(state), error), 2)
                               for codec in CODECS.values())]


def shapes(state: State, folder: Path) -> Iterator[Row]:
    """Compression ratios at 1e-4: state, the pieces' shape, then one for each codec."""
    values, medium = state.load(folder)
    x, y, z = state.workload.grid
    for split in [(x // 2, 1), (x // 4, 1), (x // 16, 1), (x // 32, y // 32), (1, 1)]:
        yield [state, f"{x // split[0]} x {y // split[1]} x {z}",
               *(round(ratio_at(codec, values, medium, split, 1e-4), 2)
                 for codec in CODECS.values())]


def speeds(state: State, folder: Path) -> Iterator[Row]:
    """At an allowance of 1e-4: state, codec, ratio, error, then the median and the worst MB/s
    of five, for encoding, for decoding, and for encoding with its survey."""
    values, medium = state.load(folder)
    energy = medium.energy(values)
    cases = [(name, codec, split_of(state)) for name, codec in CODECS.items()]
    for name, codec, split in [("sbx, as one piece", codecs.sbx_pair, (1, 1)), *cases]:
        runs = [checkpoint(codec, values, medium, split, 1e-8 * energy) for _ in range(5)]
        error = (medium.energy(runs[0].values - values) / energy) ** 0.5
        times = [[run.encode_s for run in runs], [run.decode_s for run in runs],
                 [run.survey_s + run.encode_s for run in runs]]
        yield [state, name, round(values.nbytes / runs[0].size, 2), f"{error:.2e}",
               *(round(values.nbytes / 1e6 / seconds)
                 for each in times for seconds in (statistics.median(each), max(each)))]


def pointwise(state: State, folder: Path) -> Iterator[Row]:
    """Ratios on u alone: state, bound over the range, sbx, each peer; and lossless sbx."""
    u = state.load(folder)[0][0]
    pieces = [u[where] for where in places(u.shape, split_of(state))]

    def ratio(code: Callable[..., codecs.Result], **keys: object) -> float:
        return round(int(u.nbytes) / sum(code(values=piece, **keys).size for piece in pieces), 2)

    for share in (1e-3, 1e-5):
        bound = share * float(np.ptp(u))
        yield [state, share, ratio(codecs.sbx_field, norm="absolute", bound=bound),
               *(ratio(peers.within_bound, name=name, bound=bound) for name in peers.FILTERS)]
    yield [state, "relative 1e-3", ratio(codecs.sbx_field, norm="relative", bound=1e-3)]
    yield [state, "lossless", ratio(codecs.sbx_field, norm="lossless", bound=0)]


TABLES = {table.__name__: table for table in (sizes, shapes, speeds, pointwise)}


def rows_by_number(table: str, folder: Path, number: int) -> list[list[str]]:
    return [list(map(str, row)) for row in TABLES[table](all_states()[number], folder)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"codecs: {', '.join(CODECS)}")
    parser.add_argument("table", choices=TABLES,
                        help=" ".join(f"{name}: {f.__doc__}" for name, f in TABLES.items()))
    parser.add_argument("folder", type=Path, help="as made by bench.checkpoint.states")
    parser.add_argument("--only", default="", help='a part of the states\' names: "filled float32"')
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    chosen = [n for n, state in enumerate(all_states()) if arguments.only in str(state)]
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for rows in pool.map(functools.partial(rows_by_number, arguments.table, arguments.folder),
                             chosen):
            csv.writer(sys.stdout, lineterminator="\n").writerows(rows)
            sys.stdout.flush()


if __name__ == "__main__":
    main()
