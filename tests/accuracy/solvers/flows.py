"""Small solvers of diffusion and flow, as a new user would write them from the manual."""

import numpy as np

import sbx

from .base import Array, Solver


class Heat(Solver):
    """Crank-Nicolson along x on whole lines, through plans, and explicit along y and z."""

    def setup(self) -> None:
        self.heard, width = "t", self.twists.get("width", 4)
        self.field("t", self.twists.get("ambient", 0) + self.blob(12, 12, 8, width), 1.0)
        columns = self.slab(1)
        self.out = self.run.plan_transpose(self.dtype, self.box, columns)
        self.back = self.run.plan_reverse(self.out)
        self.lines = np.zeros(columns.extent, self.dtype)
        self.kappa = self.twists.get("kappa", 0.02)
        one = np.eye(self.grid[0])
        half = self.kappa / 2 * (np.roll(one, 1, 0) + np.roll(one, -1, 0) - 2 * one)
        self.matrix = np.linalg.solve(one - half, one + half).astype(self.dtype)
        if "paired" in self.twists:
            self.run.pair(self.out, self.back, 0, self.matrix[:, 0] * self.twists["paired"])
        self.heater = self.mine(self.twists.get("heater", 0) * self.blob(24, 6, 8, 2))

    def step(self, n: int) -> None:
        t = self.f["t"]
        self.out.exchange(t, self.lines)
        self.back.exchange(np.tensordot(self.matrix, self.lines, 1), t)
        if "alternating" in self.twists:
            t += self.kappa * (np.roll(t, 1, 1 + n % 2) + np.roll(t, -1, 1 + n % 2) - 2 * t)
        t += self.kappa * (sum(np.roll(t, by, axis) for by in (1, -1) for axis in (1, 2)) - 4 * t)
        if "thermostat" in self.twists:
            t += self.heater * (t < self.twists["thermostat"])
        else:
            t += self.heater
        t += self.twists.get("reaction", 0) * t
        if "positive" in self.twists:
            np.maximum(t, 0, out=t)

    def share(self) -> float:
        return float(self.f["t"].sum()) if "heat_content" in self.twists else super().share()


class Advection(Solver):
    """A tracer in a steady flow, by Adams-Bashforth with rotating buffers, or by Runge-Kutta."""

    grid = (48, 32, 1)

    def setup(self) -> None:
        self.heard, twists = "q", self.twists
        self.field("q", self.blob(24, 16, 0, 4), 1.0)
        self.history = [] if "heun" in twists else ["r1", "r2"]
        for name in self.history:
            self.field(name)
        speed = twists.get("speed", 0.1)
        self.u = self.mine(speed * (1 + twists.get("squeeze", 0) * np.sin(2 * np.pi * self.x / 48)))
        self.v = self.mine(0.3 * speed)
        self.outfall = self.mine(twists.get("outfall", 0) * self.blob(10, 10, 0, 4))
        self.gradient = self.derivatives([sbx.Term(a, "first", 0, a) for a in (0, 1)])

    def rate(self, q: Array) -> Array:
        qx, qy = self.applied(self.gradient, [q], 2)
        return np.asarray(-self.u * qx - self.v * qy)

    def step(self, n: int) -> None:
        f = self.f
        rate = self.rate(f["q"])
        if "heun" in self.twists:
            f["q"] += (rate + self.rate(f["q"] + rate)) / 2 + self.outfall
            return
        if "euler" in self.twists or (n < 2 and "euler_start" in self.twists):
            f["q"] += rate
        else:
            f["q"] += (23 * rate - 16 * f["r1"] + 5 * f["r2"]) / 12
        f["r1"], f["r2"] = f["r2"], f["r1"]
        f["r1"][...] = rate


class ShallowWater(Solver):
    """Rotating shallow water by RK4 and an FFT. Its flux may be nonlinear."""

    grid = (48, 32, 1)
    steps = 400

    def setup(self) -> None:
        self.heard = "h"
        self.field("h", self.twists.get("height", 1) * self.blob(20, 16, 0, 3), 9.81)
        self.field("u", 0, 100.0)
        self.field("v", 0, 100.0)
        x, y, term = (1, 0, 0), (0, 1, 0), sbx.FftTerm
        self.slopes = self.fft().plan([term(1, 0, -1, x), term(2, 0, -1, y),
                                       term(0, 1, -9.81, x), term(0, 2, -9.81, y)])

    def rate(self, state: Array) -> Array:
        h, u, v = state
        depth = 100 + h if "nonlinear" in self.twists else 100
        rate = self.applied(self.slopes, [h, depth * u, depth * v], 3)
        rate[1] += 2 * v
        rate[2] -= 2 * u
        return 0.01 * rate

    def step(self, n: int) -> None:
        state = np.array([self.f[name] for name in "huv"])
        a = self.rate(state)
        b = self.rate(state + a / 2)
        c = self.rate(state + b / 2)
        state += (a + 2 * b + 2 * c + self.rate(state + c)) / 6
        self.f.update(zip("huv", state))


class Burgers(Solver):
    """Viscous Burgers on a mean flow, whose nonlinearity is as weak as its amplitude."""

    grid = (48, 32, 1)

    def setup(self) -> None:
        self.heard = "u"
        self.field("u", self.twists.get("amplitude", 0.05) * self.blob(24, 16, 0, 5), 1.0)
        self.rate = self.derivatives([sbx.Term(0, "first", 1, 0, -1.0)]
                                     + [sbx.Term(a, "second", 0, 0, 0.01) for a in (0, 1)])

    def step(self, n: int) -> None:
        u = stage = self.f["u"]
        for part in 1 / 3, 1 / 2, 1:
            stage = u + part * self.applied(self.rate, [stage, 0.2 * stage + stage**2 / 2])[0]
        u[...] = stage


class Shear(Solver):
    """A linear flow in which a faint cross-flow lifts up streaks, so errors grow for a while."""

    grid = (48, 32, 1)

    def setup(self) -> None:
        self.heard = "streak"
        self.field("streak", self.blob(24, 16, 0, 5), 1.0)
        self.field("roll", 0, 1.0)
        self.rate = self.derivatives([sbx.Term(0, "first", i, i, -0.2) for i in (0, 1)])

    def step(self, n: int) -> None:
        start = stage = np.array([self.f["streak"], self.f["roll"]])
        for part in 1 / 4, 1 / 3, 1 / 2, 1:
            rate = self.applied(self.rate, list(stage), 2)
            rate[0] += self.twists.get("lift", 0.01) * stage[1]
            stage = start + part * rate
        self.f["streak"][...], self.f["roll"][...] = stage
