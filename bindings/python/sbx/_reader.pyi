from collections.abc import Sequence
from os import PathLike
from typing import Any

from numpy.typing import NDArray

_Path = str | PathLike[str]

class Reader:
    def __init__(self, stores: Sequence[_Path], folder: _Path | None, step: int | None, /) -> None:
        ...
    @property
    def step(self) -> int: ...
    def arrays(self) -> list[tuple[str, bool, list[int], int, list[int], int]]: ...
    def read(self, name: str, frame: int, origin: Sequence[int], out: NDArray[Any], /) -> None: ...
