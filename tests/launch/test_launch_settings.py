"""A launcher keeps the settings that the user or the site has given Open MPI and Slurm."""
import subprocess
from pathlib import Path

import pytest

from tests.launch.nodes import SOLVER, sbx, step
from tests.launch.test_launch_supervise import MPIRUN
from tests.support.mpirun import BUILD, PYTHON, needs_open_mpi

pytestmark = needs_open_mpi
# Loads libsbx's pulse, and so sees what a solver would.
SHOW = [SOLVER, "--show", "DECAY", "SBX_STORE"]
# In a network of its own, TCP has only loopback to choose from.
OWN_NETWORK = ["unshare", "-rn", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
STORE = "/a b;c$d"


def home_with(folder: Path, parameters: str) -> dict[str, str]:
    (folder / ".openmpi").mkdir()
    (folder / ".openmpi/mca-params.conf").write_text(parameters + "\n")
    return {"HOME": str(folder)}


def script(path: Path, *words: object) -> Path:
    path.write_text("#!/bin/sh\n" + " ".join(map(str, words)) + "\n")
    path.chmod(0o755)
    return path


def elsewhere(folder: Path) -> list[object]:
    """In place of ssh, a script starts Open MPI's daemon here, with an empty environment."""
    agent = script(folder / "agent", 'shift; exec env -i PATH="$PATH" sh -c "$*"')
    return [*MPIRUN, "--host", "elsewhere:2", "--mca", "plm_rsh_agent", agent,
            "--mca", "if_base_do_not_resolve", 1, "--mca", "oob_tcp_if_include", "lo"]


@pytest.mark.parametrize("in_script", [False, True])
@pytest.mark.parametrize("way", ["-x", "tuned -x", "file's -x", "list", "tuned list",
                                 "file's list", "environment's list"])
def test_ranks_get_the_users_variables_and_sbxs(tmp_path: Path, way: str, in_script: bool) -> None:
    lines = {"-x": "-x DECAY=0.5", "list": "mca_base_env_list = DECAY=0.5"}
    place, _, form = way.rpartition(" ")
    (tmp_path / "tune").write_text(lines[form] + "\n")
    options = {"": {"-x": lines["-x"], "list": "--mca mca_base_env_list DECAY=0.5"}[form],
               "tuned": f"--tune {tmp_path}/tune"}.get(place, "")
    site = home_with(tmp_path, lines[form] if place == "file's" else "") | {"SBX_STORE": STORE}
    if place == "environment's":
        site["OMPI_MCA_mca_base_env_list"] = "DECAY=0.5"
    command: list[object] = [*elsewhere(tmp_path), *options.split(), *SHOW]
    if in_script:
        command = [script(tmp_path / "job", *command)]
    result = sbx("supervise", "--max-failures", 1, "--", *command, env=site)
    assert (result.returncode, result.stdout) == (0, f"0.5|{STORE}|\n" * 2), result.stderr


def test_a_script_on_another_host_sees_them_in_each_program(tmp_path: Path) -> None:
    show = ["sh", "-c", 'echo "$SBX_STORE"']
    result = sbx("supervise", "--without-libsbx", "--", *elsewhere(tmp_path), *show, ":", "-n", 1,
                 "--host", "elsewhere:3", "-x", "SBX_STORE=own", *show, env={"SBX_STORE": STORE})
    assert sorted(result.stdout.splitlines()) == [STORE, STORE, "own"], result.stderr


@pytest.mark.parametrize("show", [SHOW, [PYTHON, "-c", (
    "import os, sbx; print('|' + os.environ['SBX_STORE'] + '|')")]], ids=["c++", "python"])
def test_srun_may_export_nothing(tmp_path: Path, show: list[object]) -> None:
    """It then passes on only the variables that start with SLURM_."""
    if show != SHOW and not (BUILD / "python").exists():
        pytest.skip("the Python package is not built")
    srun = script(tmp_path / "srun", 'for name in $(env | grep -Eo "^(SBX|OMPI)_\\w*"); do '
                  'unset $name; done; PMI_RANK=0 exec "$@"')
    result = sbx("supervise", "--max-failures", 1, "--", srun, *show,
                 env={"SBX_STORE": STORE, "PYTHONPATH": str(BUILD / "python")})
    assert (result.returncode, result.stdout) == (0, f"|{STORE}|\n"), result.stderr


def test_a_variable_that_a_script_unsets_stays_unset(tmp_path: Path) -> None:
    result = sbx("supervise", "--", *MPIRUN, "env", "-u", "SBX_STORE", *SHOW,
                 env={"SBX_STORE": STORE})
    assert (result.returncode, result.stdout) == (0, "||\n" * 2)


@pytest.mark.parametrize("change, seen", [
    ("export SBX_FINGERPRINT=shot", "b'shot'"), ("unset SBX_FINGERPRINT", "None")])
def test_all_hosts_follow_a_script_that_changes_a_variable(tmp_path: Path, change: str,
                                                           seen: str) -> None:
    if not (BUILD / "python").exists():
        pytest.skip("the Python package is not built")
    (tmp_path / "show.py").write_text(
        "import ctypes, sbx\n"
        "from mpi4py import MPI\n"
        "sbx.Run(MPI.COMM_WORLD, steps=1).close()\n"
        "getenv = ctypes.CDLL(None).getenv\n"
        "getenv.restype = ctypes.c_char_p\n"
        "print(f'{getenv(b\"SBX_FINGERPRINT\")}\\n', end='')\n")
    hosts = [str(word).replace("elsewhere:2", "localhost:1,elsewhere:1")
             for word in elsewhere(tmp_path)]
    job = script(tmp_path / "job", f"{change};", *hosts, "-x", f"PYTHONPATH={BUILD}/python", PYTHON,
                 tmp_path / "show.py")
    result = sbx("supervise", "--max-failures", 1, "--", job, env={"SBX_FINGERPRINT": "survey"})
    assert (result.returncode, result.stdout) == (0, f"{seen}\n" * 2), result.stderr


@pytest.mark.parametrize("job, is_kept", [("", True), ("the submitter's", False)])
def test_a_successor_has_a_start_time_of_its_own(job: str, is_kept: bool) -> None:
    result = sbx("supervise", "--without-libsbx", "--", "sh", "-c", "echo $SBX_STARTED_AT",
                 env={"SBX_STARTED_AT": "1000", "SBX_JOB": job})
    assert (int(result.stdout) == 1000) == is_kept


def test_open_mpi_5s_list_of_variables_is_left_to_its_files() -> None:
    show = 'echo "${PMIX_MCA_pmdl_ompi_include_envars-unset}"'
    assert sbx("supervise", "--without-libsbx", "--", "sh", "-c", show).stdout == "unset\n"


@pytest.mark.parametrize("line", ["btl_tcp_if_exclude = docker0",
                                  "opal_btl_tcp_if_exclude = docker0",
                                  "--mca btl_tcp_if_exclude 172.17.0.0/16"])
@pytest.mark.parametrize("place", ["home", "named"])
def test_a_file_may_exclude_an_interface(tmp_path: Path, line: str, place: str) -> None:
    site = home_with(tmp_path, line)
    if place == "named":
        site = {"OMPI_MCA_mca_base_param_files": f"{tmp_path}/.openmpi/mca-params.conf"}
    if subprocess.call([*OWN_NETWORK, "true"]) != 0:
        pytest.skip("it needs a network namespace")
    result = sbx("run", "--machines", 2, "--ranks", 2, "--store", tmp_path / "stores",
                 "--max-failures", 1, "--", SOLVER, tmp_path, "steps=3", env=site,
                 before=OWN_NETWORK)
    assert (result.returncode, step(tmp_path)) == (0, 3), result.stderr


def test_a_files_parameter_is_not_overridden(tmp_path: Path) -> None:
    site = home_with(tmp_path, "opal_event_include = poll\n# osc_sm_backing_directory = /tmp")
    show = 'echo "${OMPI_MCA_opal_event_include-none} ${OMPI_MCA_osc_sm_backing_directory:+set}"'
    result = sbx("run", "--machines", 1, "--ranks", 1, "--store", tmp_path / "stores", "--",
                 "sh", "-c", show, env=site)
    assert result.stdout == "none set\n"
