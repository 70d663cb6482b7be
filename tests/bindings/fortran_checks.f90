! Runs on three ranks, over two machines, with the module mpi. The argument is an empty folder.
! Two arrays that change places in every step, by move_alloc.
module swapping
  use, intrinsic :: iso_c_binding, only: c_loc, c_ptr
  implicit none
  real, allocatable, target :: a(:, :, :), b(:, :, :)
  integer :: first_seen, last_seen
contains
  subroutine swap(steps_done)
    integer, intent(in) :: steps_done
    real, allocatable :: spare(:, :, :)
    call move_alloc(a, spare)
    call move_alloc(b, a)
    call move_alloc(spare, b)
  end subroutine

  subroutine ramp(steps_done, amplitudes)
    integer, intent(in) :: steps_done
    real(8), intent(out) :: amplitudes(:)
    amplitudes = [steps_done, -1]
  end subroutine

  subroutine push(amplitudes)
    real(8), intent(in) :: amplitudes(:)
    a = a + real(amplitudes(1))
    b = b + real(amplitudes(size(amplitudes)))
  end subroutine

  real(8) function squares()
    squares = sum(real(a, 8)**2 + real(b, 8)**2)
  end function

  subroutine report_squares(energy, net_input)
    real(8), intent(out) :: energy, net_input
    energy = squares()
    net_input = 0
  end subroutine

  subroutine read_a(samples)
    real(8), intent(out) :: samples(:)
    samples = a(1, 1, 1)
  end subroutine

  type(c_ptr) function a_now()
    a_now = c_loc(a)
  end function

  type(c_ptr) function b_now()
    b_now = c_loc(b)
  end function

  subroutine check_pushes(n)
    integer, intent(in) :: n
    if (any(a /= n * (n - 1) / 2 .or. b /= -n)) error stop "amplitudes"
    last_seen = n
  end subroutine

  subroutine note_first(steps_done)
    integer, intent(in) :: steps_done
    first_seen = steps_done
  end subroutine

  subroutine note_last(steps_done)
    integer, intent(in) :: steps_done
    last_seen = steps_done
  end subroutine
end module

program fortran_checks
  use, intrinsic :: iso_c_binding, only: c_loc, c_size_t
  use mpi
  use sbx
  implicit none
  integer, parameter :: grid(3) = [6, 5, 7]
  character(4096) :: folder
  integer :: rank, ranks, ierror
  type(sbx_box) :: rows, columns

  call MPI_Init(ierror)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierror)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, ierror)
  call get_command_argument(1, folder)
  rows = slab(3, rank)
  columns = slab(1, rank)
  if (folder == "unchecked") call fail_without_status()
  call check_boxes()
  call check_alltoallv()
  call check_components()
  call check_restart(0)
  call check_restart(3)
  call check_solve(0, 3)
  call check_solve(3, 6)
  call check_sources()
  print *, "all passed"
  call MPI_Finalize(ierror)

