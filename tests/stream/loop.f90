! As loop.cpp, in a loop of tasks. Its trailer also has sections of every kind.
subroutine write_fortran(folder, rank, ranks, planes, side, steps, output, values) bind(C)
  use, intrinsic :: iso_c_binding
  use mpi_f08
  use sbx
  implicit none
  character(kind=c_char), intent(in) :: folder(*)
  integer(c_int), value :: rank, ranks, planes, side, steps, output
  type(c_ptr), value :: values
  real(c_double), pointer, contiguous :: u(:, :, :)
  type(sbx_run) :: run
  type(sbx_stream) :: movie
  type(sbx_box) :: box
  character(4096) :: path
  character(16) :: line
  integer :: n, grid(3)
  type pair
    integer :: first, second
  end type
  type(pair), target :: pairs(2)
  integer, pointer :: seconds(:)

  path = ""
  do n = 1, len(path)
    if (folder(n) == c_null_char) exit
    path(n:n) = folder(n)
  end do
  call c_f_pointer(values, u, [side + 2, side, planes])
  grid = [side, side, planes * ranks]
  box = sbx_box([1, 1, planes * rank + 1], [side, side, planes * (rank + 1)])
  call run%create(MPI_COMM_WORLD, sbx_options(steps=steps, compress=SBX_COMPRESS_LOSSLESS, &
    checkpoint_folder=path, progress=.false.))
  call run%protect_field("u", u, grid, box, halo=[1, 0, 0])
  call run%no_stale_ghosts()
  call movie%create(run, "movie")
  call movie%append(SBX_HEADER, "head" // c_new_line)
  call run%plan_tasks(source_count=0)
  do while (run%next(n))
    select case (run%task())
    case (SBX_STEP)
      u = u + 1
    case (SBX_ENERGY)
      call run%give_energy(sum(u(2:side + 1, :, :)**2))
    case (SBX_OUTPUT)
      write (line, "(i0)") n
      if (output > 0 .and. rank == 0) call movie%append_line(n, line)
      if (output > 0 .and. rank > 0) call movie%append(n)
      if (output > 1) call movie%append_field(n, u(2:side + 1, :, :), grid, box)
    end select
  end do
  call movie%append_parts(SBX_TRAILER, rank)
  pairs = [pair(1, 2), pair(3, 4)]
  seconds => pairs%second
  call movie%append(SBX_TRAILER, pairs(2:1:-1)%first)
  call movie%append(SBX_TRAILER, seconds)
  call movie%append(SBX_TRAILER, grid(3:1))
  call movie%destroy()
  call run%destroy()
end subroutine
