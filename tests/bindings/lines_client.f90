! lines_client.py, in Fortran and as a loop of tasks.
module fading
  use, intrinsic :: iso_c_binding
  use sbx
  implicit none
  real(8), allocatable, target, dimension(:, :, :) :: u, lines, c, image
  type(sbx_plan) :: out, back

contains

  subroutine advance()
    call out%exchange(u, lines)
    call back%exchange(lines, u)
    u(:, :, :) = u * c
  end subroutine

  real(8) function energy()
    energy = sum(u * u)
  end function

  type(c_ptr) function place_of_c()
    place_of_c = c_loc(c)
  end function
end module

program lines_client
  use fading
  use mpi_f08
  implicit none
  integer, parameter :: n = 8, steps = 20
  character(4096) :: folder
  type(MPI_Comm) :: comm
  type(sbx_run) :: run
  type(sbx_box) :: rows
  type(sbx_statistics) :: totals
  real(8), allocatable :: moved(:, :, :)
  real(8), target :: total
  integer(c_int64_t), target :: clock
  integer :: threads, in_job, rank, ranks, first, last, start, step, node

  call MPI_Init_thread(MPI_THREAD_FUNNELED, threads)
  call MPI_Comm_rank(MPI_COMM_WORLD, in_job)
  if (has("join")) call sbx_join_job(MPI_COMM_WORLD, SBX_TEAMS_INDEPENDENT)
  call get_command_argument(1, folder)
  comm = MPI_COMM_WORLD
  if (has("teams")) then
    folder = trim(folder) // achar(iachar("0") + in_job)
    comm = MPI_COMM_SELF
  end if
  call MPI_Comm_rank(comm, rank)
  call MPI_Comm_size(comm, ranks)
  first = n * rank / ranks + 1
  last = n * (rank + 1) / ranks
  rows = sbx_box([1, 1, first], [n, n, last])
  allocate(u(n, n, first:last), lines(n, first:last, n), source=1d0)
  allocate(c(n, n, first:last), source=0.9d0)
  allocate(image(n, n, first:last), source=0d0)
  total = merge(1, 0, has("other_start"))
  call system_clock(clock)

  call open_run(run, folder)
  out = run%plan_transpose(SBX_FLOAT64, rows, sbx_box([1, first, 1], [n, last, n]))
  back = run%plan_reverse(out)
  call run%protect_field("u", u, [n, n, n], rows, in_space=has("in_space"))
  if (has("image")) call run%protect_image("image", image, [n, n, n], rows)
  if (has("sum")) call run%protect_memory("total", total)
  if (has("copy")) call run%set_per_rank("total", SBX_PER_RANK_COPY)
  if (has("share")) call run%set_per_rank("total", SBX_PER_RANK_SHARE)
  if (has("clock")) call run%protect_memory("clock", clock, is_note=has("note"))
  if (has("fft")) call transform_a_copy()
  if (has("input")) call run%input("c", c)
  if (has("follow")) call run%input("c", c, follow=place_of_c)
  if (has("no_inputs")) call run%no_inputs()
  call run%plan_tasks(source_count=0, start=.true.)
  do while (run%next(step))
    if (run%task() == SBX_START) start = step
    if (run%task() == SBX_START .and. has("early")) total = total + 1
    if (run%task() == SBX_STEP) call advance()
    if (run%task() == SBX_ENERGY) call run%give_energy(energy())
    if (run%task() /= SBX_OUTPUT) cycle
    total = total + step
    image(:, :, :) = image + &
      step * reshape([(rank * size(u) + node, node = 0, size(u) - 1)], shape(u))
    if (has("edit") .and. step == 5) c(n, n, last) = c(n, n, last) + rank
    if (has("move") .and. step == 5) then
      allocate(moved, source=c + rank)
      call move_alloc(moved, c)
    end if
    if (has("save_next") .and. step == 6) call run%save_next()
    if (has("for_good") .and. step == 10) call run%end_here()
    if (has("for_now") .and. step == 10) call run%end_here(SBX_FOR_NOW)
    if (has("fails") .and. step == 10) then
      call run%destroy()
      call MPI_Abort(MPI_COMM_WORLD, SBX_HALTED)
    end if
  end do
  if (has("image")) total = image(n, n, last)
  totals = run%statistics()
  if (in_job == 0) print *, start, run%steps_done(), nint(total), totals%lossy_uses
  call run%destroy()
  call MPI_Finalize()

contains

  logical function has(word)
    character(*), intent(in) :: word
    character(32) :: given
    integer :: place
    has = .false.
    do place = 2, command_argument_count()
      call get_command_argument(place, given)
      has = has .or. given == word
    end do
  end function

  subroutine open_run(opened, name)
    type(sbx_run), intent(out) :: opened
    character(*), intent(in) :: name
    call opened%create(comm, sbx_options(steps=steps, compress=SBX_COMPRESS_ALWAYS, &
      checkpoint_folder=name, checkpoint_copies=1, progress=.false., &
      block_tolerance=merge(1d-3, 0d0, has("blocks"))))
  end subroutine

  subroutine transform_a_copy()
    type(sbx_fft) :: fft
    complex(8), allocatable :: copy(:, :, :), spectrum(:)
    allocate(copy(n, n, first:last), spectrum(size(u)), source=(0d0, 0d0))
    fft = sbx_plan_fft(run, SBX_COMPLEX128, [n, n, n], [1d0, 1d0, 1d0], rows)
    call fft%forward(copy, spectrum)
  end subroutine
end program
