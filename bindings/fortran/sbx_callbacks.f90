! The client's procedures, and the C functions through which sbx calls them.
module sbx_callbacks
  use, intrinsic :: iso_c_binding
  implicit none

  abstract interface
    subroutine step_callback(steps_done)
      integer, intent(in) :: steps_done
    end subroutine
    subroutine advance_callback(amplitudes)
      double precision, intent(in) :: amplitudes(:)
    end subroutine
    subroutine sources_callback(steps_done, amplitudes)
      integer, intent(in) :: steps_done
      double precision, intent(out) :: amplitudes(:)
    end subroutine
    double precision function energy_callback()
    end function
    subroutine sample_callback(samples)
      double precision, intent(out) :: samples(:)
    end subroutine
    subroutine report_callback(energy, net_input)
      double precision, intent(out) :: energy, net_input
    end subroutine
    function place_callback()
      import
      type(c_ptr) :: place_callback
    end function
  end interface

  ! The context of the C functions. A run keeps a list of them until it is destroyed.
  type :: callbacks
    procedure(step_callback), pointer, nopass :: step => null()
    procedure(step_callback), pointer, nopass :: after_step => null(), before_steps => null()
    procedure(advance_callback), pointer, nopass :: advance => null()
    procedure(sources_callback), pointer, nopass :: sources => null()
    integer :: source_count = 0
    procedure(energy_callback), pointer, nopass :: energy => null(), bearable => null()
    procedure(sample_callback), pointer, nopass :: sample => null()
    procedure(report_callback), pointer, nopass :: report => null()
    procedure(place_callback), pointer, nopass :: place => null()
    integer(c_int64_t), allocatable :: receivers(:)
    type(callbacks), pointer :: next => null()
  end type

contains

  ! They join a run's list, `kept`.
  function new_callbacks(kept) result(client)
    type(callbacks), pointer, intent(in) :: kept
    type(callbacks), pointer :: client
    allocate(client)
    if (.not. associated(kept)) return
    client%next => kept%next
    kept%next => client
  end function

  type(c_ptr) function followed(kept, follow)
    type(callbacks), pointer, intent(in) :: kept
    procedure(place_callback), optional :: follow
    type(callbacks), pointer :: client
    followed = c_null_ptr
    if (.not. present(follow)) return
    client => new_callbacks(kept)
    client%place => follow
    followed = c_loc(client)
  end function

  function client_of(context) result(client)
    type(c_ptr), intent(in) :: context
    type(callbacks), pointer :: client
    call c_f_pointer(context, client)
  end function

  integer(c_int) function call_step(context, steps_done) bind(C, name="sbx_fortran_call_step")
    type(c_ptr), value :: context
    integer(c_int64_t), value :: steps_done
    type(callbacks), pointer :: client
    client => client_of(context)
    call client%step(int(steps_done))
    call_step = 0
  end function

  integer(c_int) function call_advance(context, amplitudes) bind(C, name="sbx_fortran_call_advance")
    type(c_ptr), value :: context
    real(c_double), intent(in) :: amplitudes(*)
    type(callbacks), pointer :: client
    client => client_of(context)
    call client%advance(amplitudes(:client%source_count))
    call_advance = 0
  end function

  integer(c_int) function call_sources(context, steps_done, amplitudes) &
      bind(C, name="sbx_fortran_call_sources")
    type(c_ptr), value :: context
    integer(c_int64_t), value :: steps_done
    real(c_double), intent(out) :: amplitudes(*)
    type(callbacks), pointer :: client
    client => client_of(context)
    call client%sources(int(steps_done), amplitudes(:client%source_count))
    call_sources = 0
  end function

  integer(c_int) function call_after_step(context, steps_done) &
      bind(C, name="sbx_fortran_call_after_step")
    type(c_ptr), value :: context
    integer(c_int64_t), value :: steps_done
    type(callbacks), pointer :: client
    client => client_of(context)
    call client%after_step(int(steps_done))
    call_after_step = 0
  end function

  integer(c_int) function call_before_steps(context, steps_done) &
      bind(C, name="sbx_fortran_call_before_steps")
    type(c_ptr), value :: context
    integer(c_int64_t), value :: steps_done
    type(callbacks), pointer :: client
    client => client_of(context)
    call client%before_steps(int(steps_done))
    call_before_steps = 0
  end function

  integer(c_int) function call_energy(context, share) bind(C, name="sbx_fortran_call_energy")
    type(c_ptr), value :: context
    real(c_double), intent(out) :: share
    type(callbacks), pointer :: client
    client => client_of(context)
    share = client%energy()
    call_energy = 0
  end function

  integer(c_int) function call_bearable(context, most) bind(C, name="sbx_fortran_call_bearable")
    type(c_ptr), value :: context
    real(c_double), intent(out) :: most
    type(callbacks), pointer :: client
    client => client_of(context)
    most = client%bearable()
    call_bearable = 0
  end function

  integer(c_int) function call_report(context, energy, net_input) &
      bind(C, name="sbx_fortran_call_report")
    type(c_ptr), value :: context
    real(c_double), intent(out) :: energy, net_input
    type(callbacks), pointer :: client
    client => client_of(context)
    call client%report(energy, net_input)
    call_report = 0
  end function

  integer(c_int) function call_sample(context, samples) bind(C, name="sbx_fortran_call_sample")
    type(c_ptr), value :: context
    real(c_double), intent(out) :: samples(*)
    type(callbacks), pointer :: client
    client => client_of(context)
    call client%sample(samples(:size(client%receivers)))
    call_sample = 0
  end function

  ! Flushes the unit, if any, that has this file descriptor.
  subroutine call_flush(descriptor) bind(C, name="sbx_fortran_call_flush")
    use, intrinsic :: iso_fortran_env, only: output_unit
    integer(c_int), value :: descriptor
    character(32) :: path
    integer :: unit, failure
    write (path, "(a, i0)") "/proc/self/fd/", descriptor
    inquire (file=path, number=unit, iostat=failure)
    if (failure == 0 .and. unit /= -1) flush (unit, iostat=failure)
    if (descriptor == 1) flush (output_unit, iostat=failure)  ! Its file may be the errors' too.
  end subroutine

  type(c_ptr) function call_place(context) bind(C, name="sbx_fortran_call_place")
    type(c_ptr), value :: context
    type(callbacks), pointer :: client
    client => client_of(context)
    call_place = client%place()
  end function
end module
