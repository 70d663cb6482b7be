"""Small wave solvers, as a new user would write them from the manual."""

import cmath

import numpy as np

import sbx

from .base import Array, Solver, State, ricker


class Leapfrog(Solver):
    """Pressure on two time levels that swap, in a `WavePair`."""

    def setup(self) -> None:
        twists = self.twists
        self.c2 = (np.where(self.x > 20, 1.0, 0.6) * twists.get("courant", 0.3)) ** 2
        self.c2_dt2 = self.mine(self.c2)
        self.source = self.mine(self.blob(10 + twists.get("shot", 0), 12, 8, 2.0))
        self.count, self.heard = 0, "u"
        self.random = np.random.default_rng(self.box.origin[0])
        self.f = {"u": self.mine(0), "old": self.mine(0)}
        wall = np.maximum(np.abs(self.x - 15.5) - 10, 0) / 6
        self.sponge = self.mine(1 - twists.get("sponge", 0) * wall**2)
        self.laplacian = self.fft().plan_laplacian() if "fft" in twists else self.derivatives(
            [sbx.Term(axis, "second") for axis in range(3)])
        if "unfollowed" in twists:
            self.run.protect_wave_pair("p", self.f["u"], self.f["old"], self.c2_dt2, self.grid,
                                       self.box, (1, 1, 1), 1)
        else:
            now, old = ("old", "u") if "levels_reversed" in twists else ("u", "old")
            self.run.protect_wave_pair("p", lambda: self.f[now], lambda: self.f[old], self.c2_dt2,
                                       self.grid, self.box, (1, 1, 1), twists.get("dt", 1))
        if "image" in twists:
            self.field("image")
        if "saved_counter" in twists:
            self.run.protect_bytes("count", lambda: str(self.count).encode(),
                                   lambda data: setattr(self, "count", int(data)))

    def wavelet(self, n: int) -> float:
        twists = self.twists
        second = twists.get("second", 0) * (ricker(n - 450, 30) if n >= 450 else 0)
        hum = twists.get("hum", 0) * float(np.sin(0.2 * n))
        blip = twists.get("blip", 0) * (150 <= n < 153)
        first = twists.get("amplitude", 1) * ricker(n - twists.get("late", 0), 30)
        return first + second + hum + blip

    def step(self, n: int) -> None:
        twists, u, old = self.twists, self.f["u"], self.f["old"]
        if "counter" in twists or "saved_counter" in twists:
            n, self.count = self.count, self.count + 1
        force = self.c2_dt2 * self.applied(self.laplacian, [u])[0]
        if "slows" in twists and n >= twists["slows"]:
            force *= 0.25
        if "pumped" in twists and 300 <= n < 300 + twists["pumped"]:
            force *= 1 + 0.5 * np.sin(1.6 * n)
        if "ripple" in twists:
            force *= 1 + twists["ripple"] * np.sin(1.6 * n)
        if "cubic" in twists:
            force -= twists["cubic"] * u**3
        if "crack" in twists:
            force -= twists["crack"] * np.maximum(u, 0) * (self.source > 0.9)
        if "friction" in twists:
            force -= twists["friction"] * np.sign(u - old)
        if "gain" in twists:
            force += twists["gain"] * (u - old) * self.mine(self.blob(26, 4, 4, 3))
        old[...] = 2 * u - old + force + self.wavelet(n) * self.source
        if "random" in twists:
            old += 1e-2 * self.random.standard_normal(u.shape)
        if "hard_source" in twists and n < twists["hard_source"]:
            old[self.source > 0.9] = self.wavelet(n)
        if "filter" in twists and n % twists["filter"] == twists["filter"] - 1:
            for level in u, old:
                level += 0.01 * self.applied(self.laplacian, [level])[0]
        if "flush" in twists:
            old[np.abs(old) < twists["flush"]] = 0
        if "clip" in twists:
            np.clip(old, -twists["clip"], twists["clip"], out=old)
        if "image" in twists:
            self.f["image"] += u * u
        old *= self.sponge
        u *= self.sponge
        self.f["u"], self.f["old"] = old, u

    def between(self, done: int) -> None:
        self.f["u"] += self.twists.get("outside", 0) * ricker(done - 100, 30) * self.source
        if "smoothed_outside" in self.twists and done % 20 == 0:
            for level in self.f.values():
                level += 0.01 * self.applied(self.laplacian, [level])[0]

    def share(self) -> float:
        u, old = self.f["u"], self.f["old"]
        kinetic = float(np.sum((u - old).astype(float) ** 2 / self.c2_dt2))
        if "kinetic_only" in self.twists:
            return kinetic
        if "pressure_squared" in self.twists:
            return float(np.sum(u.astype(float) ** 2))
        other = u if "textbook" in self.twists else old
        return kinetic - float(np.sum(other.astype(float) * self.applied(self.laplacian, [u])[0]))

    def true_energy(self, whole: State) -> float:
        u, old = whole["u"].astype(float), whole["old"].astype(float)
        k = np.meshgrid(*(2 * np.pi * np.fft.fftfreq(n, 1.0) for n in self.grid), indexing="ij")
        bent = np.fft.ifftn(sum(part**2 for part in k) * np.fft.fftn(u)).real
        return float(np.sum((u - old) ** 2 / self.c2 + old * bent))


