"""A run is refused if a kept array that its steps have read has since been replaced."""
from pathlib import Path

from tests.checkpoint.folders import start
from tests.support.mpirun import declared, needs_open_mpi

pytestmark = needs_open_mpi
# `source` takes so many steps and keeps its state. The reader adds `got` to its image in each step.
# It takes the last step and the step at which it is stopped (or -1).
RUNS = """
    import contextlib
    got, image = np.zeros((2, *u.shape))
    @contextlib.contextmanager
    def source(steps, name="last"):
        u[...] = 0
        with open_run("source", compress="lossless") as run:
            run.protect_field("u", u, *where)
            run.solve(**count(u), last_step=steps,
                      after_step=lambda n: n == steps and run.keep(name, u, *where))
            yield lambda: run.recall(name, got, *where)
    def open_reader(folder="reader"):
        run = open_run(folder, compress="lossless", checkpoint_every_steps=1,
                       checkpoint_fingerprint=folder)
        run.protect_field("v", v, *where)
        run.protect_bytes("image", image.tobytes,
                          lambda saved: np.copyto(image.ravel(), np.frombuffer(saved)))
        return run
    def solve(run, before_steps):
        def add(n):
            np.add(image, got, out=image)
            if n == int(words[2]):
                os.kill(os.getpid(), signal.SIGUSR1)
        run.solve(**count(v), last_step=int(words[1]), before_steps=before_steps, after_step=add)
        comm.rank or print(f"image {image.max():g};")"""
SOURCE_FIRST = RUNS + """
    with sbx.exit_on_error(), source(int(words[0])) as recall, open_reader(*words[3:]) as reader:
        solve(reader, lambda n: recall())"""


def test_an_unfinished_reader_is_refused(tmp_path: Path) -> None:
    start(SOURCE_FIRST, tmp_path, 10, 60, 2, code=75)
    start(SOURCE_FIRST, tmp_path, 10, 60, 22, code=75)
    for _ in range(2):
        assert "has read results" in start(SOURCE_FIRST, tmp_path, 20, 60, -1, code=64).stderr
    assert "image 1200;" in start(SOURCE_FIRST, tmp_path, 20, 60, -1, "new").stdout


def test_a_finished_reader_goes_on_only_with_more_steps(tmp_path: Path) -> None:
    start(SOURCE_FIRST, tmp_path, 10, 30, -1)
    assert "has read results" in start(SOURCE_FIRST, tmp_path, 20, 30, -1, code=64).stderr
    with declared(SBX_UPSTREAM="keep"):
        start(SOURCE_FIRST, tmp_path, 20, 60, 32, code=75)
    for _ in range(2):
        assert "image 900;" in start(SOURCE_FIRST, tmp_path, 20, 60, -1).stdout


def test_what_another_thread_reads_is_no_input(tmp_path: Path) -> None:
    program = RUNS + """
    from concurrent.futures import ThreadPoolExecutor
    def read():
        with source(int(words[0])) as recall:
            recall()
    with sbx.exit_on_error(), open_reader() as reader, ThreadPoolExecutor() as pool:
        solve(reader, lambda n: (pool.submit(read).result(), got.fill(1)))"""
    assert "image 30;" in start(program, tmp_path, 10, 30, -1).stdout
    assert "run.independent()" in start(program, tmp_path, 20, 30, -1, code=64).stderr
    (tmp_path / "independent").mkdir()
    # An independent run still answers for its inputs.
    program = program.replace("    return run\n", "    return run.independent() or run\n")
    for steps in 10, 20:
        assert "image 30;" in start(program, tmp_path / "independent", steps, 30, -1).stdout
