! What Fortran can do to a text or an array behind sbx's back. The arguments are a check and an
! empty folder. It stops with a message at the first surprise.
module resting
  implicit none
  integer :: first_step
contains
  subroutine rest(steps_done)
    integer, intent(in) :: steps_done
    if (steps_done < first_step) error stop "a test step was taken"
  end subroutine

  subroutine note_start(steps_done)
    integer, intent(in) :: steps_done
    first_step = steps_done
  end subroutine
end module

program fortran_data_checks
  use, intrinsic :: iso_c_binding
  use mpi_f08
  use resting
  use sbx
  implicit none
  character(256) :: check, folder
  type(sbx_run) :: run
  integer :: threads, done, status

  call get_command_argument(1, check)
  call get_command_argument(2, folder)
  call MPI_Init_thread(MPI_THREAD_FUNNELED, threads)
  select case (check)
  case ("size_in_a_default_integer")
    call size_in_a_default_integer()
  case ("long_fingerprints")
    call long_fingerprints()
  case ("dummies_that_are_copies")
    call dummies_that_are_copies(12)
    call dummies_that_are_copies(200)
    call copy_of_a_fixed_size()
  case ("copy_that_is_allocated_again")
    call copy_that_is_allocated_again(12)
    call copy_that_is_allocated_again(220)
  case ("copy_that_outlasts_the_restore")
    call copy_that_outlasts_the_restore(30)
  case ("lists_that_grow")
    call list_that_grows(0)
    call list_that_grows(1)
  case ("fields_of_a_stream")
    call fields_of_a_stream(7, 5)
  case ("stack_in_a_loop_of_tasks")
    call stack_in_a_loop_of_tasks()
  case ("ghost_cells")
    call ghost_cells()
  case ("copy_on_the_stack")
    call copy_on_the_stack()
  case ("component_is_a_copy")
    call component_is_a_copy()
  case ("stack_without_a_store")
    call stack_without_a_store()
  case ("inputs")
    call inputs()
  case ("input_on_the_stack")
    call input_on_the_stack()
  case ("memory_on_other_boxes")
    call memory_on_other_boxes()
  case ("still_state")
    call still_state()
  case ("log_before_a_failure")
    call log_before_a_failure()
  case ("state_that_returns")
    call state_that_returns()
  case ("empty_sections")
    call empty_sections()
  case ("destroy_after_a_failure")
    call destroy_after_a_failure()
  case default
    error stop "no such check"
  end select
  print "(a)", "passed"
  call MPI_Finalize()

