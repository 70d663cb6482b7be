"""Faults after the last step, in a coda or a twin, and in the exact pass after a failed verdict."""
from tests.faults.harness.clients import Fftw, Fortran, Held, Strings
from tests.faults.harness.jobs import Mpirun, Nodes, Run
from tests.faults.harness.problem import STEPS
from tests.faults.harness.trial import Trial
from tests.faults.scenarios.checks import FAULTS, strike
from tests.faults.scenarios.registry import scenario

SAVES_INTO_THE_VERDICT = 12


def choose(trial: Trial, tier: str, client: type[Strings] | None = None) -> None:
    client = client or trial.rng.choice([Strings, Held, Fftw, Fortran])
    trial.note(client.__name__.lower())
    trial.use(client(trial.site.root / "problem", tier))
    trial.compress = "always"
    trial.fails_verdict = tier == "failed"
    trial.steps_given_up = STEPS * trial.fails_verdict


def enter_the_verdict(trial: Trial, saves: int = SAVES_INTO_THE_VERDICT) -> None:
    """All of its saves have the last step's number."""
    for _ in range(saves):
        for stage in "begun", "saved":
            trial.await_trap(trial.trap(stage, 0, STEPS - trial.step), "a save in the verdict")
    trial.expect(not trial.events("judged"), "the verdict was over before the fault")
    trial.note(f"{saves} saves into the verdict")
    trial.verdict.counts["faults in a verdict"] += 1


def expect_tier(trial: Trial, tier: str) -> None:
    found = [event["verdict"] for event in trial.events("judged")]
    trial.expect(set(found) == {tier}, f"the verdicts are {found}")


@scenario(tier=["coda", "twin", "failed"], fault=FAULTS)
def in_the_verdict(trial: Trial, tier: str, fault: str) -> None:
    choose(trial, tier)
    trial.launch(Nodes, 5)
    enter_the_verdict(trial)
    strike(trial, fault, trial.rng.randrange(5), lambda: trial.trap("started"))
    trial.finish()
    expect_tier(trial, tier)
    restored = [event["step"] for event in trial.events("restored")]
    trial.expect(restored and min(restored) >= STEPS, f"the restarts were from {restored}")


@scenario()
def verdict_beside_a_slow_archive(trial: Trial) -> None:
    """Its saves must not wait for a copy, which may take longer than any start lasts."""
    trial.compress = "always"
    trial.note("machine 1 gets no piece into the archive")
    trial.probe.drop("trap")
    trial.probe.set("disk", "write archive/*.piece*", "machine1")
    trial.launch(Mpirun, archive=str(trial.site.archive),
                 environment={"SBX_DISK_PATIENCE_S": "900"})
    trial.wait_until(lambda: trial.events("judged"), "a verdict")
    trial.expect(not trial.events("checkpoint_archived"), "the verdict has waited for the archive")
    trial.expect(sum(save.step == STEPS for save in trial.saved()) > 2, "the verdict has no saves")
    trial.probe.drop("disk")
    trial.finish()
    trial.expect(trial.events("checkpoint_archived"), "nothing was archived")


@scenario(tier=["coda", "twin", "failed"])
def verdict_outlasts_kills(trial: Trial, tier: str) -> None:
    """Each start lives for too few saves to give it alone, so it must go on where it was."""
    choose(trial, tier)
    trial.launch(Mpirun, 3, 3)
    enter_the_verdict(trial, 1)
    kills = 0
    while not trial.events("judged"):
        trial.expect((kills := kills + 1) < 40, "the verdict gets no further")
        trial.kill_all()
        trap = trial.trap("restored")
        trial.start()
        trial.await_trap(trap, "a restart")
        for stage in ["begun", "saved"] * 3:
            if not trial.events("judged"):
                trial.await_trap(trial.trap(stage, 0, after=0), "a save in the verdict")
    trial.finish()
    expect_tier(trial, tier)


@scenario(fault=FAULTS, step=[0, 300])
def in_the_exact_pass(trial: Trial, fault: str, step: int) -> None:
    choose(trial, "failed")
    trial.launch(Nodes, 5)
    trial.reach("saved" if step else "piece_write", after=STEPS + step + 1)
    strike(trial, fault, trial.rng.randrange(5), lambda: trial.trap("started"))
    trial.finish()


@scenario(tier=["balanced", "coda", "failed"], client=[Strings, Held])
def again_after_the_verdict(trial: Trial, tier: str, client: type[Strings]) -> None:
    """A finished run takes no step on other ranks, and writes its results from its series."""
    choose(trial, tier, client)
    trial.launch(Run, 4, 6)
    trial.finish()
    (trial.site.out(0) / "results/states.f64").unlink()
    trial.wipe(trial.rng.randrange(4))
    trial.launch(Mpirun, 4, 4)
    trial.finish()
    trial.expect(len(trial.events("judged")) == 1, "the run was judged again")
