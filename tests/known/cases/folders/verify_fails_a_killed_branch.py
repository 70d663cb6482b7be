"""A finished survey is moved to another disk (cp -a, rm), and its extension is killed while the first shot's branch is being made.
It is moved again, and extended with code 0. No file is damaged or lost. The kill's moment varies, so it tries 12 times.
Right: `sbx verify` of the folder, stores and archive passes (O4). The control has no kill.
"""
from _wave import *

survey_file(archive='"arch"', checkpoint_every_steps=50)
faults = []
for n in range(12):
    shell("rm -rf o2 stores arch")
    assert wave("o0")[0] == 0
    shell("cp -a o0 o1; rm -r o0")
    job = spawn_wave("o1", steps=180)
    while not control and job.poll() is None:
        if any(work.glob("stores/0/runs/shot_0001*")):
            time.sleep(0.001 * n)
            os.kill(ranks_of(job)[0], signal.SIGKILL)
            break
    wait(job)
    shell("cp -a o1 o2; rm -r o1")
    assert wave("o2", steps=210)[0] == 0
    code, said = sbx("verify", "arch", "stores", "o2")
    faults += [line for line in said.splitlines() if "FAILED" in line][:1]
verdict(not faults, f"verify failed {len(faults)} of 12 times: {sorted(set(faults))}")