contains

  subroutine create(fingerprint, status)
    character(*), intent(in) :: fingerprint
    integer, intent(out), optional :: status
    call run%create(MPI_COMM_WORLD, sbx_options(steps=9, checkpoint_folder=folder, &
      checkpoint_copies=1, checkpoint_fingerprint=fingerprint, checkpoint_every_steps=1, &
      progress=.false.), status)
  end subroutine

  ! Its steps change nothing.
  subroutine solve_to(last_step, status)
    integer, intent(in) :: last_step
    integer, intent(out), optional :: status
    call run%no_test_steps(status)
    if (present(status)) then
      if (status /= SBX_OK) return
    end if
    call run%solve(rest, before_steps=note_start, last_step=last_step, status=status)
  end subroutine

  ! The loop of tasks then gives only steps and outputs.
  subroutine plan_real_steps(last_step)
    integer, intent(in) :: last_step
    call run%no_test_steps()
    call run%plan_tasks(energy=.false., last_step=last_step)
  end subroutine

  subroutine size_in_a_default_integer()
    type(sbx_box), save, target :: records(5)
    type(c_ptr) :: address
    integer :: start, bytes
    do start = 1, 2
      records = sbx_box([0, 0, 0], [0, 0, 0])
      address = c_loc(records)
      bytes = size(records) * storage_size(records) / 8
      call create("one")
      call run%protect_memory("records", address, bytes)
      call plan_real_steps(start)
      do while (run%next(done))
        if (start == 1) records = sbx_box([1, 0, 0], [0, 0, 1])
      end do
      call run%destroy()
    end do
    if (any(records%last(3) /= 1)) error stop "the records did not come back"
  end subroutine

  subroutine long_fingerprints()
    integer, target :: count = 0
    call create(repeat("layer ", 1000) // "1")
    call run%protect_memory("count", count)
    call solve_to(1)
    call run%destroy()
    call create(repeat("layer ", 1000) // "2")
    call run%protect_memory("count", count)
    call solve_to(1, status)
    if (status /= SBX_BAD_INPUT) error stop "another fingerprint was taken for the store's"
    call run%destroy()
    call create(repeat("layer ", 10000), status)
    if (status /= SBX_BAD_INPUT) error stop "a fingerprint was cut"
    call run%destroy()
    call create("shot" // c_null_char // "1", status)
    if (status /= SBX_BAD_INPUT) error stop "a fingerprint was cut at a null"
    call run%destroy()
  end subroutine

  subroutine protect_cube(values, n)
    integer, intent(in) :: n
    real, target :: values(n, n, n)
    call run%protect_field("u", values, [n, n, n], sbx_box([1, 1, 1], [n, n, n]))
  end subroutine

  subroutine dummies_that_are_copies(n)
    integer, intent(in) :: n
    real, allocatable, target :: u(:, :, :)
    integer :: ghost
    do ghost = 0, 1
      allocate(u(1 - ghost:n + ghost, 1 - ghost:n + ghost, 1 - ghost:n + ghost), source=0.0)
      call run%create(MPI_COMM_WORLD, sbx_options(steps=9))
      call protect_cube(u(1:n, 1:n, 1:n), n)
      call solve_to(1, status)
      if (ghost == 0 .and. status /= SBX_OK) error stop "a whole array was refused"
      if (ghost == 1 .and. status /= SBX_BAD_INPUT) error stop "a copy was protected"
      call run%destroy()
      deallocate(u)
    end do
  end subroutine

  subroutine copy_that_is_allocated_again(n)
    integer, intent(in) :: n
    real, allocatable, target :: u(:, :, :)
    real, allocatable, volatile :: work(:, :, :)
    allocate(u(0:n + 1, n, n), source=0.0)
    call create("one")
    call protect_cube(u(1:n, :, :), n)
    allocate(work(n, n, n), source=0.0)
    call solve_to(1, status)
    if (status /= SBX_BAD_INPUT) error stop "another array took a copy's place"
    call run%destroy()
  end subroutine

  subroutine protect_and_start(values, n)
    integer, intent(in) :: n
    real, target :: values(n, n, n, 2)
    call protect_cube(values(:, :, :, 2), n)
    call plan_real_steps(9)
    if (.not. run%next(done)) error stop "there was no first step"
  end subroutine

  subroutine copy_that_outlasts_the_restore(n)
    integer, intent(in) :: n
    real, allocatable, target :: u(:, :, :, :)
    allocate(u(0:n + 1, n, n, 2), source=0.0)
    call create("one")
    call protect_and_start(u(1:n, :, :, :), n)
    do while (run%next(done, status))
      if (done > 1) exit
    end do
    if (status /= SBX_BAD_INPUT) error stop "a step ended on a part of a freed copy"
    call run%destroy()
  end subroutine

  subroutine list_that_grows(n)
    integer, intent(in) :: n
    real, allocatable, target :: picks(:)
    allocate(picks(n), source=0.0)
    call create("one")
    call run%protect_memory("picks", picks)
    call plan_real_steps(2)
    do while (run%next(done, status))
      if (run%task() == SBX_STEP .and. done == 1) picks = [picks, 1.0]
    end do
    if (status /= SBX_BAD_INPUT) error stop "a list grew behind sbx's back"
    call run%destroy()
  end subroutine

  subroutine fields_of_a_stream(first, last)
    integer, intent(in) :: first, last
    real, allocatable, target :: absent(:, :, :)
    real :: u(2, 3, 8)
    type(sbx_stream) :: movie
    type(sbx_box) :: box
    integer :: rank
    u = 1
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call create("one")
    call run%protect_image("absent", absent, [1, 1, 1], box)
    call movie%create(run, "movie")
    box = sbx_box([1, 1, 4 * rank + 1], [3, 2, 4 * rank + 4])
    call movie%append_field(0, u(:, :, :4), [3, 2, 8], box, status)
    if (status /= SBX_BAD_INPUT) error stop "a stream took a field of another shape"
    box = sbx_box([1, 1, merge(1, first, rank == 0)], [2, 3, merge(8, last, rank == 0)])
    call movie%append_field(0, u(:, :, box%first(3):box%last(3)), shape(u), box)
    call movie%destroy()
    call run%destroy()
  end subroutine

  subroutine protect_fixed_cube(values)
    real, target :: values(12, 12, 12)
    call run%protect_field("u", values, [12, 12, 12], sbx_box([1, 1, 1], [12, 12, 12]))
  end subroutine

  subroutine copy_of_a_fixed_size()
    real, save, target :: u(0:13, 12, 12) = 0
    call create("one")
    call protect_fixed_cube(u(1:12, :, :))
    call solve_to(1, status)
    if (status /= SBX_BAD_INPUT) error stop "a copy of a fixed size was protected"
    call run%destroy()
  end subroutine

  ! It makes the copy that a compiler would of a component. A real one may be overwritten.
  subroutine copy_on_the_stack()
    real, target :: copy(12, 12, 12)
    copy = 0
    call still_steps(copy)
    if (status /= SBX_BAD_INPUT) error stop "a copy on the stack was protected"
  end subroutine

  ! Another array changes, so nothing but the copy's place shows it.
  subroutine component_is_a_copy()
    type cell
      real :: u = 0, other = 0
    end type
    type(cell), save, target :: cells(12, 12, 12)
    real, save, target :: v(12, 12, 12) = 0
    call create("one")
    call protect_fixed_cube(cells%u)
    call run%protect_field("v", v, shape(v), sbx_box([1, 1, 1], shape(v)), status=status)
    if (status == SBX_OK) call solve_to(1, status)
    if (status /= SBX_BAD_INPUT) error stop "a component's copy was protected"
    if (index(sbx_error_message(), "declare its dummy") == 0) error stop "no way on was named"
    call run%destroy()
  end subroutine

  subroutine stack_in_a_loop_of_tasks()
    real, target :: u(12, 12, 12)
    u = 0
    call create("one")
    call protect_fixed_cube(u)
    if (run%next(done, status)) error stop "an array on the stack got a task"
    if (index(sbx_error_message(), "on the stack") == 0) error stop "the stack was not named"
    call run%destroy()
  end subroutine

  ! The first start ends at step 5, and the last rank has no cell. On other ranks it goes on.
  subroutine ghost_cells()
    real(8), allocatable, target :: u(:, :, :)
    real(8), allocatable :: samples(:, :)
    integer :: rank, ranks, first, last, z, n, begun_at
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call MPI_Comm_size(MPI_COMM_WORLD, ranks)
    first = min(6 * rank / (ranks - 1), 6) + 1
    last = min(6 * (rank + 1) / (ranks - 1), 6)
    allocate(u(-1:6, 5, first - 1:last + 1), source=7d0)
    do z = first, last
      u(1:3, :, z) = z
    end do
    call create("one")
    call run%protect_field("u", u, [3, 5, 6], sbx_box([1, 1, first], [3, 5, last]), &
      halo=[2, 0, 1], halo_after=[3, 0, 1])
    call run%no_inputs()
    call run%no_stale_ghosts()
    call run%independent()
    call run%allow_nan("traces")
    call run%plan_tasks(source_count=0, receivers=pack([1], rank == 0), start=.true.)
    begun_at = -1
    do while (run%next(n))
      select case (run%task())
      case (SBX_STEP)
        u(1:3, :, first:last) = -u(1:3, :, first:last)
      case (SBX_ENERGY)
        call run%give_energy(sum(u(1:3, :, first:last)**2))
      case (SBX_SAMPLE)
        if (rank == 0) call run%give_samples([u(3, 5, 2)])
      case (SBX_START)
        begun_at = n
      case (SBX_OUTPUT)
        if (n == 5) call run%end_here(SBX_FOR_NOW)
      end select
    end do
    if (begun_at /= merge(0, 5, ranks == 3) .or. n /= merge(5, 9, ranks == 3)) error stop "steps"
    call run%traces(samples)
    if (any(nint(samples(1, :)) /= [(2 * (-1)**z, z = 1, size(samples))])) error stop "traces"
    do z = first, last
      u(1:3, :, z) = u(1:3, :, z) + z + 7
    end do
    if (any(abs(u - 7) > 0)) error stop "a cell or a ghost is wrong"
    call run%destroy()
  end subroutine

  subroutine stack_without_a_store()
    real, target :: u(12, 12, 12)
    u = 0
    call run%create(MPI_COMM_WORLD, sbx_options(steps=9))
    call protect_fixed_cube(u)
    call solve_to(1)
    call run%destroy()
  end subroutine

  ! Each start changes the last byte of another form of input.
  subroutine inputs()
    type(sbx_box), save, target :: record
    logical, save, target :: mask(2, 2, 2, 2) = .false.
    integer(c_int64_t), save, target :: places(4) = 0
    real, pointer :: none(:) => null()
    complex(8), target :: scalar
    type(c_ptr) :: address
    integer :: edit
    scalar = 0
    address = c_loc(record)
    do edit = 0, 4
      call run%create(MPI_COMM_WORLD, sbx_options(steps=9, progress=.false.))
      call run%input("strided", places(::2), status=status)
      if (status /= SBX_BAD_INPUT) error stop "a section was taken for an input"
      call run%input("none", none)
      call run%input("record", address, storage_size(record) / 8)
      call run%input("mask", mask)
      call run%input("places", places)
      call run%input("scalar", scalar)
      call plan_real_steps(2)
      do while (run%next(done, status))
        if (run%task() /= SBX_OUTPUT .or. done /= 1) cycle
        if (edit == 1) record%last(3) = 2**30
        if (edit == 2) mask(2, 2, 2, 2) = .true.
        if (edit == 3) places(4) = 2_c_int64_t**62
        if (edit == 4) scalar = (0, 2)
      end do
      if (status /= merge(SBX_OK, SBX_BAD_INPUT, edit == 0)) error stop "an input was misjudged"
      call run%destroy()
    end do
  end subroutine

  subroutine input_on_the_stack()
    real, target :: c(12, 12, 12)
    c = 1
    call run%create(MPI_COMM_WORLD, sbx_options(steps=9))
    call run%input("c", c)
    call solve_to(1, status)
    if (status /= SBX_BAD_INPUT) error stop "an input on the stack was taken"
    if (index(sbx_error_message(), "save or allocatable") == 0) error stop "no line was named"
    call run%destroy()
  end subroutine

  subroutine still_state()
    real, save, target :: u(12, 12, 12) = 0
    call still_steps(u)
    if (status /= SBX_OK) error stop "a static array was taken for a copy"
  end subroutine

  subroutine still_steps(u)
    real, target :: u(:, :, :)
    call create("one")
    call run%protect_field("u", u, shape(u), sbx_box([1, 1, 1], shape(u)))
    call solve_to(9, status)
    call run%destroy()
  end subroutine

  ! On two ranks, which take each other's boxes at the second start.
  subroutine memory_on_other_boxes()
    real, allocatable, target :: u(:, :, :), memory(:)
    integer :: rank, start, values, z
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    allocate(u(8, 8, 4), source=0.0)
    do values = 10, size(u), size(u) - 10
      folder = trim(folder) // "/next"
      memory = spread(real(rank), 1, values)
      do start = 0, 1
        z = 4 * mod(rank + start, 2)
        call create("one")
        call run%protect_memory("memory", memory)
        if (values == 10) call run%set_per_rank("memory", SBX_PER_RANK_SHARE)
        call run%protect_field("u", u, [8, 8, 8], sbx_box([1, 1, z + 1], [8, 8, z + 4]))
        call solve_to(start + 1, status)
        if (start == 1 .and. values == size(u)) exit
        if (status /= SBX_OK .or. first_step /= start) error stop "other memory did not resume"
        call run%destroy()
      end do
    end do
    if (index(sbx_error_message(), "had another box") == 0) error stop "an image changed its box"
    call run%destroy()
  end subroutine

  subroutine log_before_a_failure()
    integer :: unit, other
    character(13) :: line
    open (newunit=unit, file=trim(folder) // "/log")
    open (newunit=other, status="scratch")
    open (newunit=other, file=trim(folder) // "/closed")
    close (other)
    write (line, "(a)") "the last line"
    write (unit, "(a)") line
    call run%create(MPI_COMM_WORLD, sbx_options(steps=9))
    call solve_to(1)
    call solve_to(1)
  end subroutine

  subroutine state_that_returns()
    real, save, target :: u(9, 9, 9)
    integer :: step
    u = reshape([(real(step), step = 1, size(u))], shape(u))
    call create("one")
    call protect_cube(u, 9)
    call plan_real_steps(9)
    do while (run%next(step))
      if (run%task() == SBX_STEP) u = cshift(u, 1)
    end do
    call run%destroy()
  end subroutine

  subroutine empty_sections()
    real, allocatable, target :: middle(:, :, :), last(:, :, :), line(:)
    type(sbx_plan) :: plan
    allocate(middle(4, 7:5, 4), last(4, 4, 7:5), line(7:5))
    call run%create(MPI_COMM_WORLD, sbx_options(steps=9))
    call run%protect_field("middle", middle, [4, 5, 4], sbx_box([1, 7, 1], [4, 5, 4]))
    call run%protect_field("last", last, [4, 4, 5], sbx_box([1, 1, 7], [4, 4, 5]))
    call run%protect_memory("line", line)
    plan = run%plan_transpose(SBX_FLOAT32, sbx_box(), sbx_box())
    call plan%exchange(middle, last)
    call solve_to(1)
    call run%destroy()
  end subroutine

  ! On two ranks, of which the second never comes to the exchange.
  subroutine destroy_after_a_failure()
    real :: from(1), too_many(5)
    type(sbx_plan) :: plan
    integer, target :: rank
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call create("one")
    call run%protect_memory("rank", rank)
    plan = run%plan_transpose(SBX_FLOAT32, sbx_box([1, 1, 1 + rank], [1, 1, 1 + rank]), &
      sbx_box([1, 1, 2 - rank], [1, 1, 2 - rank]))
    call plan_real_steps(9)
    do while (run%next(done))
      if (run%task() == SBX_STEP .and. done == 2) exit
    end do
    if (rank == 1) call MPI_Barrier(MPI_COMM_WORLD)
    from = 0
    call plan%exchange(from, too_many, status)
    call run%destroy()
    call MPI_Abort(MPI_COMM_WORLD, status)
  end subroutine
end program