class Elastic(Solver):
    """Velocity and stress in a plane, with water over rock."""

    grid = (64, 48, 1)

    def setup(self) -> None:
        water = self.y < self.twists.get("water", 16)
        rho = np.where(water, 1000.0, 2500.0)
        self.mu = np.where(water, 0, rho * 1700.0**2)
        self.bulk = rho * np.where(water, 1500.0, 3000.0) ** 2 - self.mu
        self.dt, self.heard = 8e-4, "vy"
        compliance = np.where(water, 0, 1 / np.maximum(self.mu, 1))
        for name in "vx", "vy":
            self.field(name, 0, rho)
        self.field("sxx", 0, 0.5 / (self.bulk + self.mu))
        self.field("syy", 0, 0.5 / (self.bulk + self.mu))
        self.field("sxy", 0, compliance)
        self.rho, self.compliance = rho, compliance
        self.local = [self.mine(a, float) for a in (rho, self.bulk, self.mu, compliance)]
        self.source = self.mine(1e6 * self.blob(20, 8, 0, 2))
        term = sbx.Term
        self.forces = self.derivatives([term(0, "forward", 0, 0), term(1, "backward", 2, 0),
                                        term(0, "backward", 2, 1), term(1, "forward", 1, 1)], 10)
        self.strains = self.derivatives([term(0, "backward", 0, 0), term(1, "backward", 1, 1),
                                         term(1, "forward", 0, 2), term(0, "forward", 1, 2)], 10)

    def step(self, n: int) -> None:
        f, (rho, bulk, mu, _) = self.f, self.local
        fx, fy = self.applied(self.forces, [f["sxx"], f["syy"], f["sxy"]], 2)
        f["vx"] += self.dt * fx / rho
        f["vy"] += self.dt * fy / rho
        xx, yy, xy = self.dt * self.applied(self.strains, [f["vx"], f["vy"]], 3)
        push = ricker(n, 50) * self.source
        f["sxx"] += bulk * (xx + yy) + mu * (xx - yy) + push
        f["syy"] += bulk * (xx + yy) - mu * (xx - yy) + push
        f["sxy"] += mu * xy

    @staticmethod
    def stored(state: State, rho: Array, bulk: Array, compliance: Array) -> float:
        f = {name: values.astype(float) for name, values in state.items()}
        shear = (f["sxx"] - f["syy"]) ** 2 / 4 + f["sxy"] ** 2
        return float(np.sum(rho * (f["vx"] ** 2 + f["vy"] ** 2) + compliance * shear
                            + (f["sxx"] + f["syy"]) ** 2 / (4 * bulk)))

    def share(self) -> float:
        if "diagonal" in self.twists:
            return super().share()
        return self.stored(self.f, self.local[0], self.local[1], self.local[3])

    def true_energy(self, whole: State) -> float:
        return self.stored(whole, self.rho, self.bulk, self.compliance)


class Maxwell(Solver):
    """Yee's staggering with spectral curls, in SI units, around a dielectric."""

    grid = (24, 16, 12)

    def setup(self) -> None:
        eps = 8.854e-12 * (1 + self.twists.get("contrast", 3) * (self.blob(16, 8, 6, 5) > 0.4))
        mu, h = 1.2566e-6, 1e-3
        dt = 0.25 * h / 3e8
        self.to_e, self.to_h, self.heard = self.mine(dt / eps), dt / mu, "ez"
        for axis in "xyz":
            self.field("e" + axis, 0, eps * h**3)
            self.field("h" + axis, 0, mu * h**3)
        self.source = self.mine(self.blob(6, 8, 6, 1.5))
        curl = [sbx.Term((i + a) % 3, "forward", (i - a) % 3, i, 3 - 2 * a)
                for i in range(3) for a in (1, 2)]
        self.curl_e = self.derivatives(curl, h)
        self.curl_h = self.derivatives([term._replace(derivative="backward") for term in curl], h)

    def step(self, n: int) -> None:
        e, h = ([self.f[kind + axis] for axis in "xyz"] for kind in "eh")
        for part, curl in zip(h, self.applied(self.curl_e, e, 3)):
            part -= self.to_h * curl
        for part, curl in zip(e, self.applied(self.curl_h, h, 3)):
            part += self.to_e * curl
        e[2] += self.source * (np.sin(0.2 * n) if "steady" in self.twists else ricker(n, 30))


