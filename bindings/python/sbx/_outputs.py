"""Tells an output that a program throws away on purpose from a copy that it has overlooked."""

import dis
import functools
from types import CodeType

NEW_ARRAYS = {"empty", "empty_like", "zeros", "zeros_like"}


@functools.lru_cache(maxsize=256)
def makes_a_new_array(code: CodeType, line: int, offset: int) -> bool:
    """Whether the call at `offset`, which starts in `line`, has such a function among its words."""
    lines = [(at, number) for at, number in dis.findlinestarts(code) if number and at <= offset]
    earlier = max((at for at, number in lines if number < line), default=-1)
    first = min((at for at, _ in lines if at > earlier), default=offset)
    return any(first <= word.offset <= offset and word.opcode in dis.hasname
               and word.argval in NEW_ARRAYS for word in dis.get_instructions(code))
