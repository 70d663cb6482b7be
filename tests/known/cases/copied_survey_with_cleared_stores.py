"""A survey ends, its stores are cleared, and its folder is copied. The same command with the new
folder should skip the finished shots. With `control` it is moved.
"""
import shutil

from starts import *

(work / "shots.csv").write_text("shot,x_m,y_m,z_m\n1,240,240,240\n2,260,240,240\n")
(work / "receivers.csv").write_text("x_m,y_m,z_m\n400,240,240\n")
SURVEY = ("steps=2", "sources=[]", "receivers_m=[]", 'shots={file="shots.csv"}', 'receivers={file="receivers.csv"}',
          "wavelet={peak_hz=10.0,delay_s=0.15,amplitude=1e9}")
codes = [wave("out", *SURVEY).returncode]
shutil.rmtree(work / "stores")
os.environ["SBX_FOLDER"] = "moved" if control else "copied"
(shutil.move if control else shutil.copytree)(work / "out", work / "new")
codes.append(wave("new", *SURVEY).returncode)
verdict(codes == [0, 0], f"exit codes {codes}")
