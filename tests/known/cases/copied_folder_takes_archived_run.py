"""A finished run has an archive and no fingerprint. Its output folder is copied, and the copy is
extended with the same archive. The original must keep its result. With `control` there is no
archive.
"""
from starts import *

PROGRAM = """
with sbx.exit_on_error(), open_run(words[0], **{} if control else {"checkpoint_archive": "archive"}) as run:
    run.protect_field("u", u, *where); run.solve(**counter(u), last_step=int(words[1]))
"""
assert start(PROGRAM, "out", 20)[0] == 0
sh("cp", "-r", "out", "copy")
code, _ = start(PROGRAM, "copy", 40)
after = exported("out")
after = after if after is None else after.max()
verdict(after == 20, f"exit {code}; the original had step 20, and has {after}")
