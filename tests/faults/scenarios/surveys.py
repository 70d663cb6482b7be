"""Jobs of many Runs: one after another, side by side, chained, and as a migration."""
import signal
import time
from dataclasses import replace

from tests.faults.checker.surveys import Record, read_record
from tests.faults.harness import processes
from tests.faults.harness.jobs import LAUNCHER, Job, Mpirun, Nodes, Run, Supervise
from tests.faults.harness.probe import STAGES
from tests.faults.harness.survey_plan import Plan
from tests.faults.harness.trial import Trial
from tests.faults.scenarios.checks import FAULTS, strike
from tests.faults.scenarios.registry import RUN_AGAIN, scenario

PLANS = {
    "in_order": Plan("in_order", 3),
    "one_fingerprint": Plan("in_order", 3, options={"checkpoint_fingerprint": "the survey"}),
    "side_by_side": Plan("side_by_side", 4),
    "chained": Plan("chained", 3),
    "migration": Plan("migration", 2),
}
# Where the second shot is: in its checks, at a step, past its end but open, and closed.
MOMENTS = ["checks", "70", "finished", "closed"]
SAVE_STAGES = ["begun", "piece_rename", "pieces_durable", "manifest_rename", "mark", "saved",
               "manifest_delete"]


def hold_at(trial: Trial, moment: str, rule: str = "trap") -> int:
    """survey_client.py marks these."""
    return trial.probe.set(rule, f"remove outs/*/{moment} *")


def launch(trial: Trial, kind: type[Job], plan: Plan, moment: str, machines: int = 4) -> None:
    """Returns when a rank is held at that moment."""
    trial.use_survey(plan)
    trap = hold_at(trial, moment)
    trial.launch(kind, machines, machines * (2 if plan.shape == "side_by_side" else 1))
    trial.await_trap(trap, moment)
    trial.note(f"at {moment}")


def go_into_a_save(trial: Trial, stage: str) -> None:
    """The next one of any run."""
    trial.await_trap(trial.probe.set("trap", STAGES[stage]), stage)
    trial.note(f"then at {stage}")


def recorded(trial: Trial, what: str, shot: str = "") -> list[Record]:
    return read_record(trial.site.root / "record", what, shot)


def restart_and_go_to(trial: Trial, moment: str) -> None:
    trial.kill_all()
    trap = hold_at(trial, moment)
    trial.start()
    trial.await_trap(trap, moment)
    trial.note(f"at {moment}")


def suffer(trial: Trial, fault: str) -> None:
    strike(trial, fault, trial.rng.randrange(4), lambda: trial.trap("started"))


@scenario(shape=PLANS, fault=FAULTS)
def survey(trial: Trial, shape: str, fault: str) -> None:
    if shape == "chained":  # Only rounding could change a later shot's input.
        trial.compress = "always"
    launch(trial, Nodes, PLANS[shape], f"shot1-{trial.rng.randrange(30, 100)}")
    suffer(trial, fault)
    trial.finish()


@scenario(shape=PLANS, kind=[Run, Mpirun])
def survey_killed_again_and_again(trial: Trial, shape: str, kind: type[Job]) -> None:
    """At each moment of a shot, and in a save. The finished job is then given again."""
    hold_at(trial, "shot1-50", "other team")  # Side by side, it could finish first.
    launch(trial, kind, PLANS[shape], "shot0-50")
    for moment in MOMENTS:
        restart_and_go_to(trial, f"shot1-{moment}")
        trial.probe.drop("other team")
        if moment.isdigit():
            go_into_a_save(trial, trial.rng.choice(SAVE_STAGES))
    trial.kill_all()
    for _ in range(2):
        trial.start()
        trial.finish()


@scenario(shape=["in_order", "side_by_side", "chained", "migration"], machine=[0, 2])
def survey_on_other_machines(trial: Trial, shape: str, machine: int) -> None:
    """A new machine has never seen the first shot, and gets its store in a later start."""
    launch(trial, Mpirun, PLANS[shape], "shot1-70")
    trial.kill_all()
    trial.wipe(machine)
    trial.launch(Mpirun, [m for m in range(5) if m != machine], 8)
    trial.finish()


@scenario(moment=MOMENTS, kind=[Nodes, Supervise, Mpirun])
def survey_stop(trial: Trial, moment: str, kind: type[Job]) -> None:
    """No later shot ends, and no step is lost."""
    launch(trial, kind, PLANS["in_order"], f"shot1-{moment}")
    trial.note("SIGUSR1")
    if kind is Mpirun:
        processes.send(signal.SIGUSR1, [p for p in trial.job.processes([2]) if p.is_rank])
    else:
        trial.job.running[2 if kind is Nodes else LAUNCHER].send_signal(signal.SIGUSR1)
    time.sleep(1)
    trial.finish(RUN_AGAIN)
    trial.expect(not recorded(trial, "returned", "shot2"), "the stop came a whole shot late")
    trial.start()
    trial.finish()
    resumed = recorded(trial, "began", "shot1")[-1]["step"]
    trial.expect(not moment.isdigit() or resumed >= int(moment), f"it resumed at step {resumed}")


