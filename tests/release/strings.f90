! Vibrating strings along z. Ranks hold slabs of z, so each step transposes to whole strings and
! back. Run it with `mpirun -n 4 strings`, or with checkpoints under `sbx run`.
module string_model
  use sbx
  implicit none
  integer, parameter :: n = 32, steps = 200
  real(8), allocatable, target, dimension(:, :, :) :: u, v, force, lines, bent
  type(sbx_plan) :: out, back
contains
  subroutine find_force()
    call out%exchange(u, lines)
    bent = 0.25d0 * (cshift(lines, 1, 3) + cshift(lines, -1, 3)) - 0.51d0 * lines
    call back%exchange(bent, force)
  end subroutine

  subroutine step(steps_done)
    integer, intent(in) :: steps_done
    call find_force()
    v(:, :, :) = v + force
    u(:, :, :) = u + v
  end subroutine

  real(8) function energy()
    call find_force()
    energy = sum(v**2 - (u - v) * force) / 2
  end function
end module

program strings
  use mpi_f08
  use string_model
  implicit none
  type(sbx_run) :: run
  type(sbx_box) :: rows, columns
  integer :: rank, ranks, first, last, x, y, z, done, threads

  call MPI_Init_thread(MPI_THREAD_FUNNELED, threads)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  first = n * rank / ranks + 1
  last = n * (rank + 1) / ranks
  rows = sbx_box([1, 1, first], [n, n, last])
  columns = sbx_box([1, first, 1], [n, last, n])
  allocate(u(n, n, first:last), v(n, n, first:last), force(n, n, first:last), source=0d0)
  allocate(lines(n, first:last, n))
  do concurrent (x = 1:n, y = 1:n, z = first:last)
    u(x, y, z) = cos(2 * acos(-1d0) * (z - 1) / n) * cos(0.01d0 * (x - 1 + n * (y - 1)))
  end do

  call run%create(MPI_COMM_WORLD, sbx_options(steps=steps, tolerance=1d-3))
  out = run%plan_transpose(SBX_FLOAT64, rows, columns, 0d0)
  back = run%plan_reverse(out, 0d0)
  call run%protect_field("u", u, [n, n, n], rows)
  call run%protect_field("v", v, [n, n, n], rows)

  call run%no_test_steps()
  do while (run%next(done))
    if (run%task() == SBX_STEP) call step(done)
    if (run%task() == SBX_ENERGY) call run%give_energy(energy())
  end do
  call run%destroy()
  if (rank == 0) print "(a, f9.6)", "u = ", u(1, 1, 1)
  call MPI_Finalize()
end program
