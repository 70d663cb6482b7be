"""A Fortran loop on `end_step` has a static array, and its source is silent for the first ten
steps, which are all that this job takes. It must finish. With `control` the array changes.
"""
from fortran import *

SOURCE = """
program p
  use mpi_f08
  use sbx
  implicit none
  real(8), save, target :: u(8, 8, 8) = 0
  type(sbx_run) :: run
  integer :: threads, first, step
  call MPI_Init_thread(MPI_THREAD_FUNNELED, threads)
  call run%create(MPI_COMM_WORLD, sbx_options(steps=100, checkpoint_folder="out", checkpoint_copies=1, &
    checkpoint_fingerprint="shot 1", progress=.false.))
  call run%protect_field("u", u, [8, 8, 8], sbx_box([1, 1, 1], [8, 8, 8]))
  call run%restore(first)
  do step = first + 1, 10
    if (step > SILENT) u = u + 1
    call run%end_step()
  end do
  call run%finish()
  call run%destroy()
  call MPI_Finalize()
end program
"""
assert build(SOURCE.replace("SILENT", "0" if "control" in sys.argv else "10"))
sys.exit(run()[0] != 0)
