"""An archive holds a few checkpoints, and older ones are deleted.

The archive is on ext4, and the inodes of one old checkpoint's pieces are damaged, so that those
cannot be removed. After 30 more saves, the others must be gone. The control has no damage.
"""
from pathlib import Path

from _jobs import CONTROL, WORK, Job, sh, verdict, wave


def run(steps):
    return Job("mpirun", [0, 1, 2], wave(steps=steps, budget_steps=700, checkpoint_every_steps=20,
                                         archive=WORK / "shared/archive")).end(0)


sh("truncate -s 64m image && mkfs.ext4 -q image && mkdir shared && mount -o loop image shared")
run(100)
victims = [] if CONTROL else list(Path("shared").rglob("*-step100-*.piece"))
sh("umount shared")
for victim in victims:
    sh(f"debugfs -w -R 'clri {victim.relative_to('shared')}' image 2> /dev/null")
sh("mount -o loop image shared")
print(run(700).log())
steps = {int(file.name.split("-step")[1].split("-")[0])
         for file in next(Path("shared/archive/checkpoints").iterdir()).iterdir()
         if file.suffix == ".piece"} - {0, 100, 700}
verdict(len(steps) < 3, f"the archive has pieces of {len(steps)} checkpoints that were replaced")
