"""Finds the error, if any, that has brought the program into a handler or a `finally`.

See journal/bugs/generator-hid-its-loops-error.md."""

import dis
import gc
from types import FrameType, TracebackType

WORDS_OF_AN_END = {"exit", "SystemExit", "next", "__next__", "StopIteration"}


def is_orderly(error: BaseException) -> bool:
    return isinstance(error, (StopIteration, GeneratorExit)) or (
        isinstance(error, SystemExit) and not error.code)


def word_at(frame: FrameType, offset: int) -> dis.Instruction:
    return [word for word in dis.get_instructions(frame.f_code) if word.offset <= offset][-1]


def spells_an_end(trace: TracebackType) -> bool:
    """Before Python 3.12 an exception has no object until it is caught. So this reads the
    expression that raised it, or in 3.10 all of its code."""
    while trace.tb_next:
        trace = trace.tb_next
    raising = word_at(trace.tb_frame, trace.tb_lasti)
    words = [word for word in dis.get_instructions(trace.tb_frame.f_code)
             if word.offset <= raising.offset]
    span = getattr(raising, "positions", None)
    if span and None not in span:
        places = [getattr(word, "positions") for word in words]
        words = [word for word, at in zip(words, places) if None not in at
                 and (span[0], span[2]) <= (at[0], at[2]) <= (span[1], span[3])]
    variables = {**trace.tb_frame.f_globals, **trace.tb_frame.f_locals}
    names = {word.argval for word in words if word.opcode in dis.hasname}
    names |= {word.argval for word in words if word.opname in ("LOAD_FAST", "LOAD_DEREF")}
    names = {getattr(variables[name], "__name__", name) if callable(variables.get(name)) else name
             for name in names}
    has_a_code = any(word.opcode in dis.hasconst and word.argval for word in words)
    return bool(names & WORDS_OF_AN_END) and not (has_a_code and names <= {"sys", "exit"})


def is_unwinding(frame: FrameType) -> bool:
    """Whether an error is leaving the frame's present instruction. Python hides that from a
    generator which it closes meanwhile, but has made its traceback by then."""
    word = word_at(frame, frame.f_lasti)
    passes_on = word.opname == "RERAISE" or (word.opname == "RAISE_VARARGS" and word.arg == 0)
    traces = [each for each in gc.get_referrers(frame) if isinstance(each, TracebackType)
              and (passes_on or each.tb_lasti == frame.f_lasti)]
    if not traces:
        return False
    errors = [each for each in gc.get_referrers(*traces) if isinstance(each, BaseException)]
    return not any(map(is_orderly, errors) if errors else map(spells_an_end, traces))


def error_behind(handled: BaseException, loop: FrameType | None) -> BaseException | None:
    """`loop` is the frame that closes the generator, if it is the one that took the last step."""
    if not isinstance(handled, GeneratorExit):
        return None if is_orderly(handled) else handled
    if loop and is_unwinding(loop):
        return handled
    earlier = handled.__context__
    return None if earlier is None else error_behind(earlier, None)
