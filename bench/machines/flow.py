"""A model of the star's step on a mesh of one-core machines. It says who waits for whom.

Times are in ms. A machine first works at *home*, on its passes along z. It then sends its rounds,
answers its lines as a *hub*, and finishes its bands, and always does the earliest of those that it
can. See journal/the-tail.md.
"""
from dataclasses import dataclass

import numpy as np

from bench.accuracy import Array

SENDING = 0.66  # Of an owner's time. The rest is its finish.
ALONG = (0.7, 0.3)  # Of a hub's time, for x and y. Half of each is to take pieces in.


@dataclass(frozen=True)
class Times:
    """Each is by step, row and column."""
    home: Array
    owner: Array
    hub: Array


@dataclass(frozen=True)
class Design:
    rounds: int = 2
    hop_ms: float = 4
    link_ms: float = 48  # For what an owner sends.
    sum_after: float | None = 1  # That share of the sending. With none, no step waits for a sum.
    sum_ms: float = 20
    early: float = 0  # The share of the finish that needs no answers.


Task = tuple[Array, Array]  # When it can begin, and how long it takes.


def end_of_last(tasks: list[Task]) -> Array:
    """Where all the others go first whenever they can."""
    begins, lengths = (np.array(part) for part in zip(*tasks))
    order = np.argsort(begins, axis=0, kind="stable")
    now = np.zeros_like(begins[0])
    for begin, length in zip(*(np.take_along_axis(part, order, 0) for part in (begins, lengths))):
        now = np.where(begin <= np.maximum(now, begins[-1]), np.maximum(now, begin) + length, now)
    return np.asarray(now)


def play(times: Times, design: Design = Design()) -> tuple[Array, Array]:
    """For the middle machine: each step, and its wait for the sum."""
    now = np.zeros_like(times.home[0])
    ends, waits = [], []
    for home, owner, hub in zip(times.home, times.owner, times.hub):
        start, sending, finish = now + home, SENDING * owner, (1 - SENDING) * owner
        tasks = [(start, sending)]
        finishes = [(start, design.early * finish)]
        for share in np.arange(1, design.rounds + 1) / design.rounds:
            arrivals = start + share * np.maximum(sending, design.link_ms) + design.hop_ms
            answers = start
            for axis, along in enumerate(ALONG):
                tasks += [(np.maximum(come, start), along * hub / design.rounds / 2)
                          for come in np.quantile(arrivals, [0.5, 1], axis, keepdims=True)]
                answered = np.where(hub > 1, end_of_last(tasks), 0) + design.hop_ms
                answers = np.maximum(answers, answered.max(axis, keepdims=True))
            finishes.append((answers, (1 - design.early) * finish / design.rounds))
        tasks += finishes
        latest = np.max([begin for begin, _ in tasks], axis=0)
        now = flowed = end_of_last([*tasks, (latest, np.zeros_like(latest))])
        if design.sum_after is not None:
            now = np.maximum(flowed, (start + design.sum_after * sending).max() + design.sum_ms)
        ends.append(np.median(now))
        waits.append(np.median(now - flowed))
    return np.diff(ends, prepend=0), np.array(waits)
