"""Finds an output that is a copy which the program has overlooked, and not one that it throws away
on purpose."""

import dis
import functools
import sys
from collections.abc import Callable
from types import CodeType, FrameType
from typing import Any

NEW_ARRAYS = {"empty", "empty_like", "zeros", "zeros_like"}


@functools.lru_cache(maxsize=256)
def makes_a_new_array(code: CodeType, line: int, offset: int) -> bool:
    """Whether the call at `offset`, which starts in `line`, has such a function among its words."""
    lines = [(at, number) for at, number in dis.findlinestarts(code) if number and at <= offset]
    earlier = max((at for at, number in lines if number < line), default=-1)
    first = min((at for at, _ in lines if at > earlier), default=offset)
    return any(first <= word.offset <= offset and word.opcode in dis.hasname
               and word.argval in NEW_ARRAYS for word in dis.get_instructions(code))


def before_next_instruction(frame: FrameType, check: Callable[[], None]) -> None:
    """Calls `check` once the frame's present call has returned. A debugger's hooks come back."""
    of_thread, of_frame, had_opcodes = sys.gettrace(), frame.f_trace, frame.f_trace_opcodes
    if getattr(of_frame, "__module__", None) == __name__:
        return  # Compiled code makes these calls, and may make any number.

    def once(at: FrameType, event: str, argument: Any) -> Any:
        at.f_trace, at.f_trace_opcodes = of_frame, had_opcodes
        sys.settrace(of_thread)
        if event != "exception":
            check()
        if of_frame and (had_opcodes or event != "opcode"):
            return of_frame(at, event, argument)
        return None

    frame.f_trace, frame.f_trace_opcodes = once, True
    sys.settrace(lambda *_: None)
