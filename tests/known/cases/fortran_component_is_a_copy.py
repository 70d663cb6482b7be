"""A Fortran program protects a component of an array through its own dummy of constant size,
which gets a copy. Another protected array does change. The resumed run must end as an unbroken
one, or the first start be refused. With `control` it is a plain array.
"""
from fortran import *

SOURCE = """
program p
  use mpi_f08
  use sbx
  implicit none
  integer, parameter :: n = 12
  type cell
    real(8) :: u = 0, other = 0
  end type
  type(cell), save, target :: cells(n, n, n)
  real(8), save, target :: u(n, n, n) = 0, v(n, n, n) = 0
  type(sbx_run) :: run
  integer :: threads, first, last, step
  character(8) :: text
  call get_command_argument(1, text)
  read (text, *) last
  call MPI_Init_thread(MPI_THREAD_FUNNELED, threads)
  call run%create(MPI_COMM_WORLD, sbx_options(steps=100, checkpoint_folder="out", checkpoint_copies=1, &
    checkpoint_fingerprint="shot 1", progress=.false.))
  call protect(ARRAY)
  call run%protect_field("v", v, [n, n, n], sbx_box([1, 1, 1], [n, n, n]))
  call run%restore(first)
  do step = first + 1, last
    ARRAY = ARRAY + 1
    v = v + 1
    call run%end_step()
  end do
  call run%finish()
  call run%destroy()
  print "(a, i0)", "u=", nint(maxval(ARRAY))
  call MPI_Finalize()
contains
  subroutine protect(values)
    real(8), target :: values(n, n, n)
    call run%protect_field("u", values, [n, n, n], sbx_box([1, 1, 1], [n, n, n]))
  end subroutine
end program
"""
control = "control" in sys.argv
assert build(SOURCE.replace("ARRAY", "u" if control else "cells%u"))
for last in 60, 100:
    code, out = run(last)
    if code != 0:
        sys.exit((last, code) != (60, 64) or control)
value = int(out.split("u=")[1])
print(f"after a restart at step 60, u is {value}, for 100")
sys.exit(value != 100)
