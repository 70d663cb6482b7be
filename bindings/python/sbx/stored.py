"""What a run has stored, as NumPy arrays. This needs no MPI."""

import operator
from collections.abc import Iterator
from os import PathLike
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from ._reader import Reader


class StoredArray:
    """Decodes only what is indexed, by integers, slices and `...`.

    A series has its frames along a first axis, and `steps` says which they are. A wave pair has
    `u` and `u_previous` there.
    """

    def __init__(self, reader: Reader, name: str, has_frames: bool, grid: list[int],
                 dtype: str, frames: list[int], stored_bytes: int, is_series: bool) -> None:
        self._reader, self._has_frames, self._is_series = reader, has_frames, is_series
        self.name, self.steps, self.stored_bytes = name, frames, stored_bytes
        self.dtype = np.dtype(dtype)
        self.shape = (len(frames), *grid) if has_frames else tuple(grid)

    def __repr__(self) -> str:
        return f"<StoredArray {self.name!r} {self.shape} {self.dtype}>"

    def __len__(self) -> int:
        return self.shape[0]

    def __iter__(self) -> Iterator[NDArray[Any]]:
        return (self[index] for index in range(len(self)))

    def __array__(self, dtype: DTypeLike = None, copy: bool | None = None) -> NDArray[Any]:
        return np.asarray(self[...], dtype)

    def at(self, step: int) -> NDArray[Any]:
        """The whole frame of a step of a series."""
        if not self._is_series:
            raise TypeError(f"{self.name} is no series, so it has no steps; index it with [...]")
        frame = np.empty(self.shape[-3:], self.dtype)
        self._reader.read(self.name, step, (0, 0, 0), frame)
        return frame

    def __getitem__(self, key: Any) -> Any:
        keys = self._one_for_each_axis(key)
        picks = [range(size)[each] for each, size in zip(keys, self.shape)]
        ranges = [pick if isinstance(pick, range) else range(pick, pick + 1) for pick in picks]
        frames, *axes = ranges if self._has_frames else (range(1), *ranges)
        result = np.empty([len(each) for each in (frames, *axes)], self.dtype)
        if result.size:
            origin = [min(axis[0], axis[-1]) for axis in axes]
            box = np.empty([abs(axis[-1] - axis[0]) + 1 for axis in axes], self.dtype)
            for out, frame in zip(result, frames):
                self._reader.read(self.name, self.steps[frame], origin, box)
                out[...] = box[tuple(slice(None, None, axis.step) for axis in axes)]
        return result.reshape([len(pick) for pick in picks if isinstance(pick, range)])[()]

    def _one_for_each_axis(self, key: Any) -> list[int | slice]:
        given = list(key) if isinstance(key, tuple) else [key]
        at = next((i for i, each in enumerate(given) if each is Ellipsis), len(given))
        del given[at:at + 1]
        if len(given) > len(self.shape):
            raise IndexError(f"{self.name} has only {len(self.shape)} axes")
        given[at:at] = [slice(None)] * (len(self.shape) - len(given))
        return [each if isinstance(each, slice) else operator.index(each) for each in given]


class Checkpoint(dict[str, StoredArray]):
    """Its protected arrays, kept arrays and series, by name."""

    def __init__(self, reader: Reader) -> None:
        super().__init__((array[0], StoredArray(reader, *array)) for array in reader.arrays())
        self._reader, self.step = reader, reader.step

    def traces(self) -> NDArray[Any]:
        """What the receivers had read by then, as `[steps, receivers]`."""
        return self._reader.traces()

    def __missing__(self, name: str) -> NDArray[Any]:
        """The traces go by the names that `sbx export` has for them. They cost a read to list."""
        if name in ("traces", "sbx.traces"):
            return self.traces()
        raise KeyError(f"step {self.step} has no array {name!r}; it has: {', '.join(self)}")


def open(*stores: str | PathLike[str], folder: str | PathLike[str] | None = None,
         step: int | None = None) -> Checkpoint:
    """The checkpoint that a restart would take, or that of `step`.

    Each path is a store, an archive, or a folder with stores inside it. If they hold several runs,
    `folder` must name the output folder of one.
    """
    return Checkpoint(Reader(stores, folder, step))