contains

  subroutine expect(condition, what)
    logical, intent(in) :: condition
    character(*), intent(in) :: what
    if (.not. condition) error stop what
  end subroutine

  type(sbx_box) function slab(axis, owner)
    integer, intent(in) :: axis, owner
    slab = sbx_box([1, 1, 1], grid)
    slab%first(axis) = grid(axis) * owner / ranks + 1
    slab%last(axis) = grid(axis) * (owner + 1) / ranks
  end function

  function values(box)
    type(sbx_box), intent(in) :: box
    complex, allocatable :: values(:, :, :)
    complex :: whole(grid(1), grid(2), grid(3))
    integer :: i
    whole = reshape([(cmplx(i, -2 * i), i = 1, product(grid))], grid)
    values = whole(box%first(1):box%last(1), :, box%first(3):box%last(3))
  end function

  subroutine fail_without_status()
    type(sbx_plan) :: never_made
    call never_made%finish()
  end subroutine

  subroutine check_boxes()
    type(sbx_run) :: run
    type(sbx_plan) :: out, back
    type(sbx_box) :: send(ranks), receive(ranks)
    complex, allocatable, asynchronous, target :: from(:, :, :), to(:, :, :)
    real(8), allocatable :: real_to(:, :, :)
    integer :: r, status

    call run%create(MPI_COMM_WORLD, sbx_options(steps=10, compress=SBX_COMPRESS_ALWAYS))
    from = values(rows)
    to = 0 * values(columns)
    out = run%plan_transpose(SBX_COMPLEX64, rows, columns, 0d0)
    back = run%plan_reverse(out, 0d0)
    call run%pair(out, back, 3, [1d0, (0d0, r = 2, grid(3))])
    call out%start(from, to)
    call run%progress()
    call out%finish()
    call expect(all(to == values(columns)), "transpose")
    from = 0
    call back%exchange(to, from)
    call expect(all(from == values(rows)), "reverse")
    call out%exchange(reshape(from, [size(from)]), to)
    call expect(all(to == values(columns)), "flat array")
    call out%exchange(values(sbx_box([1, 1, 1], grid)), to, status)
    call expect(status == SBX_BAD_INPUT .and. index(sbx_error_message(), "its box") > 0, "size")
    call out%exchange(reshape(from, [grid(2), grid(1), size(from, 3)]), to, status)
    call expect(status == SBX_BAD_INPUT .and. index(sbx_error_message(), "shape") > 0, "shape")

    do r = 1, ranks
      send(r) = slab(1, r - 1)
      send(r)%last(3) = size(from, 3)
      receive(r) = slab(3, r - 1)
      receive(r)%last(1) = size(to, 1)
    end do
    real_to = 0 * real(to, 8)
    out = run%plan_subarrays(SBX_FLOAT64, MPI_COMM_WORLD, shape(from), send, shape(to), receive, 0d0)
    call out%exchange(real(from, 8), real_to)
    call expect(all(real_to == real(to, 8)), "subarrays")

    call out%exchange(from, real_to, status)
    call expect(status == SBX_BAD_INPUT .and. index(sbx_error_message(), "complex64") > 0, "type")
    call back%exchange(to(:, :, size(to, 3):1:-1), from, status)
    call expect(status == SBX_BAD_INPUT .and. index(sbx_error_message(), "contig") > 0, "section")
    out = run%plan_subarrays(SBX_FLOAT64, MPI_COMM_WORLD, shape(from), send(2:), shape(to), &
      receive, 0d0, status)
    call expect(status == SBX_BAD_INPUT, "short list")
    call run%no_test_steps()
    call run%plan_tasks(energy=.false.)
    do while (run%next(r, status))
    end do
    call expect(status == SBX_HALTED, "the end of a run whose plan has failed")
    call run%destroy()
  end subroutine

  subroutine check_alltoallv()
    type(sbx_run) :: run
    type(sbx_plan) :: plan
    integer :: counts(ranks), offsets(ranks), i
    complex(8), dimension(4 * ranks) :: from, got, expected

    counts = 3
    offsets = [(4 * i, i = 0, ranks - 1)]
    from = [(cmplx(i, rank, 8), i = 1, size(from))]
    got = 0
    expected = 0
    call MPI_Alltoallv(from, counts, offsets, MPI_DOUBLE_COMPLEX, expected, counts, offsets, &
      MPI_DOUBLE_COMPLEX, MPI_COMM_WORLD, ierror)
    call run%create(MPI_COMM_WORLD, sbx_options(steps=10))
    plan = run%plan_alltoallv(SBX_COMPLEX128, MPI_COMM_WORLD, counts, offsets, counts, offsets, 2d0)
    call plan%exchange(from, got)
    call expect(all(got == expected) .and. plan%sensitivity() == 2, "alltoallv")
    call run%destroy()
  end subroutine

  ! A compiler may pass `cells%u` as a copy. That is right only for a call that keeps no address.
  subroutine check_components()
    type cell
      complex :: u
      real :: speed
    end type
    type(cell), allocatable, target :: cells(:, :, :)
    complex, allocatable, target :: from(:, :, :)
    complex, pointer :: alias(:, :, :), never_set(:, :, :) => null()
    type(sbx_run) :: run
    type(sbx_plan) :: plan
    integer :: status(7)

    from = values(rows)
    allocate(cells(columns%last(1) - columns%first(1) + 1, grid(2), grid(3)), source=cell(0, 1))
    alias => cells%u
    call run%create(MPI_COMM_WORLD, sbx_options(steps=1))
    plan = run%plan_transpose(SBX_COMPLEX64, rows, columns)
    call plan%exchange(2 * from, cells%u)
    call expect(all(cells%u == 2 * values(columns)), "exchange into a component")
    call plan%start(from, cells%u, status(1))
    call run%protect_field("u", cells%u, grid, columns, status=status(2))
    call run%protect_field("u", alias, grid, columns, status=status(3))
    call run%protect_field("u", from(grid(1):1:-1, :, :), grid, rows, status=status(4))
    call run%protect_field("u", never_set, grid, rows, status=status(5))
    call run%protect_wave_pair("u", cells%speed, cells%speed, cells%speed, grid, columns, &
      [1d0, 1d0, 1d0], 1d0, status(6))
    call run%protect_memory("u", cells%speed, status(7))
    call expect(all(status == SBX_BAD_INPUT), "components")
    call run%destroy()
  end subroutine

  subroutine check_restart(saved_steps)
    integer, intent(in) :: saved_steps
    type(sbx_run) :: run
    type(sbx_statistics) :: statistics
    complex, allocatable, target :: field(:, :, :)
    complex, allocatable :: snapshot(:, :, :)
    real, allocatable, target, dimension(:, :, :) :: u, u_previous, c2_dt2
    integer, save, target :: seeds(2)
    character(5), target :: label
    type(sbx_box), target :: record
    type(sbx_box), save, target :: records(2)
    integer :: done

    field = 0 * values(rows)
    u = real(field)
    u_previous = u
    c2_dt2 = u + 0.01
    seeds = 0
    label = ""
    call run%create(MPI_COMM_WORLD, &
      sbx_options(steps=1000, checkpoint_folder=folder, checkpoint_fingerprint="restart"))
    call run%protect_field("field", field, grid, rows, SBX_NORM_ABSOLUTE, 1d-2)
    call run%protect_wave_pair("wave", u, u_previous, c2_dt2, grid, rows, [1d0, 2d0, 3d0], 0.1d0)
    call run%protect_memory("seeds", seeds)
    call run%protect_memory("label", label)
    call run%protect_memory("record", record)
    call run%protect_memory("records", c_loc(records), 2 * storage_size(records, c_size_t) / 8)
    call run%no_test_steps()
    call run%plan_tasks(energy=.false., start=.true., last_step=3)
    do while (run%next(done))
      select case (run%task())
      case (SBX_START)
        call expect(done == saved_steps, "steps done")
        if (done == 0) then
          call run%keep("snapshot", values(rows), grid, rows)
        else
          snapshot = 0 * values(columns)
          call run%recall("snapshot", snapshot, grid, columns)
          call expect(all(snapshot == values(columns)), "recall")
        end if
        call run%still_working()
      case (SBX_STEP)
        field(:, :, :) = values(rows)
        u(:, :, :) = real(field)
        seeds = [rank, 7]
        label = "shots"
        record = rows
        records = [rows, columns]
      end select
    end do
    statistics = run%statistics()
    call run%destroy()
    call expect(statistics%restarts == min(saved_steps, 1), "statistics")
    call expect(all(abs(field - values(rows)) < 0.015), "field")
    call expect(all(abs(u - real(values(rows))) < 0.1), "wave pair")
    call expect(all(seeds == [rank, 7]) .and. label == "shots", "memory")
    call expect(all(record%last == rows%last .and. records(2)%last == columns%last), "records")
  end subroutine

  subroutine check_solve(first, last)
    use swapping
    integer, intent(in) :: first, last
    type(sbx_run) :: run
    type(sbx_statistics) :: statistics
    real(8), allocatable :: traces(:, :)
    integer :: status

    a = real(values(rows))
    b = -a
    call run%create(MPI_COMM_WORLD, &
      sbx_options(steps=6, checkpoint_folder=trim(folder) // "/solve", progress=.false.))
    call run%protect_field("a", a, grid, rows, follow=b_now, status=status)
    call expect(status == SBX_BAD_INPUT .and. index(sbx_error_message(), "c_loc") > 0, "follow")
    call run%protect_field("a", a, grid, rows, follow=a_now)
    call run%protect_field("b", b, grid, rows, SBX_NORM_ENERGY, weights=1 + 0 * a, follow=b_now)
    call run%no_inputs()
    call run%solve(swap, squares, [rank + 1], read_a, before_steps=note_first, &
      after_step=note_last, last_step=last, report_energy=report_squares)
    statistics = run%statistics()
    call expect(statistics%checked == 1 .and. statistics%checks_s > 0, "checked")
    call expect(statistics%lossy_uses == 0 .and. len(run%why_exact()) > 0, "why exact")
    call run%traces(traces, first_receiver=2, last_receiver=2, to_rank=1)
    call run%destroy()
    call expect(first_seen == first .and. last_seen == last, "callbacks")
    call expect(all(a == (-1)**last * real(values(rows))), "swapped arrays")
    call expect(size(traces, 2) == merge(last, 0, rank == 1), "steps of the traces")
    if (rank == 1) call expect(all(traces(2, 1::2) == -abs(a(1, 1, 1))), "traces")
  end subroutine

  subroutine check_sources()
    use swapping
    type(sbx_run) :: run
    type(sbx_statistics) :: statistics

    a = 0 * real(values(rows))
    b = a
    call run%create(MPI_COMM_WORLD, sbx_options(steps=5, progress=.false., validated=.true.))
    call run%protect_field("a", a, grid, rows)
    call run%protect_field("b", b, grid, rows)
    call run%no_inputs()
    call run%solve(advance=push, sources=ramp, source_count=2, energy=squares, &
      after_step=check_pushes)
    statistics = run%statistics()
    call expect(last_seen == 5 .and. statistics%verdict == SBX_TIER_EXACT, "verdict")
    call expect(run%verdict_advice() == "", "advice")
    call run%destroy()
  end subroutine
end program