@scenario(kind=[Run, Mpirun])
def survey_wall_time(trial: Trial, kind: type[Job]) -> None:
    """Each shot would end within the limit, and all of them take over twice as long."""
    limit_s = 12
    trial.compress = "lossless"
    trial.use_survey(Plan("in_order", 8, steps=80, step_s=0.04))
    trial.probe.drop("trap")
    trial.launch(kind, 2, 2, wall_time_limit_s=limit_s)
    began = time.monotonic()
    trial.finish(RUN_AGAIN)
    trial.verdict.measure("seconds to the limit", took_s := time.monotonic() - began)
    trial.expect(took_s < 1.5 * limit_s, f"the job took {took_s:.0f} s of {limit_s}")
    trial.launch(kind, 2, 2)
    trial.finish()


@scenario(shape=["in_order", "chained", "side_by_side", "migration", "audited_migration"],
          fault=["kill_one", "kill_all", "pause", "stop"])
def survey_second_pass(trial: Trial, shape: str, fault: str) -> None:
    """A migration whose `load` adds asks for the command again. The fault is in the new pass."""
    trial.compress = "always"
    # A chained shot has the strings of the first one.
    faint = 0 if shape == "chained" else 1
    plan = replace(PLANS[shape.removeprefix("audited_")], shape=shape, faint=(faint,))
    launch(trial, Nodes, plan, f"shot{faint}-110")
    trap = hold_at(trial, f"shot{faint}-{trial.rng.randrange(1, 100)}")
    if shape == "migration":
        trial.finish(RUN_AGAIN, release=False)
        trial.start()
    trial.await_trap(trap, "the second pass")
    suffer(trial, fault)
    trial.finish()
    trial.expect(recorded(trial, "returned", f"shot{faint}")[-1]["steps_given_up"],
                 "no step was given up")


@scenario(kind=[Run, Mpirun])
def first_keep_of_a_start(trial: Trial, kind: type[Job]) -> None:
    """It comes at a step that is saved, in a run with no test steps."""
    trial.compress = "lossless"
    plan = Plan("own_loop", 1, steps=200, every_steps=(40,), frames=False,
                options={"checkpoint_fingerprint": "own loop"})
    launch(trial, kind, plan, "shot0-39", machines=3)
    for step in 40, 80, 120:
        trial.await_trap(trial.probe.set("trap", STAGES["saved"], step=step), "the save")
        restart_and_go_to(trial, f"shot0-{step + 39}")
    trial.finish()


@scenario(fault=["kill_ranks", "kill_all", "stop", "crash"])
def verdict_outlasts_failures(trial: Trial, fault: str) -> None:
    """No save falls due, and no start lives for a third of the twin. With crashes there are saves,
    and more failures than the launcher bears unless it sees that the verdict gets further."""
    trial.compress = "always"
    life, every_steps = (80, 20) if fault == "crash" else (220, 0)
    plan = Plan("in_order", 1, steps=600, every_steps=(every_steps,), damping=1e-4, step_s=0.008)
    trial.use_survey(plan)
    trap = hold_at(trial, f"shot0-call{plan.steps + life}")
    trial.launch(Nodes, 3, 3, options=["--max-failures=2"])
    end = hold_at(trial, "shot0-finished", "end")
    starts_in_verdict = 0
    for failures in range(25):
        trial.wait_until(lambda: trial.probe.was_hit(trap) or trial.probe.was_hit(end)
                         or None not in trial.job.exit_codes().values(), "the next fault")
        if not trial.probe.was_hit(trap):
            break
        starts_in_verdict += recorded(trial, "began")[-1]["step"] == plan.steps
        seated = sorted({p.machine or 0 for p in trial.job.processes() if p.is_rank})
        victim = seated[failures % len(seated)]
        if fault == "crash":
            trial.kill_ranks(victim, signal.SIGABRT)
        else:
            strike(trial, fault, victim, lambda: trial.trap("started"))
        if fault in ("crash", "kill_ranks"):  # The other ranks are still where the trap was.
            trial.await_trap(trial.trap("started"), "a restart")
        trap = hold_at(trial, f"shot0-call{life}")
    trial.expect(trial.probe.was_hit(end), f"no verdict after {starts_in_verdict} starts in it, "
                                           f"with the nodes at {trial.job.exit_codes()}")
    trial.expect(starts_in_verdict, "no start fell in the verdict")
    trial.verdict.counts["faults in a verdict"] += starts_in_verdict
    trial.probe.drop("end")
    trial.finish()
    tier = recorded(trial, "returned")[-1]["tier"]
    trial.expect(tier == "twin", f"the verdict is {tier}")
