"""A run saves in the background, and stops in time for its wall-time limit (checkpoints.md).
The output folder has 20,000 small files of an earlier stage, which nothing changes. Each lookup of one takes 1 ms, as on a busy shared disk (a mock).
The save at the stop looks each file up twice, in turn, so a job with a limit of 20 s takes three times that.
With `control`, the files lie beside the output folder."""
from _rig import *

slow = mock("slow", r"""
int lstat(const char* path, struct stat* status) {
  if (strstr(path, "/frames/")) {
    usleep(1000);
    const int file = open(getenv("LOOKUPS"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    if (write(file, ".", 1) != 1 || close(file) != 0) abort();
  }
  return ((int (*)(const char*, struct stat*))dlsym(RTLD_NEXT, "lstat"))(path, status);
}""")
frames = Path("frames" if CONTROL else "out/frames")
frames.mkdir(parents=True)
for i in range(20000):
    (frames / f"step{i // 4000}-rank{i % 4000}").write_text("0")
program = client(100000, options="wall_time_limit_s=20")
began = time.monotonic()
code, = codes([start(ranks(2, program, f"export LD_PRELOAD={slow} LOOKUPS={work}/lookups"))], 170)
took = time.monotonic() - began
verdict(code == 75 and took < 30, f"exit code {code} after {took:.0f} s of 20, with {len(text('lookups'))} lookups for {events('checkpoint_saved')} saves")
