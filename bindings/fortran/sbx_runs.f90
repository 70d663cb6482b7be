! Runs and their plans.
module sbx_runs
  use mpi_f08, only: MPI_Comm
  use sbx_callbacks
  use sbx_values
  implicit none
  private
  public :: sbx_run, sbx_plan, sbx_box, sbx_array, sbx_field
  public :: sbx_join_job, sbx_tend_stores, sbx_version, sbx_error_message, callbacks_of
  public :: sbx_assign_archives

  ! Describes an array with the `target` attribute, for `apply_each`.
  interface sbx_field
    module procedure field_float32, field_float64, field_complex64, field_complex128
  end interface

  interface sbx_tend_stores
    module procedure tend_stores_f90, tend_stores_f08
  end interface

  interface sbx_assign_archives
    module procedure assign_archives_f90, assign_archives_f08
  end interface

  interface sbx_join_job
    module procedure join_job_f90, join_job_f08
  end interface

  ! Fortran cuts a text to fit its variable. So that has room for twice this, to show a longer one.
  integer, parameter :: longest_fingerprint = 16384

  ! No caller can give a dummy of this type, so the arguments after it need their keywords.
  type :: keywords_only
  end type

  type :: sbx_plan
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure, private :: start_float32, start_float64, start_complex64, start_complex128
    generic :: start => start_float32, start_float64, start_complex64, start_complex128
    procedure :: exchange, sensitivity
    procedure :: finish => finish_exchange
  end type

  type :: sbx_run
    type(c_ptr) :: handle = c_null_ptr  ! The `sbx_run*` of C.
    type(callbacks), pointer, private :: kept => null()
  contains
    procedure, private :: create_f90, create_f08, alltoallv_f90, alltoallv_f08
    procedure, private :: subarrays_f90, subarrays_f08
    generic :: create => create_f90, create_f08
    generic :: plan_alltoallv => alltoallv_f90, alltoallv_f08
    generic :: plan_subarrays => subarrays_f90, subarrays_f08
    procedure :: plan_transpose, plan_reverse, pair
    procedure, private :: protect_field_float32, protect_field_float64
    procedure, private :: protect_field_complex64, protect_field_complex128
    generic :: protect_field => protect_field_float32, protect_field_float64, &
      protect_field_complex64, protect_field_complex128
    procedure, private :: protect_image_float32, protect_image_float64
    procedure, private :: protect_image_complex64, protect_image_complex128
    generic :: protect_image => protect_image_float32, protect_image_float64, &
      protect_image_complex64, protect_image_complex128
    procedure, private :: protect_wave_pair_float32, protect_wave_pair_float64
    procedure, private :: protect_wave_pair_complex64, protect_wave_pair_complex128
    generic :: protect_wave_pair => protect_wave_pair_float32, protect_wave_pair_float64, &
      protect_wave_pair_complex64, protect_wave_pair_complex128
    procedure, private :: protect_scalar, protect_address, protect_address_int32
    generic :: protect_memory => protect_scalar, protect_address, protect_address_int32
    procedure, private :: input_address, input_address_int32
    generic :: input => input_address, input_address_int32
    include "typed_generics.inc"
    procedure :: allow_nan, describe, independent, no_test_steps
    procedure :: set_per_rank, no_inputs, no_results, no_stale_ghosts, end_here, save_next
    procedure :: keep, recall
    procedure :: solve, steps_done, traces
    procedure :: output_steps, plan_tasks, task, get_amplitudes
    procedure :: give_energy, give_sources, give_samples
    procedure :: next => next_task
    procedure :: progress, still_working, limit_error, wants_energy
    procedure :: statistics, why_exact, verdict_advice, destroy
  end type

  ! Members that are left unset keep the defaults of sbx.h. Set them by keyword:
  ! sbx_options(steps=50000, checkpoint_folder="out").
  type, public :: sbx_options
    integer :: steps
    real(c_double), allocatable :: tolerance, round_off, noise_share
    integer, allocatable :: compress
    real(c_double), allocatable :: block_bound, time_budget_s
    integer(c_int64_t), allocatable :: memory_bytes
    character(4096) :: checkpoint_folder = ""
    character(2 * longest_fingerprint) :: checkpoint_fingerprint = ""
    character(4096) :: checkpoint_archive = ""
    real(c_double), allocatable :: checkpoint_every_s, checkpoint_tolerance, wall_time_limit_s
    integer, allocatable :: checkpoint_every_steps, checkpoint_copies
    logical :: progress = .true.
    real(c_double), allocatable :: fading_db
    logical :: validated = .false.
    real(c_double) :: block_tolerance = 0
  end type

