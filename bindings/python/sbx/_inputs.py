"""The bytes of an input, whose checksum must change whenever its values do."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import Error, Exit


def joined(parts: list[NDArray[Any]]) -> NDArray[Any]:
    return np.frombuffer(b"".join(np.int64(part.nbytes).tobytes() + part.tobytes("A")
                                  for part in parts), np.uint8)


def dense(name: str, value: object) -> NDArray[Any]:
    """A contiguous array is returned as it is. Anything else is copied, and nothing refers to the
    original afterwards."""
    if isinstance(value, np.ma.MaskedArray):
        return joined([dense(name, value.data), np.broadcast_to(value.mask, value.shape)])
    if isinstance(value, (list, tuple)):
        return joined([dense(name, item) for item in value])
    if isinstance(value, dict):
        return dense(name, sorted(value.items(), key=lambda item: repr(item[0])))
    if value is None or isinstance(value, (int, str, bytes)):
        value = repr(value)  # NumPy would cut an integer to 64 bits, and pad a text with zeros.
    array = value if isinstance(value, np.ndarray) else np.asarray(value)
    if array.dtype.hasobject:
        raise Error(f"the input '{name}' holds Python objects, whose contents sbx cannot see. Give "
                    "a function that returns their numbers: arrays, scalars or strings, or lists, "
                    "tuples or dicts of them", Exit.BAD_INPUT)
    return array if array.flags.forc else np.ascontiguousarray(array)


def parts(value: object) -> list[NDArray[Any]]:
    """The arrays and numbers in what `dense` has accepted, each in C order. Real and complex ones
    become native float32 or float64."""
    if isinstance(value, np.ma.MaskedArray):
        return parts([value.data, np.broadcast_to(value.mask, value.shape)])
    if isinstance(value, dict):
        keys = sorted(value, key=repr)
        return parts([[value[key] for key in keys], keys])
    if isinstance(value, (list, tuple)):
        return [part for item in value for part in parts(item)]
    if isinstance(value, int) and abs(value) < 2**63:
        value = np.int64(value)
    array = np.ascontiguousarray(dense("", value))
    if array.dtype.kind == "c":
        array = array.view(array.real.dtype)
    if array.dtype.kind == "f":
        array = array.astype(np.float32 if array.itemsize <= 4 else np.float64, copy=False)
    return [array]
