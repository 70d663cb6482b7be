"""What is stored stays whole, though no save of its own run looks after it."""
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.checkpoint.folders import COUNTER, sbx, start
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi


@pytest.mark.parametrize("every_s", [0, 600])
def test_a_running_job_gives_a_disk_back_the_pieces_of_all_runs(tmp_path: Path,
                                                                every_s: int) -> None:
    program = """
    import time
    lost = list(Path("stores/1").glob("checkpoints/*/*-step15-*.piece"))
    def lose_pieces(n):
        run.keep("image", u, *where)
        run.recall("image", v, *where)
        lost.append(max(Path("stores/1").glob("runs/**/*.piece")))
        comm.Barrier()
        for piece in lost * comm.rank:
            piece.unlink()
        comm.Barrier()
    def wait_for_them(n):
        if comm.bcast(all(piece.exists() for piece in lost)):
            return run.end_here()
        assert n < 3000
        time.sleep(0.01)
        if words[0] != "0":
            run.save_next()
    with sbx.exit_on_error(), open_run("next", 3000, checkpoint_every_s=int(words[0]),
                                       compress="lossless") as run:
        run.protect_field("u", u, *where)
        run.solve(**count(u), before_steps=lose_pieces, after_step=wait_for_them)"""
    start(COUNTER, tmp_path, "shot", 15, -1)
    start(program, tmp_path, every_s)


def test_a_damaged_frame_that_only_the_fallback_lists_is_replaced(tmp_path: Path) -> None:
    program = COUNTER.replace("frames.append(n, u)", "frames.erase(0, 100), frames.append(n, u)")
    start(program, tmp_path, "out", 20, -1)
    part = next(tmp_path.glob("stores/0/**/*-step10.list"))
    piece = part.with_name(part.stem + "-rank0.piece")
    piece.write_bytes(piece.read_bytes()[::-1])
    sbx("verify", tmp_path / "stores", code=1)
    start(program, tmp_path, "out", 20, -1)
    sbx("verify", tmp_path / "stores")


def test_a_replaced_job_leaves_its_successors_stream_alone(tmp_path: Path) -> None:
    program = """
    import time
    with sbx.exit_on_error(), open_run("out", 20) as run:
        run.protect_field("u", u, *where)
        table = sbx.Stream(run, "table")
        def after_step(n):
            while words[0] == "old" and not Path("go").exists():
                Path("waiting").touch()
                time.sleep(0.01)
            table.append(n, "x")
            if words[0] == "old":
                sys.exit(1)
        run.solve(**count(u), after_step=after_step)"""
    with ThreadPoolExecutor() as pool:
        old = pool.submit(start, program, tmp_path, "old", code=66)
        try:
            while not (tmp_path / "waiting").exists() and not old.done():
                time.sleep(0.01)
            start(program, tmp_path, "new")
        finally:
            (tmp_path / "go").touch()
    assert (tmp_path / "out/table").read_text() == "x" * 20
    old.result()
