! Saves a field that is x + 10 y + 100 z in metres, and describes it. Usage: fortran_geometry OUT [bare]
program fortran_geometry
  use mpi_f08
  use sbx
  implicit none
  type(sbx_run) :: run
  real(8), save, target :: u(4, 3, 2)
  real(8), parameter :: spacing(3) = [1d0, 2d0, 3d0], origin(3) = [-5d0, 0d0, 7d0]
  character(4096) :: folder
  integer :: i, j, k, step, status

  call MPI_Init()
  call get_command_argument(1, folder)
  do concurrent (i = 1:4, j = 1:3, k = 1:2)
    u(i, j, k) = sum([1, 10, 100] * (origin + spacing * [i - 1, j - 1, k - 1]))
  end do
  call run%create(MPI_COMM_WORLD, sbx_options(steps=2, checkpoint_folder=folder, &
    checkpoint_copies=1, progress=.false.))
  call run%protect_field("u", u, shape(u), sbx_box([1, 1, 1], shape(u)))
  call run%describe(receivers_m=reshape([1d0, 2d0], [2, 1]), status=status)
  if (status == 0) error stop "a receiver with two coordinates was taken"
  if (command_argument_count() == 1) call run%describe(grid=shape(u), spacing_m=spacing, &
    origin_m=origin, dt_s=0.5d0, &
    receivers_m=reshape([1d0, 2d0, 3d0], [3, 1]), source_m=[4d0, 6d0, 0d0])
  call run%no_inputs()
  call run%no_test_steps()
  call run%plan_tasks(energy=.false., receivers=[1])
  do while (run%next(step))
    if (run%task() == SBX_SAMPLE) call run%give_samples([u(1, 1, 1)])
  end do
  call run%destroy()
  call MPI_Finalize()
end program
