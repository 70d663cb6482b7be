! The declarations of sbx.h and glue.cpp, for the module sbx.
module sbx_c
  use, intrinsic :: iso_c_binding
  implicit none

  type, bind(C) :: c_options
    real(c_double) :: tolerance
    integer(c_int64_t) :: steps
    real(c_double) :: round_off, noise_share
    integer(c_int) :: compress
    real(c_double) :: block_bound, time_budget_s
    integer(c_int64_t) :: memory_bytes
    type(c_ptr) :: checkpoint_folder, checkpoint_fingerprint, checkpoint_archive
    real(c_double) :: checkpoint_every_s
    integer(c_int64_t) :: checkpoint_every_steps
    real(c_double) :: checkpoint_tolerance
    integer(c_int) :: checkpoint_copies
    real(c_double) :: wall_time_limit_s
    type(c_ptr) :: progress
    real(c_double) :: fading_db
    integer(c_int) :: validated
  end type

  type, bind(C) :: c_box
    integer(c_int64_t) :: origin(3), extent(3)
  end type

  ! An array's address, type and shape, as glue.cpp reads them from its descriptor.
  type, bind(C) :: sbx_array
    integer(c_int64_t), private :: description(16)
  end type

  type, bind(C) :: sbx_statistics
    integer(c_int64_t) :: bytes_raw, bytes_sent
    real(c_double) :: error_estimate, budget_used, checkpoint_ratio
    integer(c_int64_t) :: checkpoints_saved, restarts, steps_given_up
    integer(c_int) :: guard_tripped, checked
    integer(c_int64_t) :: lossy_uses
    integer(c_int) :: lossy_checkpoints
    real(c_double) :: checks_s
    integer(c_int) :: verdict
    integer(c_int64_t) :: verdict_steps
    real(c_double) :: verdict_s
  end type

  type, bind(C) :: c_traces
    type(c_ptr) :: receivers = c_null_ptr
    integer(c_int64_t) :: count = 0
    type(c_funptr) :: sample = c_null_funptr
  end type

  type, bind(C) :: c_solver
    type(c_funptr) :: step, energy
    type(c_ptr) :: context
    type(c_traces) :: traces
    type(c_funptr) :: after_step = c_null_funptr, before_steps = c_null_funptr
    integer(c_int64_t) :: last_step = 0
    type(c_funptr) :: report = c_null_funptr, advance = c_null_funptr, sources = c_null_funptr
    integer(c_int64_t) :: source_count = 0
  end type

  type, bind(C) :: c_trace_table
    integer(c_int64_t) :: steps = 0, receivers = 0
    type(c_ptr) :: samples = c_null_ptr
  end type

  type, bind(C) :: c_experiment
    type(c_funptr) :: step, energy
    type(c_ptr) :: context
    integer(c_int64_t) :: steps = 0, last_step = 0
  end type

  type, bind(C) :: sbx_calibration
    real(c_double) :: growth
    integer(c_int) :: model_holds
  end type

  interface
    type(c_ptr) function c_error_message() bind(C, name="sbx_error_message")
      import
    end function
    type(c_ptr) function c_version() bind(C, name="sbx_version")
      import
    end function
    integer(c_size_t) function strlen(text) bind(C)
      import
      type(c_ptr), value :: text
    end function
    subroutine sbx_check(status) bind(C)
      import
      integer(c_int), value :: status
    end subroutine

    type(c_options) function sbx_default_options() bind(C)
      import
    end function
    integer(c_int) function sbx_fortran_create(comm, options, run) bind(C)
      import
      integer(c_int), value :: comm
      type(c_options), intent(in) :: options
      type(c_ptr), intent(out) :: run
    end function
    subroutine sbx_run_destroy(run) bind(C)
      import
      type(c_ptr), value :: run
    end subroutine

    integer(c_int) function sbx_plan_transpose(run, type, from, to, sensitivity, plan) bind(C)
      import
      type(c_ptr), value :: run
      integer(c_int), value :: type
      type(c_box), value :: from, to
      real(c_double), value :: sensitivity
      type(c_ptr), intent(out) :: plan
    end function
    integer(c_int) function sbx_fortran_alltoallv(run, type, comm, send_counts, send_offsets, &
        receive_counts, receive_offsets, sensitivity, plan) bind(C)
      import
      type(c_ptr), value :: run
      integer(c_int), value :: type, comm
      integer(c_int), intent(in) :: send_counts(*), send_offsets(*)
      integer(c_int), intent(in) :: receive_counts(*), receive_offsets(*)
      real(c_double), value :: sensitivity
      type(c_ptr), intent(out) :: plan
    end function
    integer(c_int) function sbx_fortran_subarrays(run, type, comm, from_shape, send, to_shape, &
        receive, sensitivity, plan) bind(C)
      import
      type(c_ptr), value :: run
      integer(c_int), value :: type, comm
      integer(c_int64_t), intent(in) :: from_shape(3), to_shape(3)
      type(c_box), intent(in) :: send(*), receive(*)
      real(c_double), value :: sensitivity
      type(c_ptr), intent(out) :: plan
    end function
    integer(c_int) function sbx_fortran_check_lists(comm, shortest, longest) bind(C)
      import
      integer(c_int), value :: comm, shortest, longest
    end function
    integer(c_int) function sbx_plan_reverse(run, out, sensitivity, back) bind(C)
      import
      type(c_ptr), value :: run, out
      real(c_double), value :: sensitivity
      type(c_ptr), intent(out) :: back
    end function
    integer(c_int) function sbx_pair(run, out, back, axis, taps, n) bind(C)
      import
      type(c_ptr), value :: run, out, back
      integer(c_int), value :: axis
      real(c_double), intent(in) :: taps(*)
      integer(c_int64_t), value :: n
    end function

    integer(c_int) function sbx_fortran_exchange(plan, from, to) bind(C)
      import
      type(c_ptr), value :: plan
      type(*), intent(in) :: from(..)
      type(*), intent(inout) :: to(..)
    end function
    integer(c_int) function sbx_fortran_start(plan, from, to) bind(C)
      import
      type(c_ptr), value :: plan
      type(sbx_array), intent(in) :: from, to
    end function
    subroutine sbx_fortran_describe(values, array) bind(C)
      import
      type(*), target, optional :: values(..)
      type(sbx_array), intent(out) :: array
    end subroutine
    integer(c_int) function sbx_exchange_finish(plan) bind(C)
      import
      type(c_ptr), value :: plan
    end function
    integer(c_int) function sbx_limit_error(run, error_energy) bind(C)
      import
      type(c_ptr), value :: run
      real(c_double), value :: error_energy
    end function
    integer(c_int) function sbx_audit(run, bearable, passed) bind(C)
      import
      type(c_ptr), value :: run
      real(c_double), value :: bearable
      integer(c_int), intent(out) :: passed
    end function
    integer(c_int) function sbx_still_working(run) bind(C)
      import
      type(c_ptr), value :: run
    end function
    integer(c_int) function sbx_progress(run) bind(C)
      import
      type(c_ptr), value :: run
    end function

    integer(c_int) function sbx_fortran_protect_field(run, name, values, grid, box, norm, bound, &
        preserve_sum, weights, follow) bind(C)
      import
      type(c_ptr), value :: run, follow
      character(kind=c_char), intent(in) :: name(*)
      type(sbx_array), intent(in) :: values
      integer(c_int64_t), intent(in) :: grid(3)
      type(c_box), intent(in) :: box
      integer(c_int), value :: norm
      real(c_double), value :: bound
      logical(c_bool), value :: preserve_sum
      type(*), intent(in), optional :: weights(..)
    end function
    integer(c_int) function sbx_fortran_protect_wave_pair(run, name, u, u_previous, c2_dt2, grid, &
        box, spacing_m, dt_s, follow_u, follow_u_previous) bind(C)
      import
      type(c_ptr), value :: run, follow_u, follow_u_previous
      character(kind=c_char), intent(in) :: name(*)
      type(sbx_array), intent(in) :: u, u_previous, c2_dt2
      integer(c_int64_t), intent(in) :: grid(3)
      type(c_box), intent(in) :: box
      real(c_double), intent(in) :: spacing_m(3)
      real(c_double), value :: dt_s
    end function
    integer(c_int) function sbx_fortran_protect_memory(run, name, data) bind(C)
      import
      type(c_ptr), value :: run
      character(kind=c_char), intent(in) :: name(*)
      type(*), target :: data(..)
    end function
    integer(c_int) function sbx_protect_memory(run, name, data, size) bind(C)
      import
      type(c_ptr), value :: run, data
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), value :: size
    end function
    integer(c_int) function sbx_fortran_keep(run, name, values, grid, box) bind(C)
      import
      type(c_ptr), value :: run
      character(kind=c_char), intent(in) :: name(*)
      type(*), intent(in) :: values(..)
      integer(c_int64_t), intent(in) :: grid(3)
      type(c_box), intent(in) :: box
    end function
    integer(c_int) function sbx_fortran_recall(run, name, values, grid, box) bind(C)
      import
      type(c_ptr), value :: run
      character(kind=c_char), intent(in) :: name(*)
      type(*), intent(inout) :: values(..)
      integer(c_int64_t), intent(in) :: grid(3)
      type(c_box), intent(in) :: box
    end function
    integer(c_int) function sbx_restore(run, steps_done) bind(C)
      import
      type(c_ptr), value :: run
      integer(c_int64_t), intent(out) :: steps_done
    end function

    integer(c_int) function sbx_solve(run, solver) bind(C)
      import
      type(c_ptr), value :: run
      type(c_solver), intent(in) :: solver
    end function
    integer(c_int) function sbx_begin(run, solver, steps_done) bind(C)
      import
      type(c_ptr), value :: run
      type(c_solver), intent(in) :: solver
      integer(c_int64_t), intent(out) :: steps_done
    end function
    integer(c_int) function sbx_step(run, taken) bind(C)
      import
      type(c_ptr), value :: run
      integer(c_int), intent(out) :: taken
    end function
    integer(c_int64_t) function sbx_steps_done(run) bind(C)
      import
      type(c_ptr), value :: run
    end function
    integer(c_int) function sbx_record(run, traces, context) bind(C)
      import
      type(c_ptr), value :: run, context
      type(c_traces), intent(in) :: traces
    end function
    integer(c_int) function sbx_get_traces(run, first_receiver, receivers, to_rank, table) bind(C)
      import
      type(c_ptr), value :: run
      integer(c_int64_t), value :: first_receiver, receivers
      integer(c_int), value :: to_rank
      type(c_trace_table), intent(inout) :: table
    end function
    integer(c_int) function sbx_calibrate(run, experiment, result) bind(C)
      import
      type(c_ptr), value :: run
      type(c_experiment), intent(in) :: experiment
      type(sbx_calibration), intent(out) :: result
    end function
    real(c_double) function sbx_sensitivity(plan) bind(C)
      import
      type(c_ptr), value :: plan
    end function

    integer(c_int) function sbx_wants_energy(run) bind(C)
      import
      type(c_ptr), value :: run
    end function
    integer(c_int) function sbx_end_step(run, energy, net_input) bind(C)
      import
      type(c_ptr), value :: run
      real(c_double), intent(in), optional :: energy, net_input
    end function
    integer(c_int) function sbx_finish(run) bind(C)
      import
      type(c_ptr), value :: run
    end function
    type(sbx_statistics) function sbx_get_statistics(run) bind(C)
      import
      type(c_ptr), value :: run
    end function
    type(c_ptr) function sbx_why_exact(run) bind(C)
      import
      type(c_ptr), value :: run
    end function
    type(c_ptr) function sbx_verdict_advice(run) bind(C)
      import
      type(c_ptr), value :: run
    end function
  end interface
end module