class Pml(Solver):
    """Sound in a plane, with convolutional layers on all sides, and their memory variables."""

    grid = (64, 48, 1)

    def setup(self) -> None:
        self.heard, self.spots = "p", [(14, 14, 0), (32, 30, 0), (50, 20, 0)]
        for name in "p", "vx", "vy":
            self.field(name, 0, 1.0)
        for name in "ax", "ay", "bx", "by":
            self.field(name)
        self.keep = [self.mine(np.exp(-0.4 * (np.maximum(abs(at - n / 2) - n / 2 + 10, 0) / 10)**2))
                     for at, n in ((self.x, 64), (self.y, 48))]
        self.source = self.mine(self.blob(24, 24, 0, 2))
        self.gradient = self.derivatives([sbx.Term(a, "forward", 0, a) for a in (0, 1)])
        self.spread = self.derivatives([sbx.Term(a, "backward", a, a) for a in (0, 1)])

    def stretched(self, slopes: Array, memory: str) -> Array:
        for slope, axis, keep in zip(slopes, "xy", self.keep):
            psi = self.f[memory + axis]
            psi[...] = keep * psi + (keep - 1) * slope
            slope += psi
        return slopes

    def step(self, n: int) -> None:
        f = self.f
        gx, gy = self.stretched(self.applied(self.gradient, [f["p"]], 2), "a")
        f["vx"] -= 0.3 * gx
        f["vy"] -= 0.3 * gy
        f["p"] -= 0.3 * self.stretched(self.applied(self.spread, [f["vx"], f["vy"]], 2), "b").sum(0)
        f["p"] += ricker(n, 40) * self.source


class Born(Solver):
    """A background wave, and the faint wave that a scatterer makes of it."""

    grid = (64, 48, 1)

    def setup(self) -> None:
        self.heard = "dp"
        for name in "p", "vx", "vy", "dp", "dvx", "dvy":
            self.field(name, 0, 1.0)
        self.source = self.mine(self.blob(24, 24, 0, 2))
        self.scatterer = self.mine(self.twists.get("contrast", 0.01) * self.blob(44, 20, 0, 3))
        fft = self.fft()
        along = [(1, 0, 0), (0, 1, 0)]
        self.gradient = fft.plan([sbx.FftTerm(0, a, 0.3, along[a]) for a in (0, 1)])
        self.divergence = fft.plan([sbx.FftTerm(a, 0, 0.3, along[a]) for a in (0, 1)])

    def advance(self, prefix: str) -> Array:
        p, vx, vy = (self.f[prefix + name] for name in ("p", "vx", "vy"))
        gx, gy = self.applied(self.gradient, [p], 2)
        vx -= gx
        vy -= gy
        change: Array = self.applied(self.divergence, [vx, vy])[0]
        p -= change
        return change

    def step(self, n: int) -> None:
        change = self.advance("")
        self.advance("d")
        self.f["dp"] -= self.scatterer * change
        self.f["p"] += ricker(n, 40) * self.source


class Schroedinger(Solver):
    """Split steps in a trap, by an FFT there and back, or by one operator."""

    dtype = np.complex64

    def setup(self) -> None:
        self.heard = "psi"
        self.field("psi", self.blob(12, 12, 8, 3) * np.exp(0.5j * self.y), 1.0)
        self.trap = self.mine(0.1 * (1 - self.blob(16, 12, 8, 10)), float)
        self.plan = self.fft()
        k = np.meshgrid(*(self.plan.wavenumbers(axis) for axis in range(3)), indexing="ij")
        self.drift = (np.exp(-0.1j * sum(part**2 for part in k)) / self.x.size).astype(self.dtype)
        self.spectrum = np.zeros(self.plan.spectrum_shape, self.dtype)
        if "operator" in self.twists:
            self.kinetic = self.plan.plan(
                [sbx.FftTerm(any=lambda a, b, c: cmath.exp(-0.1j * (a * a + b * b + c * c)))])

    def step(self, n: int) -> None:
        psi = self.f["psi"]
        laser = self.twists.get("laser", 0) * ricker(n - 300, 20) * np.sin(self.mine(self.y, float))
        psi *= np.exp(-1j * (self.trap + laser + self.twists.get("cubic", 0) * np.abs(psi) ** 2))
        if "operator" in self.twists:
            self.kinetic.apply(psi, psi)
            return
        self.plan.forward(psi, self.spectrum)
        self.spectrum *= self.drift
        self.plan.backward(self.spectrum, psi)
