"""The terms of spectral operators. Each adds something of input `source` to output `target`."""

import math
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

    The functions take numbers, and are called only while it is planned: `any` for each mode.
    Only complex fields may have a complex `scale` or `radial`.
    """

    source: int = 0
    target: int = 0
    scale: complex = 1.0
    derivative: Sequence[int] = (0, 0, 0)
    shift_cells: Sequence[float] = (0.0, 0.0, 0.0)
    radial: Callable[[float], complex] | None = None
    any: Callable[[float, float, float], complex] | None = None


def with_real_factors(term: FftTerm, largest_k: float) -> FftTerm:
    """The same symbol, with a complex `scale` or `radial` moved into `any`.

    All ranks sample the same wavenumbers, and so agree. A complex value that the samples miss is
    refused while the operator is planned.
    """
    scale, radial, rest = term.scale, term.radial, term.any
    samples = [radial(largest_k * i / 256) for i in range(257)] if radial else []
    if all(complex(factor).imag == 0 for factor in (scale, *samples)):
        return term

    def product(*k: float) -> complex:
        return scale * (radial(math.hypot(*k)) if radial else 1) * (rest(*k) if rest else 1)

    return term._replace(scale=1.0, radial=None, any=product)
