"""A survey's shot is moved, and started over by removing its folder, as surveys.md says. The operator then exports it by the folder's last
name, as checkpoints.md does with `--folder shot7`.

That must give the new shot, which the folder's mark names (O6). The control takes the shot only once."""
from _site import *

survey(2, 200)
program = wave("compress=lossless", file="survey.toml")
CONTROL or run(program)
sh("rm -rf out/shot_0102; sed -i s/102,120/102,300/ shots.csv")
assert run(program) == 0
code, text = sbx("export", "stores", "--folder", "shot_0102", "--item", "traces", "--out", "traces.npy")
print(text, end="")
right = np.load("out/shot_0102/traces.npy")
verdict(code == 0 and np.linalg.norm(np.load("traces.npy") - right) < 0.01 * np.linalg.norm(right), f"export gave {code}")
