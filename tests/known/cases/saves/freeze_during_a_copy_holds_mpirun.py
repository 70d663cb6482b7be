"""The archive's disk is frozen while a run under plain mpirun copies its frequent saves there. The run finishes.
Right: the job then ends within 20 s. The control freezes nothing."""
from _jobs import *

write_client("""
with sbx.exit_on_error():
    for s in range(1):
        u = np.zeros(box[1])
        with sbx.Run(comm, steps=600, checkpoint_every_steps=2, checkpoint_folder=f"out/{s}", checkpoint_archive=f"shared/{s}", progress=False) as run:
            run.protect_field("u", u, grid, box); run.no_inputs()
            run.solve(**counter(u), after_step=lambda n: time.sleep(0.003))
        comm.barrier()
Path("finished").touch()
""")
subprocess.run("mkdir shared && truncate -s 64M img && mkfs.ext4 -q img && mount -o loop img shared", shell=True, check=True)
job = spawn(SBX_DISK_PATIENCE_S=3)
try:
    until(lambda: any(Path("shared").rglob("*.manifest")))
    control or subprocess.run("fsfreeze -f shared".split(), check=True)
    until(Path("finished").exists)
    began = time.time()
    until(lambda: job.poll() is not None or time.time() > began + 20)
    code = job.poll()
finally:
    subprocess.run("fsfreeze -u shared; umount -l shared", shell=True, stderr=subprocess.DEVNULL)
wait(job)
verdict(code == 0, f"exit code {code}" if code is not None else "the job had not ended 20 s after its last shot, and did at the thaw")
