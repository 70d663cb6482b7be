"""The terms of spectral operators. Each adds something of input `source` to output `target`."""

from collections.abc import Callable, Sequence
from typing import Literal, NamedTuple


class Term(NamedTuple):
    """`scale` times a derivative along `axis`, for `Run.plan_derivatives`.

    "forward" and "backward" are the first derivative half a cell further on, and back.
    """

    axis: int
    derivative: Literal["first", "forward", "backward", "second"] = "first"
    source: int = 0
    target: int = 0
    scale: float = 1.0


class FftTerm(NamedTuple):
    """A symbol, for `Fft.plan`. It is the product of `scale`, `radial(|k|)`, `any(kx, ky, kz)`, and
    `(i k)^derivative exp(i k shift_cells spacing)` along each axis.

    The functions take numbers, and are called only while it is planned: `any` once for each mode.
    """

    source: int = 0
    target: int = 0
    scale: float = 1.0
    derivative: Sequence[int] = (0, 0, 0)
    shift_cells: Sequence[float] = (0.0, 0.0, 0.0)
    radial: Callable[[float], float] | None = None
    any: Callable[[float, float, float], complex] | None = None
