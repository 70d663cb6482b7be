"""A survey skips the shots whose results exist. One of three machines loses its disk after the
first shot. Once the survey has ended, that shot must have its copies again. With `control` no shot
is skipped.
"""
from starts import *

PROGRAM = """
for shot in range(int(words[0])):
    if not control and comm.bcast(Path(f"result{shot}").exists()): continue
    u[...] = 0
    with sbx.exit_on_error(), open_run(f"shot{shot}", 20, checkpoint_fingerprint=str(shot)) as run:
        run.protect_field("u", u, *where); run.solve(**counter(u))
    Path(f"result{shot}").touch()
"""
assert start(PROGRAM, 1, ranks=3)[0] == 0
sh("rm", "-r", "stores/2")
assert start(PROGRAM, 2, ranks=3)[0] == 0
sh("rm", "-r", "stores/1")
is_there = exported("shot0") is not None
verdict(is_there, f"after a second lost disk, the first shot is {'there' if is_there else 'lost'}")
