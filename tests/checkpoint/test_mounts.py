"""A run refuses a mount on which one machine may not see what another has closed."""
from pathlib import Path

import pytest

from tests.checkpoint.folders import preload, start
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi
# Only rank 1 gets the file in the place of the kernel's table.
TABLE = r"""
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <string.h>
    FILE *fopen64(const char *name, const char *mode) {
      const char *machine = getenv("SBX_MACHINE");
      if (machine && !strcmp(machine, "m1") && !strcmp(name, "/proc/self/mounts")) name = "mounts";
      return ((typeof(&fopen64))dlsym(RTLD_NEXT, "fopen64"))(name, mode);
    }"""
PROGRAM = """
    with sbx.exit_on_error(), open_run("out", 5, checkpoint_archive="link/shot") as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u))"""
CACHED, SOUND = "nfs4 rw,vers=4.2,nocto,hard", "nfs rw,noctotype,hard"


@pytest.mark.parametrize("mounts, refused", [
    ({"out": CACHED}, "out"),
    ({"stores": "nfs rw,nocto"}, "stores/1"),
    ({r"file\040server": CACHED}, "link/shot"),
    ({"ou": CACHED, "elsewhere": CACHED, "out": SOUND}, ""),
    ({"stores/1": SOUND, "stores": SOUND, "stores/0": CACHED}, ""),
    ({"stores": CACHED, "stores/1": SOUND}, "")])
def test_a_mount_with_nocto_is_refused_only_where_the_run_needs_it(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, mounts: dict[str, str],
        refused: str) -> None:
    (tmp_path / "file server").mkdir()
    (tmp_path / "link").symlink_to("file server")
    lines = [f"server:/export {tmp_path}/{point} {kind} 0 0\n" for point, kind in mounts.items()]
    (tmp_path / "mounts").write_text("/dev/root / ext4 rw 0 0\n" + "".join(lines))
    preload(tmp_path, monkeypatch, TABLE)
    said = start(PROGRAM, tmp_path, code=64 if refused else 0).stderr
    if refused:
        assert f"{tmp_path}/{refused}" in said and "mounted with nocto" in said
        assert not (tmp_path / "stores").exists()
