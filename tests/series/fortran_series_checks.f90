! A series through the Fortran module, and so through most of the C interface.
program fortran_series_checks
  use mpi_f08
  use sbx
  implicit none
  integer, parameter :: grid(3) = [12, 9, 7]
  real, allocatable :: whole(:, :, :), mine(:, :, :)
  real :: corner(2, 3, 4)
  character(4096) :: folder
  type(sbx_run) :: run
  type(sbx_series) :: series
  type(sbx_box) :: box
  integer :: rank, ranks, step, status, i

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  call get_command_argument(1, folder)
  box = sbx_box([1, 1, grid(3) * rank / ranks + 1], [grid(1), grid(2), grid(3) * (rank + 1) / ranks])
  whole = reshape([(sin(0.3 * i), i=1, product(grid))], grid)
  mine = whole(:, :, box%first(3):box%last(3))

  call run%create(MPI_COMM_WORLD, sbx_options(steps=5, checkpoint_folder=folder))
  call series%create(run, "field", SBX_FLOAT32, grid, box, SBX_NORM_ABSOLUTE, bound=1d-3)
  call run%no_inputs()
  call run%no_test_steps()
  call run%plan_tasks(energy=.false.)
  do while (run%next(step))
    if (run%task() /= SBX_OUTPUT) cycle
    call series%append(10 * step, step * mine)
    if (step < 5) cycle
    call series%erase(15, 30)
    if (any(series%steps() /= [10, 40, 50])) error stop "wrong steps"
    call series%read(40, corner, sbx_box([2, 3, 4], [3, 5, 7]))
    if (maxval(abs(corner - 4 * whole(2:3, 3:5, 4:7))) > 1e-3) error stop "wrong box"
    call series%read(10, mine)
    if (maxval(abs(mine - whole(:, :, box%first(3):box%last(3)))) > 1e-3) error stop "wrong frame"
    call series%append(60, corner, status)
    if (status /= SBX_BAD_INPUT) error stop "an array of the wrong size was taken"
  end do
  call series%destroy()
  call run%destroy()
  if (rank == 0) print *, "all passed"
  call MPI_Finalize()
end program
