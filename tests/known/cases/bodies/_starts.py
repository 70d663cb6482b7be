"""Gives one program a series of starts, and compares the last with an unbroken job's result.

Starts are parted by "|", and each is a list of variables. R is the ranks, RM a folder to remove first, and OLD=1 takes
the release in SBX_05_PREFIX. CODE is the exit code to expect, and AGAIN=1 repeats a start that gives 75.
"""
import _jobs
from _jobs import *

_jobs.PRELUDE += '''
E = os.environ.get
N, CO = int(E("N", 60)), E("CO", "off")
def gave(run, name):
    if run.statistics().steps_given_up: print(f"@{name} started over", flush=True)
def fault(n, tag=""):
    if E("STOP") == f"{tag}{n}": stop()
    if E("KILL") == f"{tag}{n}": kill()
'''


def check(program, starts, control_starts, may_refuse=False):
    job, codes = Job("job", program), []
    for start in (control_starts if control else starts).split("|"):
        variables = dict(word.split("=") for word in start.split())
        if "RM" in variables:
            shutil.rmtree(job.folder / "out" / variables["RM"])
        _jobs.PREFIX = Path(os.environ["SBX_05_PREFIX"]) if "OLD" in variables else PREFIX
        codes.append(job.start(ranks=int(variables.pop("R", 2)), limit_s=40, **variables))
        while "AGAIN" in variables and codes[-1] == 75 and len(codes) < 8:
            codes.append(job.start(limit_s=40, **variables))
        wanted = int(variables.get("CODE", 75 if "STOP" in variables else 137 if "KILL" in variables else 0))
        if codes[-1] != wanted:
            verdict(may_refuse and codes[-1] == 64, f"the starts give {codes}: {job.last_line()}")
    whole = Job("unbroken", program)
    assert whole.start(**variables) == 0
    wrong = error(job.told(), whole.told())
    verdict(wrong < 1e-10, f"the starts give {codes}, and the result is off by {wrong:.2g}")
