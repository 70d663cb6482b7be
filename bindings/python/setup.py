"""Builds the wheel: CMake makes the extension and libsbx, which goes beside it."""

import os
import re
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

ROOT = Path(__file__).resolve().parents[2]


class CMakeBuild(build_ext):  # type: ignore[misc]
    def run(self) -> None:
        build = self.build_temp
        jobs = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", str(os.cpu_count()))
        for arguments in (
            ["-S", ROOT, "-B", build, "-G", "Ninja", "-DSBX_LIBRARY_ONLY=ON",
             "-DSBX_FORTRAN=OFF", f"-DPython_EXECUTABLE={sys.executable}"],
            ["--build", build, "--parallel", jobs, "--target", "sbx_python", "sbx_python_reader"],
            ["--install", build, "--component", "wheel", "--prefix", self.build_lib, "--strip"],
        ):
            subprocess.run(["cmake", *map(str, arguments)], check=True)


setup(
    version=re.findall(r"project\(sbx VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())[0],
    ext_modules=[Extension("sbx._native", sources=[])],
    cmdclass={"build_ext": CMakeBuild},
)
