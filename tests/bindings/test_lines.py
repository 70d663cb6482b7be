"""In each language, sbx asks for a line that a program lacks, and is content once it has it."""

import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.support.mpirun import BUILD, PYTHON, ROOT, Command, mpirun, needs_open_mpi


class Outcome(NamedTuple):
    start: int
    end: int
    total: int
    lossy_uses: int


class Client:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder

    def launch(self, words: str, code: int, machines: Sequence[int]) -> tuple[str, str]:
        python = [PYTHON] if self.program.suffix == ".py" else []
        command: Command = [*python, self.program, self.folder / "out", *words.split()]
        result = mpirun(command, machines, code)
        assert "::" not in result.stderr.replace("Run::solve", ""), "it speaks C++"
        return result.stdout, result.stderr

    def solve(self, words: str, machines: Sequence[int] = (1, 1)) -> Outcome:
        return Outcome(*map(int, self.launch(words, 0, machines)[0].split()))

    def refusal(self, words: str, machines: Sequence[int] = (1, 1)) -> str:
        return self.launch(words, 64, machines)[1]


@pytest.fixture(params=[
    pytest.param(BUILD / "test-bin/lines_client_c", id="c"),
    pytest.param(BUILD / "test-bin/lines_client_f90", id="fortran"),
    pytest.param(ROOT / "tests/bindings/lines_client.py", id="python", marks=needs_open_mpi)])
def client(request: pytest.FixtureRequest, tmp_path: Path) -> Client:
    return Client(request.param, tmp_path)


def test_an_end_for_good_lasts(client: Client) -> None:
    assert client.solve("sum input for_good")[:3] == (0, 10, 55)
    assert client.solve("sum input for_good")[:3] == (10, 10, 55)


@pytest.mark.parametrize("how, code", [("succeeds", 64), ("fails", 70)])
def test_lossy_tasks_that_are_left_are_no_success(how: str, code: int, tmp_path: Path) -> None:
    client = Client(BUILD / "test-bin/lines_client_c", tmp_path)
    assert "call end_here" in client.launch(f"input tasks {how}", code, (1, 1))[1]


def test_the_next_start_goes_on_after_an_end_for_now(client: Client) -> None:
    assert client.solve("sum input for_now")[:3] == (0, 10, 55)
    assert client.solve("sum input")[:3] == (10, 20, 210)


def test_work_before_the_first_step_does_not_count_twice(client: Client) -> None:
    client.solve("sum input early for_now")
    assert "has changed in before_steps" in client.refusal("sum input early")


def test_other_ranks_need_per_rank(client: Client) -> None:
    words = "sum input other_start"
    client.solve(words + " for_now", (2, 2))
    for machines in (1, 1), (4, 4):
        assert "set_per_rank" in client.refusal(words, machines)
    assert "combine" in client.refusal(words + " share", (1, 1))
    assert client.solve(words + " copy", (4, 4))[:3] == (10, 20, 211)
    assert client.solve(words + " copy")[:3] == (20, 20, 211)


def test_an_image_resumes_on_other_ranks(client: Client) -> None:
    assert client.solve("image input for_now", (2, 2))[:3] == (0, 10, 55 * 127)
    assert client.solve("image input")[:3] == (10, 20, 210 * 255)


def test_a_block_tolerance_needs_no_inputs_and_leaves_no_bound(
        client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SBX_FINGERPRINT", "shot")
    assert client.solve("blocks for_now").lossy_uses == 2
    assert "NO BOUND" in client.launch("", 0, (1, 1))[1]


def test_a_clock_must_be_a_note(client: Client) -> None:
    client.solve("input clock for_now")
    assert "note" in client.refusal("input clock")
    assert client.solve("input clock note")[:2] == (10, 20)


def test_a_note_resumes_on_other_ranks(client: Client) -> None:
    client.solve("input clock note for_now", (2,))
    assert client.solve("input clock note", (1,))[:2] == (10, 20)


def test_a_sum_keeps_its_first_value(client: Client) -> None:
    client.solve("sum input for_now")
    assert "total" in client.refusal("sum input other_start")


def test_a_body_is_exact_until_it_declares_its_inputs(client: Client) -> None:
    printed, said = client.launch("", 0, (1, 1))
    assert printed.split()[-1] == "0" and "no_inputs" in said


@pytest.mark.parametrize("line", ["input", "follow", "no_inputs"])
def test_a_body_with_its_inputs_is_compressed(client: Client, line: str) -> None:
    assert client.solve(line).lossy_uses == 2


@pytest.mark.parametrize("words", ["input edit", "follow move"])
def test_an_input_that_one_rank_changes_is_refused(client: Client, words: str) -> None:
    assert "the input c had changed after step 5" in client.refusal(words)


def test_a_field_of_a_spectrums_size_needs_in_space(client: Client) -> None:
    assert "in_space" in client.launch("input fft for_now", 0, (2,))[1]
    assert "in_space" in client.refusal("input fft", (1,))
    assert client.solve("input fft in_space", (1,))[:2] == (10, 20)


def test_an_edited_program_needs_a_fingerprint(client: Client,
                                               monkeypatch: pytest.MonkeyPatch) -> None:
    client.program = Path(shutil.copy(client.program, client.folder))
    client.solve("sum input for_now")
    with client.program.open("ab") as program:
        program.write(b"edited = True\n")
    assert "fingerprint" in client.refusal("sum input")
    monkeypatch.setenv("SBX_FINGERPRINT", "the same sum")
    assert client.solve("sum input")[:3] == (10, 20, 210)


def test_an_emptied_folder_needs_a_fingerprint(client: Client,
                                               monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SBX_STORE", str(client.folder / "store"))
    client.launch("sum input save_next fails", 70, (2,))  # It stays unfinished, with step 6 saved.
    for folder in client.folder.glob("out*"):
        shutil.rmtree(folder)
    assert "fingerprint" in client.refusal("sum input", (2,))
    monkeypatch.setenv("SBX_FINGERPRINT", "the same sum")
    assert client.solve("sum input", (2,))[:3] == (6, 20, 210)


def test_teams_must_join_the_job(client: Client) -> None:
    assert "join_job" in client.refusal("input teams")
    assert client.solve("input teams join")[:2] == (0, 20)
