"""A binding never cuts, copies or drops a user's data in silence."""

from pathlib import Path

import pytest

from tests.support.mpirun import BUILD, CACHE, PYTHON, ROOT, mpirun, needs_open_mpi, run

FORTRAN = BUILD / "test-bin/fortran_data_checks"


@needs_open_mpi
@pytest.mark.parametrize("check", [
    "outputs_that_are_copies", "subarrays_of_another_shape", "masks", "byte_orders",
    "views_of_a_subclass", "views_of_foreign_memory",
    "arrays_left_behind", "dropped_ffts", "solvers_of_closed_runs",
    "outputs_on_a_thread", "dropped_plans", "initial_arrays_of_shots",
    "stages_after_a_kept_initial_array", "pickles", "ghost_cells"])
def test_python(check: str, tmp_path: Path) -> None:
    program = ROOT / "tests/bindings/python_data_checks.py"
    assert "passed" in mpirun([PYTHON, "-m", "mpi4py", program, check, tmp_path], (1, 1)).stdout


@needs_open_mpi
@pytest.mark.parametrize("check", [
    "temporaries", "layouts", "values_of_functions", "dropped_arrays", "rebound_names",
    "runs_on_two_threads"])
def test_python_inputs(check: str) -> None:
    program = ROOT / "tests/bindings/python_input_checks.py"
    assert "passed" in mpirun([PYTHON, "-m", "mpi4py", program, check], (1, 1)).stdout


@pytest.mark.parametrize("check", [
    "size_in_a_default_integer", "long_fingerprints", "dummies_that_are_copies", "empty_sections",
    "state_that_returns", "copy_on_the_stack", "component_is_a_copy", "stack_without_a_store",
    "still_state", "inputs", "input_on_the_stack", "copy_that_is_allocated_again",
    "copy_that_outlasts_the_restore", "stack_in_a_loop_of_tasks", "lists_that_grow"])
def test_fortran(check: str, tmp_path: Path) -> None:
    assert "passed" in mpirun([FORTRAN, check, tmp_path], (1,)).stdout


def test_a_copy_is_seen_under_an_allocator_that_is_loaded_first(tmp_path: Path) -> None:
    check = ["env", "LD_PRELOAD=libc.so.6", str(FORTRAN), "copy_that_is_allocated_again"]
    assert "passed" in mpirun([*check, tmp_path], (1,)).stdout


def test_a_program_whose_frees_pass_sbx_by_is_refused(tmp_path: Path) -> None:
    source, program = tmp_path / "client.f90", tmp_path / "client"
    source.write_text("""
        use mpi; use sbx
        type(sbx_run) :: run; real, allocatable, target :: u(:); integer :: done, code
        call MPI_Init(code); allocate(u(9), source=0.0)
        call run%create(MPI_COMM_WORLD, sbx_options(steps=9))
        call run%protect_memory("u", u); call run%no_test_steps()
        call run%plan_tasks(energy=.false.); do while (run%next(done)); end do; call run%destroy()
        deallocate(u); call MPI_Finalize(code)
        end""")
    library = BUILD / "lib/libsbx_fortran.so"
    run([CACHE["MPI_Fortran_COMPILER"], f"-I{BUILD}/fortran", source, library, "-o", program,
         f"-Wl,-rpath,{library.parent}"], 0)
    mpirun([program], (1,))
    refused = mpirun(["env", "LD_PRELOAD=libc.so.6", program], (1,), code=64)
    assert "client with -Wl,--wrap=free" in refused.stdout + refused.stderr


def test_ghost_cells_resume_on_fewer_ranks(tmp_path: Path) -> None:
    for ranks in 3, 2:
        assert "passed" in mpirun([FORTRAN, "ghost_cells", tmp_path], (ranks,)).stdout


def test_fortran_destroys_a_failed_run_without_the_other_ranks(tmp_path: Path) -> None:
    mpirun([FORTRAN, "destroy_after_a_failure", tmp_path], (1, 1), code=64)


def test_an_image_in_plain_memory_resumes_only_on_its_box(tmp_path: Path) -> None:
    assert "passed" in mpirun([FORTRAN, "memory_on_other_boxes", tmp_path], (1, 1)).stdout


def test_a_fortran_field_has_its_boxs_shape_or_both_are_empty(tmp_path: Path) -> None:
    assert "passed" in mpirun([FORTRAN, "fields_of_a_stream", tmp_path], (1, 1)).stdout


@pytest.mark.parametrize("values, code", [
    ("float u[] = {NAN}", 70), ("const double u[] = {INFINITY}", 70), ("int u[] = {-1}", 0)])
def test_a_stream_of_c_tests_its_reals(tmp_path: Path, values: str, code: int) -> None:
    source, program = tmp_path / "client.c", tmp_path / "client"
    source.write_text("""
        #include <math.h>
        #include <sbx/stream.h>
        int main(int count, char** words) {
          MPI_Init(&count, &words);
          sbx_options options = sbx_default_options();
          options.steps = 1;
          options.checkpoint_folder = words[1];
          sbx_run* run; sbx_stream* movie; VALUES;
          sbx_check(sbx_run_create(MPI_COMM_WORLD, &options, &run));
          sbx_check(sbx_stream_create(run, "movie", &movie));
          int rank; MPI_Comm_rank(MPI_COMM_WORLD, &rank);
          sbx_check(sbx_stream_append_field(movie, SBX_HEADER, u, sizeof *u, (int64_t[]){2, 1, 1},
                                            (sbx_box){{rank, 0, 0}, {1, 1, 1}}, NULL));
          sbx_stream_destroy(movie); sbx_run_destroy(run);
          return MPI_Finalize();
        }""".replace("VALUES", values))
    run([CACHE["MPI_CXX_COMPILER"], f"-I{ROOT}/include", f"-I{BUILD}/include", "-xc", source,
         "-xnone", BUILD / "lib/libsbx.so", "-o", program, f"-Wl,-rpath,{BUILD}/lib"], 0)
    mpirun([program, tmp_path / "out"], (1, 1), code)


def test_fortran_flushes_its_units_before_it_ends_a_job(tmp_path: Path) -> None:
    mpirun([FORTRAN, "log_before_a_failure", tmp_path], (1,), code=64)
    assert (tmp_path / "log").read_text() == "the last line\n"


def test_fortran_takes_no_size_for_a_status(tmp_path: Path) -> None:
    source = tmp_path / "client.f90"
    for argument, code in ("status=n", 0), ("n", 1):
        source.write_text(f"""
            use sbx
            type(sbx_run) :: run; real, target :: u(9); integer :: n
            call run%protect_memory("u", u(1), {argument})
            end""")
        run([CACHE["CMAKE_Fortran_COMPILER"], "-fsyntax-only", f"-I{BUILD}/fortran", source], code)