contains

  include "typed_procedures.inc"

  subroutine join_job_f90(all, teams, status)
    integer, intent(in) :: all
    integer, intent(in), optional :: teams
    integer, intent(out), optional :: status
    call report(c_fortran_join_job(all, given_or(teams, SBX_TEAMS_UNKNOWN)), status)
  end subroutine

  subroutine join_job_f08(all, teams, status)
    type(MPI_Comm), intent(in) :: all
    integer, intent(in), optional :: teams
    integer, intent(out), optional :: status
    call join_job_f90(all%MPI_VAL, teams, status)
  end subroutine

  subroutine tend_stores_f90(comm, status)
    integer, intent(in) :: comm
    integer, intent(out), optional :: status
    call report(c_fortran_tend_stores(comm), status)
  end subroutine

  subroutine tend_stores_f08(comm, status)
    type(MPI_Comm), intent(in) :: comm
    integer, intent(out), optional :: status
    call tend_stores_f90(comm%MPI_VAL, status)
  end subroutine

  subroutine assign_archives_f90(comm, folders, archives, status)
    integer, intent(in) :: comm
    character(*), intent(in) :: folders, archives
    integer, intent(out), optional :: status
    call report(c_fortran_assign_archives(comm, c_text(folders), c_text(archives)), status)
  end subroutine

  subroutine assign_archives_f08(comm, folders, archives, status)
    type(MPI_Comm), intent(in) :: comm
    character(*), intent(in) :: folders, archives
    integer, intent(out), optional :: status
    call assign_archives_f90(comm%MPI_VAL, folders, archives, status)
  end subroutine

  subroutine create_f90(run, comm, options, status)
    class(sbx_run), intent(out) :: run
    integer, intent(in) :: comm
    type(sbx_options), intent(in) :: options
    integer, intent(out), optional :: status
    character(:, kind=c_char), allocatable, target :: folder, fingerprint, archive
    type(c_options) :: c
    integer :: code

    folder = c_text(options%checkpoint_folder)
    fingerprint = c_text(options%checkpoint_fingerprint)
    archive = c_text(options%checkpoint_archive)
    c = c_default_options()
    c%steps = options%steps
    c%checkpoint_folder = c_loc(folder)
    c%checkpoint_fingerprint = c_loc(fingerprint)
    c%checkpoint_archive = c_loc(archive)
    if (allocated(options%tolerance)) c%tolerance = options%tolerance
    if (allocated(options%round_off)) c%round_off = options%round_off
    if (allocated(options%noise_share)) c%noise_share = options%noise_share
    if (allocated(options%fading_db)) c%fading_db = options%fading_db
    if (allocated(options%compress)) c%compress = options%compress
    if (allocated(options%block_bound)) c%block_bound = options%block_bound
    if (allocated(options%time_budget_s)) c%time_budget_s = options%time_budget_s
    if (allocated(options%memory_bytes)) c%memory_bytes = options%memory_bytes
    if (allocated(options%checkpoint_every_s)) c%checkpoint_every_s = options%checkpoint_every_s
    if (allocated(options%checkpoint_every_steps)) &
      c%checkpoint_every_steps = options%checkpoint_every_steps
    if (allocated(options%checkpoint_tolerance)) &
      c%checkpoint_tolerance = options%checkpoint_tolerance
    if (allocated(options%checkpoint_copies)) c%checkpoint_copies = options%checkpoint_copies
    if (allocated(options%wall_time_limit_s)) c%wall_time_limit_s = options%wall_time_limit_s
    if (.not. options%progress) c%progress = c_null_ptr
    if (options%validated) c%validated = 1
    allocate(run%kept)
    code = c_fortran_check_text(c_text("checkpoint_fingerprint"), fingerprint, &
      len(fingerprint) - 1, longest_fingerprint)
    if (code == SBX_OK) code = c_fortran_create(comm, c, options%block_tolerance, run%handle)
    ! An export needs the order of the axes, also of a program that describes nothing.
    if (code == SBX_OK) call run%describe(status=code)
    call report(code, status)
  end subroutine

  subroutine create_f08(run, comm, options, status)
    class(sbx_run), intent(out) :: run
    type(MPI_Comm), intent(in) :: comm
    type(sbx_options), intent(in) :: options
    integer, intent(out), optional :: status
    call run%create(comm%MPI_VAL, options, status)
  end subroutine

  subroutine destroy(run)
    class(sbx_run), intent(inout) :: run
    type(callbacks), pointer :: first
    call c_run_destroy(run%handle)
    run%handle = c_null_ptr
    do while (associated(run%kept))
      first => run%kept
      run%kept => first%next
      deallocate(first)
    end do
  end subroutine

  type(sbx_plan) function plan_transpose(run, type, from, to, sensitivity, status) result(plan)
    class(sbx_run), intent(in) :: run
    integer, intent(in) :: type
    type(sbx_box), intent(in) :: from, to
    real(c_double), intent(in), optional :: sensitivity
    integer, intent(out), optional :: status
    call report(c_plan_transpose(run%handle, type, to_c(from), to_c(to), or_0(sensitivity), &
      plan%handle), status)
  end function

  ! The offsets count from 0, as those of MPI_Alltoallv do.
  type(sbx_plan) function alltoallv_f90(run, type, comm, send_counts, send_offsets, &
      receive_counts, receive_offsets, sensitivity, status) result(plan)
    class(sbx_run), intent(in) :: run
    integer, intent(in) :: type, comm
    integer, intent(in) :: send_counts(:), send_offsets(:), receive_counts(:), receive_offsets(:)
    real(c_double), intent(in), optional :: sensitivity
    integer, intent(out), optional :: status
    integer :: sizes(4), code
    sizes = [size(send_counts), size(send_offsets), size(receive_counts), size(receive_offsets)]
    code = c_fortran_check_lists(comm, minval(sizes), maxval(sizes))
    if (code == SBX_OK) code = c_fortran_alltoallv(run%handle, type, comm, send_counts, &
      send_offsets, receive_counts, receive_offsets, or_0(sensitivity), plan%handle)
    call report(code, status)
  end function

  type(sbx_plan) function alltoallv_f08(run, type, comm, send_counts, send_offsets, &
      receive_counts, receive_offsets, sensitivity, status) result(plan)
    class(sbx_run), intent(in) :: run
    integer, intent(in) :: type
    type(MPI_Comm), intent(in) :: comm
    integer, intent(in) :: send_counts(:), send_offsets(:), receive_counts(:), receive_offsets(:)
    real(c_double), intent(in), optional :: sensitivity
    integer, intent(out), optional :: status
    plan = run%plan_alltoallv(type, comm%MPI_VAL, send_counts, send_offsets, receive_counts, &
      receive_offsets, sensitivity, status)
  end function

  type(sbx_plan) function subarrays_f90(run, type, comm, from_shape, send, to_shape, receive, &
      sensitivity, status) result(plan)
    class(sbx_run), intent(in) :: run
    integer, intent(in) :: type, comm, from_shape(3), to_shape(3)
    type(sbx_box), intent(in) :: send(:), receive(:)
    real(c_double), intent(in), optional :: sensitivity
    integer, intent(out), optional :: status
    integer :: code
    code = c_fortran_check_lists(comm, size(send), size(receive))
    if (code == SBX_OK) code = c_fortran_subarrays(run%handle, type, comm, reversed(from_shape), &
      to_c(send), reversed(to_shape), to_c(receive), or_0(sensitivity), plan%handle)
    call report(code, status)
  end function

  type(sbx_plan) function subarrays_f08(run, type, comm, from_shape, send, to_shape, receive, &
      sensitivity, status) result(plan)
    class(sbx_run), intent(in) :: run
    integer, intent(in) :: type, from_shape(3), to_shape(3)
    type(MPI_Comm), intent(in) :: comm
    type(sbx_box), intent(in) :: send(:), receive(:)
    real(c_double), intent(in), optional :: sensitivity
    integer, intent(out), optional :: status
    plan = run%plan_subarrays(type, comm%MPI_VAL, from_shape, send, to_shape, receive, &
      sensitivity, status)
  end function

  type(sbx_plan) function plan_reverse(run, out, sensitivity, status) result(back)
    class(sbx_run), intent(in) :: run
    type(sbx_plan), intent(in) :: out
    real(c_double), intent(in), optional :: sensitivity
    integer, intent(out), optional :: status
    call report(c_plan_reverse(run%handle, out%handle, or_0(sensitivity), back%handle), status)
  end function

  subroutine pair(run, out, back, axis, taps, status)
    class(sbx_run), intent(in) :: run
    type(sbx_plan), intent(in) :: out, back
    integer, intent(in) :: axis
    real(c_double), intent(in) :: taps(:)
    integer, intent(out), optional :: status
    call report(c_pair(run%handle, out%handle, back%handle, 3 - axis, taps, &
      size(taps, kind=c_int64_t)), status)
  end subroutine

  subroutine exchange(plan, from, to, status)
    class(sbx_plan), intent(in) :: plan
    type(*), intent(in) :: from(..)
    type(*), intent(inout) :: to(..)
    integer, intent(out), optional :: status
    call report(c_fortran_exchange(plan%handle, from, to), status)
  end subroutine

  subroutine finish_exchange(plan, status)
    class(sbx_plan), intent(in) :: plan
    integer, intent(out), optional :: status
    call report(c_exchange_finish(plan%handle), status)
  end subroutine

  subroutine progress(run, status)
    class(sbx_run), intent(in) :: run
    integer, intent(out), optional :: status
    call report(c_progress(run%handle), status)
  end subroutine

  subroutine still_working(run, status)
    class(sbx_run), intent(in) :: run
    integer, intent(out), optional :: status
    call report(c_still_working(run%handle), status)
  end subroutine

  subroutine limit_error(run, error_energy, status)
    class(sbx_run), intent(in) :: run
    real(c_double), intent(in) :: error_energy
    integer, intent(out), optional :: status
    call report(c_limit_error(run%handle, error_energy), status)
  end subroutine

  ! `data` is of any type that holds no pointers or allocatables. A size after it must not be
  ! taken for the status.
  subroutine protect_scalar(run, name, data, keywords, status, is_note)
    class(sbx_run), intent(in) :: run
    character(*), intent(in) :: name
    class(*), intent(inout), target :: data
    type(keywords_only), intent(in), optional :: keywords
    integer, intent(out), optional :: status
    logical, intent(in), optional :: is_note
    integer(c_size_t) :: bytes
    if (present(keywords)) error stop
    bytes = storage_size(data, c_size_t) / 8
    select type (data)
    type is (character(*))
      bytes = len(data, c_size_t)  ! gfortran 12 gives the size of one letter.
    end select
    call report(c_fortran_protect_address(run%handle, c_text(name), address_of(data), bytes, &
      .false._c_bool, or_false(is_note)), status)
  end subroutine

  ! For any other array: `c_loc(array)` and `c_sizeof(array)`.
  subroutine protect_address(run, name, address, bytes, status, is_note)
    class(sbx_run), intent(in) :: run
    character(*), intent(in) :: name
    type(c_ptr), intent(in) :: address
    integer(c_size_t), intent(in) :: bytes
    integer, intent(out), optional :: status
    logical, intent(in), optional :: is_note
    call report(c_fortran_protect_address(run%handle, c_text(name), address, bytes, .true._c_bool, &
      or_false(is_note)), status)
  end subroutine

  subroutine protect_address_int32(run, name, address, bytes, status, is_note)
    class(sbx_run), intent(in) :: run
    character(*), intent(in) :: name
    type(c_ptr), intent(in) :: address
    integer(c_int32_t), intent(in) :: bytes
    integer, intent(out), optional :: status
    logical, intent(in), optional :: is_note
    call protect_address(run, name, address, int(bytes, c_size_t), status, is_note)
  end subroutine

  subroutine set_per_rank(run, name, per_rank, status)
    class(sbx_run), intent(in) :: run
    character(*), intent(in) :: name
    integer, intent(in) :: per_rank
    integer, intent(out), optional :: status
    call report(c_set_per_rank(run%handle, c_text(name), per_rank), status)
  end subroutine

  ! For an input of any other type: `c_loc(model)` and its bytes.
  subroutine input_address(run, name, address, bytes, status, follow)
    class(sbx_run), intent(in) :: run
    character(*), intent(in) :: name
    type(c_ptr), intent(in) :: address
    integer(c_size_t), intent(in) :: bytes
    integer, intent(out), optional :: status
    procedure(place_callback), optional :: follow
    call report(c_fortran_input_address(run%handle, c_text(name), address, bytes, &
      followed(run%kept, follow)), status)
  end subroutine

  subroutine input_address_int32(run, name, address, bytes, status, follow)
    class(sbx_run), intent(in) :: run
    character(*), intent(in) :: name
    type(c_ptr), intent(in) :: address
    integer(c_int32_t), intent(in) :: bytes
    integer, intent(out), optional :: status
    procedure(place_callback), optional :: follow
    call input_address(run, name, address, int(bytes, c_size_t), status, follow)
  end subroutine

  subroutine no_inputs(run, status)
    class(sbx_run), intent(in) :: run
    integer, intent(out), optional :: status
    call report(c_no_inputs(run%handle), status)
  end subroutine

  subroutine no_test_steps(run, status)
    class(sbx_run), intent(in) :: run
    integer, intent(out), optional :: status
    call report(c_no_test_steps(run%handle), status)
  end subroutine

  subroutine no_stale_ghosts(run, status)
    class(sbx_run), intent(in) :: run
    integer, intent(out), optional :: status
    call report(c_no_stale_ghosts(run%handle), status)
  end subroutine

  subroutine allow_nan(run, name, status)
    class(sbx_run), intent(in) :: run
    character(*), intent(in) :: name
    integer, intent(out), optional :: status
    call report(c_allow_nan(run%handle, c_text(name)), status)
  end subroutine

  ! `grid`, `spacing_m`, `origin_m` and `axes` follow the arrays' indices. `receivers_m(:, i)` is the
  ! x, y and z of the i-th receiver.
  subroutine describe(run, grid, spacing_m, dt_s, origin_m, axes, receivers_m, source_m, status)
    class(sbx_run), intent(in) :: run
    integer, intent(in), optional :: grid(3)
    real(c_double), intent(in), optional :: spacing_m(3), dt_s, origin_m(3)
    character(*), intent(in), optional :: axes
    real(c_double), intent(in), optional, target, contiguous :: receivers_m(:, :)
    real(c_double), intent(in), optional, target :: source_m(3)
    integer, intent(out), optional :: status
    type(c_geometry) :: given
    character(:, kind=c_char), allocatable, target :: names
    integer :: i
    names = "zyx"
    if (present(axes)) then
      names = ""
      do i = len_trim(axes), 1, -1
        names = names // axes(i:i)
      end do
    end if
    names = c_text(names)
    given%axes = c_loc(names)
    if (present(grid)) given%grid = reversed(grid)
    if (present(spacing_m)) given%spacing_m = spacing_m(3:1:-1)
    if (present(origin_m)) given%origin_m = origin_m(3:1:-1)
    if (present(dt_s)) given%dt_s = dt_s
    if (present(source_m)) given%source_m = c_loc(source_m)
    if (present(receivers_m)) then
      if (size(receivers_m) > 0) given%receivers_m = c_loc(receivers_m)
      given%receiver_count = merge(size(receivers_m, 2), -1, size(receivers_m, 1) == 3)
    end if
    call report(c_describe(run%handle, given), status)
  end subroutine

  subroutine no_results(run, status)
    class(sbx_run), intent(in) :: run
    integer, intent(out), optional :: status
    call report(c_no_results(run%handle), status)
  end subroutine

  subroutine independent(run, status)
    class(sbx_run), intent(in) :: run
    integer, intent(out), optional :: status
    call report(c_independent(run%handle), status)
  end subroutine

  subroutine end_here(run, ending, status)
    class(sbx_run), intent(in) :: run
    integer, intent(in), optional :: ending
    integer, intent(out), optional :: status
    call report(c_end_here(run%handle, given_or(ending, SBX_FOR_GOOD)), status)
  end subroutine

  subroutine save_next(run, status)
    class(sbx_run), intent(in) :: run
    integer, intent(out), optional :: status
    call report(c_save_next(run%handle), status)
  end subroutine

  subroutine keep(run, name, values, grid, box, status, halo, halo_after)
    class(sbx_run), intent(in) :: run
    character(*), intent(in) :: name
    type(*), intent(in) :: values(..)
    integer, intent(in) :: grid(3)
    type(sbx_box), intent(in) :: box
    integer, intent(out), optional :: status
    integer, intent(in), optional :: halo(3), halo_after(3)
    call report(c_fortran_keep(run%handle, c_text(name), values, reversed(grid), to_c(box), &
      halo_of(halo, halo_after)), status)
  end subroutine

  subroutine recall(run, name, values, grid, box, status, halo, halo_after)
    class(sbx_run), intent(in) :: run
    character(*), intent(in) :: name
    type(*), intent(inout) :: values(..)
    integer, intent(in) :: grid(3)
    type(sbx_box), intent(in) :: box
    integer, intent(out), optional :: status
    integer, intent(in), optional :: halo(3), halo_after(3)
    call report(c_fortran_recall(run%handle, c_text(name), values, reversed(grid), to_c(box), &
      halo_of(halo, halo_after)), status)
  end subroutine

  ! Give `energy`, and either `step`, or `advance` with its `sources` and their `source_count`.
  ! `sample` fills in what each of this rank's `receivers` reads.
  subroutine solve(run, step, energy, receivers, sample, after_step, before_steps, last_step, &
      report_energy, status, advance, sources, source_count, bearable)
    class(sbx_run), intent(in) :: run
    procedure(step_callback), optional :: step, after_step, before_steps
    procedure(energy_callback), optional :: energy, bearable
    integer, intent(in), optional :: receivers(:), last_step, source_count
    procedure(sample_callback), optional :: sample
    procedure(report_callback), optional :: report_energy
    procedure(advance_callback), optional :: advance
    procedure(sources_callback), optional :: sources
    integer, intent(out), optional :: status
    call report(c_solve(run%handle, solver_of(run, step, energy, receivers, sample, after_step, &
      before_steps, last_step, report_energy, advance, sources, source_count, bearable)), status)
  end subroutine

  ! `after_step`, or the output task, comes only after the multiples of `every` and the steps `at`.
  subroutine output_steps(run, every, at, status)
    class(sbx_run), intent(in) :: run
    integer, intent(in), optional :: every, at(:)
    integer, intent(out), optional :: status
    integer(c_int64_t), allocatable :: steps(:)
    allocate(steps(0))
    if (present(at)) steps = at
    call report(c_output_steps(run%handle, int(given_or(every, 0), c_int64_t), steps, &
      size(steps, kind=c_int64_t)), status)
  end subroutine

  ! Optional, before the first `next`.
  subroutine plan_tasks(run, source_count, receivers, last_step, energy, report_energy, start, &
      status)
    class(sbx_run), intent(in) :: run
    integer, intent(in), optional :: source_count, receivers(:), last_step
    logical, intent(in), optional :: energy, report_energy, start
    integer, intent(out), optional :: status
    integer(c_int64_t), allocatable, target :: own(:)
    type(c_task_options) :: c
    c = c_default_task_options()
    if (present(energy)) c%energy = merge(1, 0, energy)
    if (or_false(report_energy)) c%report = 1
    if (or_false(start)) c%start = 1
    c%source_count = given_or(source_count, -1)
    c%last_step = given_or(last_step, 0)
    allocate(own(0))
    if (present(receivers)) own = receivers - 1
    c%receiver_count = size(own)
    if (size(own) > 0) c%receivers = c_loc(own)
    call report(c_plan_tasks(run%handle, c), status)
  end subroutine

  ! Whether there is another task: `do while (run%next(n))`. A failure ends the loop too.
  logical function next_task(run, number, status)
    class(sbx_run), intent(in) :: run
    integer, intent(out), optional :: number, status
    integer(c_int) :: found
    integer(c_int64_t) :: own
    own = -1
    call report(c_next(run%handle, found, own), status)
    if (present(number)) number = int(own)
    next_task = found /= SBX_NO_TASK
  end function

  integer function task(run)
    class(sbx_run), intent(in) :: run
    task = c_get_task(run%handle)
  end function

  subroutine get_amplitudes(run, amplitudes, status)
    class(sbx_run), intent(in) :: run
    real(c_double), intent(out) :: amplitudes(:)
    integer, intent(out), optional :: status
    call report(c_get_amplitudes(run%handle, amplitudes, size(amplitudes, kind=c_int64_t)), status)
  end subroutine

  subroutine give_energy(run, energy, net_input, status)
    class(sbx_run), intent(in) :: run
    real(c_double), intent(in) :: energy
    real(c_double), intent(in), optional :: net_input
    integer, intent(out), optional :: status
    call report(c_give_energy(run%handle, energy, net_input), status)
  end subroutine

  subroutine give_sources(run, amplitudes, status)
    class(sbx_run), intent(in) :: run
    real(c_double), intent(in) :: amplitudes(:)
    integer, intent(out), optional :: status
    call report(c_give_sources(run%handle, amplitudes, size(amplitudes, kind=c_int64_t)), status)
  end subroutine

  subroutine give_samples(run, samples, status)
    class(sbx_run), intent(in) :: run
    real(c_double), intent(in) :: samples(:)
    integer, intent(out), optional :: status
    call report(c_give_samples(run%handle, samples, size(samples, kind=c_int64_t)), status)
  end subroutine

  integer function steps_done(run)
    class(sbx_run), intent(in) :: run
    steps_done = int(c_steps_done(run%handle))
  end function

  type(c_solver) function solver_of(run, step, energy, receivers, sample, after_step, &
      before_steps, last_step, report_energy, advance, sources, source_count, bearable) &
      result(solver)
    class(sbx_run), intent(in) :: run
    procedure(step_callback), optional :: step, after_step, before_steps
    procedure(energy_callback), optional :: energy, bearable
    integer, intent(in), optional :: receivers(:), last_step, source_count
    procedure(sample_callback), optional :: sample
    procedure(report_callback), optional :: report_energy
    procedure(advance_callback), optional :: advance
    procedure(sources_callback), optional :: sources
    type(callbacks), pointer :: client

    client => new_callbacks(run%kept)
    client%source_count = given_or(source_count, 0)
    solver = c_solver(c_null_funptr, c_null_funptr, c_loc(client), &
      traces_of(client, receivers, sample), source_count=client%source_count)
    if (present(energy)) then
      client%energy => energy
      solver%energy = c_funloc(call_energy)
    end if
    if (present(bearable)) then
      client%bearable => bearable
      solver%bearable = c_funloc(call_bearable)
    end if
    if (present(step)) then
      client%step => step
      solver%step = c_funloc(call_step)
    end if
    if (present(advance)) then
      client%advance => advance
      solver%advance = c_funloc(call_advance)
    end if
    if (present(sources)) then
      client%sources => sources
      solver%sources = c_funloc(call_sources)
    end if
    if (present(last_step)) solver%last_step = last_step
    if (present(after_step)) then
      client%after_step => after_step
      solver%after_step = c_funloc(call_after_step)
    end if
    if (present(before_steps)) then
      client%before_steps => before_steps
      solver%before_steps = c_funloc(call_before_steps)
    end if
    if (present(report_energy)) then
      client%report => report_energy
      solver%report = c_funloc(call_report)
    end if
  end function

  ! `samples(receiver, step)` on rank `to_rank`, 0 by default. On the others it has no steps.
  subroutine traces(run, samples, first_receiver, last_receiver, to_rank, status)
    class(sbx_run), intent(in) :: run
    real(c_double), allocatable, intent(out) :: samples(:, :)
    integer, intent(in), optional :: first_receiver, last_receiver, to_rank
    integer, intent(out), optional :: status
    integer(c_int64_t) :: first, count
    integer(c_int) :: rank
    type(c_trace_table) :: table
    real(c_double), pointer :: held(:, :)

    first = 1
    count = -1
    rank = 0
    if (present(first_receiver)) first = first_receiver
    if (present(last_receiver)) count = max(last_receiver - first + 1, 0_c_int64_t)
    if (present(to_rank)) rank = to_rank
    call report(c_get_traces(run%handle, first - 1, count, rank, table), status)
    if (.not. c_associated(table%samples)) table%steps = 0
    allocate(samples(first:first + table%receivers - 1, table%steps))
    if (table%steps == 0) return
    call c_f_pointer(table%samples, held, shape(samples))
    samples(:, :) = held
  end subroutine

  real(c_double) function sensitivity(plan)
    class(sbx_plan), intent(in) :: plan
    sensitivity = c_sensitivity(plan%handle)
  end function

  logical function wants_energy(run)
    class(sbx_run), intent(in) :: run
    wants_energy = c_wants_energy(run%handle) /= 0
  end function

  type(c_statistics) function statistics(run)
    class(sbx_run), intent(in) :: run
    statistics = c_get_statistics(run%handle)
  end function

  function why_exact(run)
    class(sbx_run), intent(in) :: run
    character(:), allocatable :: why_exact
    why_exact = from_c_text(c_why_exact(run%handle))
  end function

  function verdict_advice(run)
    class(sbx_run), intent(in) :: run
    character(:), allocatable :: verdict_advice
    verdict_advice = from_c_text(c_verdict_advice(run%handle))
  end function

  function sbx_version() result(version)
    character(:), allocatable :: version
    version = from_c_text(c_version())
  end function

  function sbx_error_message() result(message)
    character(:), allocatable :: message
    message = from_c_text(c_error_message())
  end function

  function callbacks_of(run) result(kept)
    class(sbx_run), intent(in) :: run
    type(callbacks), pointer :: kept
    kept => run%kept
  end function

  type(c_traces) function traces_of(client, receivers, sample) result(c)
    type(callbacks), intent(inout), target :: client
    integer, intent(in), optional :: receivers(:)
    procedure(sample_callback), optional :: sample
    allocate(client%receivers(0))
    if (present(receivers)) client%receivers = receivers - 1
    c%count = size(client%receivers)
    if (c%count > 0) c%receivers = c_loc(client%receivers)
    if (.not. present(sample)) return
    client%sample => sample
    c%sample = c_funloc(call_sample)
  end function
end module
