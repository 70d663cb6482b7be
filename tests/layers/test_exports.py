"""libsbx shows its interface, and none of the layers below."""
import ctypes
import re
import subprocess

from tests.support.mpirun import BUILD, CACHE

LIBRARY = BUILD / "lib/libsbx.so"


def test_only_the_interface_is_exported() -> None:
    lines = subprocess.check_output(["nm", "-DC", "--defined-only", LIBRARY], text=True)
    names = [line.split(maxsplit=2)[2].partition("(")[0] for line in lines.splitlines()]
    assert "sbx::Run::solve" in names
    # The other languages' layers use `bindings`.
    internal = r"\bsbx::(?!symbols::|bindings::)[a-z_]+::|::Impl::"
    assert [name for name in names if "sbx" not in name or re.search(internal, name)] == []


def test_it_tells_its_version() -> None:
    version = ctypes.CDLL(str(LIBRARY)).sbx_version
    version.restype = ctypes.c_char_p
    assert version().decode() == CACHE["CMAKE_PROJECT_VERSION"]
