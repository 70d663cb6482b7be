"""The file of a run in turn outlives its machine, though no restart opens that run again."""
from pathlib import Path

import pytest

from tests.checkpoint.folders import start
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi
# Takes a letter for each rank, which names the disk with its output folder.
WINDOW = """
    os.environ["SBX_STORE"] = os.path.abspath(os.environ["SBX_STORE"])
    os.makedirs(words[0][comm.rank], exist_ok=True)
    os.chdir(words[0][comm.rank])
    with sbx.exit_on_error(), open_run("long", 3) as long, open_run("short", 3) as short:
        long.protect_field("u", u, *where)
        short.protect_field("u", v, *where)
        log = sbx.Stream(short, "log")
        log.append(log.HEADER, b"<")
        long.begin(**count(u))
        short.begin(**count(v))
        turns = sbx.Turns(long, short)
        while turns.next() and short.step():
            long.step()
            log.append(short.steps_done(), b"%d" % short.steps_done())
        short.finish()
        log.append(log.TRAILER, b">")
        long.finish()"""


@pytest.mark.parametrize("disks, holders", [("abcd", "abc"), ("aaab", "ab"), ("aaaa", "a")])
def test_two_other_disks_get_the_file(tmp_path: Path, disks: str, holders: str) -> None:
    start(WINDOW, tmp_path, disks, machines=4)
    found = {path.parts[-3]: path.read_text() for path in tmp_path.glob("?/short/log")}
    assert found == dict.fromkeys(holders, "<123>")
