"""Finds an output that is a copy which the program has overlooked, and not one that it throws away
on purpose."""

import collections
import dis
import functools
import sys
from collections.abc import Callable
from types import CodeType, FrameType
from typing import Any

NEW_ARRAYS = {"empty", "empty_like", "zeros", "zeros_like"}
WRITERS = {"apply", "backward", "exchange", "forward", "recall", "start"}


@functools.lru_cache(maxsize=256)
def words_of_call(code: CodeType, line: int, offset: int) -> list[dis.Instruction]:
    """Those of the call at `offset`, which starts in `line`."""
    lines = [(at, number) for at, number in dis.findlinestarts(code) if number and at <= offset]
    earlier = max((at for at, number in lines if number < line), default=-1)
    first = min((at for at, _ in lines if at > earlier), default=offset)
    return [word for word in dis.get_instructions(code) if first <= word.offset <= offset]


def is_a_writer(value: object) -> bool:
    value = value.func if isinstance(value, functools.partial) else value
    if not callable(value) or getattr(value, "__name__", None) not in WRITERS:
        return False
    owners = value, getattr(value, "__self__", None), getattr(value, "__objclass__", None)
    return any(getattr(owner, "__module__", None) == "sbx._native" for owner in owners)


def calls_sbx(frame: FrameType, words: list[dis.Instruction]) -> bool:
    """Whether they name a method that writes an output, under any name. If they name compiled code
    instead, that has had its own variable for the array, and has used it before it returned."""
    variables = collections.ChainMap(frame.f_locals, frame.f_globals)
    value: object = None
    for word in words:
        if word.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            if value is None and word.argval in WRITERS:
                return True
            value = None if value is None else getattr(value, word.argval, None)
        elif word.opname.startswith("LOAD_") and word.opcode not in dis.hasconst:
            value = variables.get(word.argval)
        elif word.opname not in ("PUSH_NULL", "EXTENDED_ARG"):
            value = None
        if is_a_writer(value):
            return True
    return False


def hides_its_callee(words: list[dis.Instruction]) -> bool:
    """Whether the last of them calls an item or a result, as in `table[name](...)`. That may be
    sbx's. Python knows where each word stands from 3.11 on."""
    call = getattr(words[-1], "positions", None) if words else None
    if call is None or call.col_offset is None:
        return False
    heads: dict[tuple[int, int], list[str]] = collections.defaultdict(list)
    for word in words:
        at = getattr(word, "positions")
        if at != call and (at.lineno, at.col_offset) == (call.lineno, call.col_offset):
            heads[at.end_lineno, at.end_col_offset].append(word.opname)
    return any(name.startswith(("BINARY_", "CALL")) for name in heads[max(heads, default=(0, 0))])


def has_overlooked_it(frame: FrameType, line: int, offset: int) -> bool:
    """For a call after which nothing refers to an output."""
    words = words_of_call(frame.f_code, line, offset)
    makes_it = any(word.opcode in dis.hasname and word.argval in NEW_ARRAYS for word in words)
    return not makes_it and (hides_its_callee(words) or calls_sbx(frame, words))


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
