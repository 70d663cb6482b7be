"""sbx for Spack: put this file in a repository as packages/sbx/package.py, and use `spack develop`
or `spack dev-build` on a checkout."""
from spack.package import depends_on, variant, version
from spack_repo.builtin.build_systems.cmake import CMakePackage


class Sbx(CMakePackage):  # type: ignore[misc]
    """Compressed all-to-all exchanges and checkpoints for MPI, under one tolerance."""

    has_code = False
    version("0.8.0")

    variant("programs", default=True, description="The sbx command and the solvers")
    variant("fortran", default=True, description="The Fortran module")
    variant("python", default=False, description="The Python package")

    for tool in ("c", "cxx", "cmake@3.25:", "pkgconfig"):
        depends_on(tool, type="build")
    depends_on("fortran", type="build", when="+fortran")
    for library in ("mpi", "fmt@9:", "highway@1.0:", "nlohmann-json", "xxhash", "zstd"):
        depends_on(library)
    for library in ("asio", "boost", "cli11", "hdf5+cxx+hl", "libsodium", "netcdf-c",
                    "pmix", "tomlplusplus"):
        depends_on(library, when="+programs")
    for library in ("python@3.11:", "py-pybind11", "py-mpi4py", "py-numpy"):
        depends_on(library, when="+python", type=("build", "link", "run"))

    def cmake_args(self) -> list[str]:
        return [self.define("SBX_TESTS", False),
                self.define("SBX_LIBRARY_ONLY", self.spec.satisfies("~programs")),
                self.define_from_variant("SBX_FORTRAN", "fortran"),
                self.define_from_variant("SBX_PYTHON", "python")]
