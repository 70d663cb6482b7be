"""How often the audit's bound falls under the true error, with and without its early end.

Usage: python3 -m tests.accuracy.audit_model CASE...

It models the rules of src/verify/traces/noise_run.cpp for one receiver, on masses and springs with
noise on one line. Each draw of the audit meets each draw of the run, as if the limit lay in the
worst place. The recorded trace is the error alone, which is the kindest that it can be to an early
end. A real search takes seconds for one such pair.
"""
import sys
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray
from scipy.signal import butter, sosfilt

Array = NDArray[np.float64]
STEPS, DRAWS = 6000, 100
CASES = ("plain", "shadow", "light", "slow", "rod", "sponge", "drift", "faint_drift", "tether",
         "faint_tether", "pocket", "high_pocket", "far_pocket", "far_high_pocket")


def medium(case: str) -> tuple[Array, tuple[int, int]]:
    """Gives the masses, the springs along each axis and the drags, and the receiver's node."""
    shape = (1200, 2) if case == "rod" else (400, 6) if "far" in case else (32, 32)
    mass, along_x, along_y, drag = parts = np.ones((4, *shape))
    drag[:] = 0
    x, y = (500, 0) if case == "rod" else (200, 3) if "far" in case else (16, 16)
    if case == "shadow":
        along_x[[9, 23]] = 0.01
    if case in ("light", "slow"):
        along_x[9:22, 10:22] = along_y[10:22, 9:22] = 1e-3 if case == "light" else 1e-2
        mass[10:22, 10:22] = 1e-3 if case == "light" else 1
    if "pocket" in case:  # One mode, of very high Q, at 0.011 or 0.045 cycles a step.
        mass[x, y] = 1e-4
        along_x[x - 1:x + 1, y] = along_y[x, y - 1:y + 1] = 1e-5 if "high" in case else 6e-7
    if case == "sponge":
        drag[:, :6] = drag[:, -6:] = 0.05
    return parts, (x, y)


def run(case: str, seed: int, ages: Sequence[int]) -> tuple[Array, Array]:
    """Gives each draw's trace, and the grid's largest, loud and usual square at those ages."""
    parts, (x, y) = medium(case)
    mass, along_x, along_y, drag = parts.astype(np.float32)
    draw = np.random.default_rng(seed)
    u, v = np.zeros((2, DRAWS, *mass.shape), np.float32)
    body, speed = np.zeros((2, DRAWS))  # The receiver reads this mode too.
    push = 0 if "drift" not in case and "tether" not in case else 3e-4 if "faint" in case else 0.03
    traces, levels = np.zeros((DRAWS, STEPS)), []
    for n in range(STEPS):
        a, b = along_x * (np.roll(u, -1, 1) - u), along_y * (np.roll(u, -1, 2) - u)
        v += np.float32(0.2) / mass * (a - np.roll(a, 1, 1) + b - np.roll(b, 1, 2)) - drag * v
        noise = draw.standard_normal((DRAWS, 2, mass.shape[1]))
        if "far" in case:  # Dipoles, so that the level grows linearly, as in three dimensions.
            noise[:, 1] = -noise[:, 0]
        v[:, :2] += noise - noise.mean((1, 2), keepdims=True)
        u += v
        speed += push * draw.standard_normal(DRAWS) - ("tether" in case) * 0.004**2 * body
        body += speed
        traces[:, n] = u[:, x, y] + body + 1e-6 * draw.standard_normal(DRAWS)
        if n + 1 in ages:
            squares = u.astype(float).reshape(DRAWS, -1)**2
            largest = np.maximum(squares.max(1), body**2)
            if "pocket" in case:  # On a large grid, one node would not move the sums.
                squares[:, x * mass.shape[1] + y] = 0
            levels.append((largest, (squares**2).sum(1) / 3 / squares.sum(1), squares.mean(1)))
    return traces, np.array(levels)


def band(traces: Array, order: int, cutoff: float, kind: str) -> Array:
    passed = sosfilt(butter(order, 2 * cutoff, kind, output="sos"), traces)
    return np.asarray((passed[:, STEPS // 4 if kind == "low" else 0:]**2).sum(1))


def judge(case: str) -> None:
    ages = [32]
    while ages[-1] < STEPS:
        stretch = max(32, ages[-1] // 4)
        ages.append(ages[-1] + stretch if STEPS - ages[-1] - stretch > stretch / 2 else STEPS)
    real, (noise, levels) = run(case, 1, ())[0], run(case, 2, ages)
    noise, levels = noise * 2**0.5, 2 * levels  # The audit's drive is double.
    cutoffs = 2**(np.arange(1, 64) / 8) / 512
    recorded = np.array([band(real, 12, cutoff, "high") for cutoff in cutoffs])
    slow, highest, largest = np.zeros((3, DRAWS))
    bounds: dict[str, list[Array]] = {}
    for i, (last, age) in enumerate(zip([0, *ages], ages)):
        part, later = noise[:, last:age], np.arange(age + 1, STEPS + 1) / age
        now = part.mean(1)**2 + (part * (-1)**np.arange(last, age)).mean(1)**2
        slow, highest = slow + now * (age - last), np.maximum(highest, now)
        largest, squares = np.maximum(largest, levels[i, 0]), (noise[:, :age]**2).sum(1)
        heard, cube = 16 * squares + 64 * slow + 256 * highest * age, (later**3).sum()
        bounds.setdefault("0.6", []).append(4 * squares + 64 * slow
                                            + cube * (largest + 64 * highest))
        on_slow = 64 + 1024 * (1 + (128 / age)**4)
        bounds.setdefault("no early end", []).append(heard + cube * (largest + on_slow * highest))
        if not 64 <= age <= STEPS / 2:
            continue
        then = max(k for k in range(i) if 2 * ages[k] <= age)
        power = np.log((levels[i, 1:] / levels[then, 1:]).max(0)) / np.log(age / ages[then])
        shares = np.array([band(noise[:, :age], 12, each, "high") for each in cutoffs]) / squares
        chosen = np.maximum((shares > 1 / 8).sum(0) - 1, 0)
        early = (noise[:, ages[then] // 2:ages[then]]**2).mean(1)
        terms = {
            "gate": np.where((16 * early > levels[then, 2]) & (shares[0] > 1 / 8), 0, np.inf),
            "own": 16 * 12 / 7 * (later**2).sum() * (noise[:, age // 2:age]**2).mean(1),
            "place": 8 * levels[i, 1] * (later**np.clip(power, 1, 3)[:, None]).sum(1),
            "high": 8 * recorded[chosen].T / shares[chosen, np.arange(DRAWS)],
            "low": 256 * band(real, 4, (STEPS * age)**-0.5, "low")[:, None]}
        for left_out in ("", *terms):
            tail = sum(term for name, term in terms.items() if name != left_out)
            rule = f"no {left_out}" if left_out else "early end"
            bounds.setdefault(rule, []).append(heard + tail)

    true = (real**2).sum(1)[:, None]
    for name, each in bounds.items():
        tried = each if name == "0.6" else each + bounds["no early end"]
        ratio = true / np.min(np.broadcast_arrays(*tried), axis=0)
        print(f"{case}, {name}: {(ratio > 1).mean():.2%} under, by {ratio.max()**0.5:.2f} at most")


if __name__ == "__main__":
    for given in sys.argv[1:] or CASES:
        judge(given)
