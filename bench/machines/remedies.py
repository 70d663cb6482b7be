"""What each remedy for slow machines would have made of recorded times."""
from dataclasses import dataclass

import numpy as np

from bench.accuracy import Array
from bench.machines.flow import Times

THINNEST, THICKEST = 0.44, (1.19, 1.09)  # As in src/seating/fit.cpp.
FIXED = 0.13
GRAINS = 54


@dataclass(frozen=True)
class Deal:
    every: int  # Steps from one deal to the next.
    memory: int  # In steps.
    power: int  # Of the mean. A higher one weighs a machine's stalls more.
    most: float  # Of a hub's even work.


def with_even_hubs(times: Times) -> Times:
    ratio = np.median(times.hub.mean(axis=0) / times.owner.mean(axis=0))
    return Times(times.home, times.owner, ratio * times.owner)


def level(slowness: Array, hub_share: float, most: float) -> Array:
    """The hubs' work, over the even, at which machines end together. Any can take any other's."""
    low, high = 0.0, 10 * float(slowness.max())
    for _ in range(40):
        goal = (low + high) / 2
        shares = np.clip((goal / slowness - 1) / hub_share, 0, most)
        low, high = (low, goal) if shares.mean() > 1 else (goal, high)
    return np.asarray(shares)


def dealt(even: Times, deal: Deal) -> Times:
    """A move costs nothing here."""
    fixed = even.home + even.owner
    seen, shares, hubs = np.zeros_like(fixed[0]), np.ones_like(fixed[0]), []
    for step, (now, hub) in enumerate(zip(fixed, even.hub), start=1):
        hubs.append(shares * hub)
        seen += ((now / np.median(now)) ** deal.power - seen) / min(step, deal.memory)
        if step % deal.every == 0 and step >= 8:
            shares = level(seen ** (1 / deal.power), even.hub.mean() / fixed.mean(), deal.most)
    return Times(even.home, even.owner, np.array(hubs))


def with_spares(times: Times, costs: Array, count: int) -> tuple[Times, Array]:
    """Middling machines stand in for the dearest, with their times out of step."""
    order = np.argsort(-costs, axis=None)
    parts = [part.reshape(len(part), -1).copy() for part in (times.home, times.owner, times.hub)]
    costs = costs.copy()
    for spare, seat in enumerate(order[:count]):
        for part in parts:
            part[:, seat] = np.roll(part[:, order[2 * len(order) // 5 + spare]], 4 * spare + 8)
        costs.flat[seat] = 1
    return Times(*(part.reshape(times.home.shape) for part in parts)), costs


def work_of(x: Array, y: Array) -> Array:
    return FIXED + (1 - FIXED) * (0.75 * np.outer(x, y) + 0.125 * np.add.outer(x, y))


def fitted(times: Times, costs: Array) -> Times:
    """Sorts the machines into the mesh, and makes the slow rows and columns thin."""
    order = np.argsort(costs, axis=None)
    seated = costs.flat[order].reshape(costs.shape)
    sides = [np.ones(count) for count in costs.shape]

    def penalties(axis: int, grains: Array) -> Array:
        sides[axis] = grains / GRAINS
        return np.asarray(((seated * work_of(*sides)) ** 12).sum(axis=1 - axis))

    for axis in (0, 1) * 3:
        grains = np.full(costs.shape[axis], np.floor(THINNEST * GRAINS))
        while grains.sum() < GRAINS * len(grains):
            prices = penalties(axis, grains + 1) - penalties(axis, grains)
            grains[np.argmin(np.where(grains + 1 > THICKEST[axis] * GRAINS, np.inf, prices))] += 1
        sides[axis] = grains / GRAINS
    return Times(*(part.reshape(len(part), -1)[:, order].reshape(part.shape) * work_of(*sides)
                   for part in (times.home, times.owner, times.hub)))
