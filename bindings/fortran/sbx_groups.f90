! Runs that are stepped in one loop.
module sbx_groups
  use sbx_runs
  use sbx_values
  implicit none
  private

  type, public :: sbx_turns
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: create, add, next, destroy
  end type

contains

  ! It destroys what the variable held before.
  subroutine create(turns, first, second, status)
    class(sbx_turns), intent(inout) :: turns
    class(sbx_run), intent(in) :: first
    class(sbx_run), intent(in), optional :: second
    integer, intent(out), optional :: status
    type(c_ptr) :: other
    call turns%destroy()
    other = c_null_ptr
    if (present(second)) other = second%handle
    call report(c_turns_create(first%handle, other, turns%handle), status)
  end subroutine

  subroutine add(turns, run, status)
    class(sbx_turns), intent(in) :: turns
    class(sbx_run), intent(in) :: run
    integer, intent(out), optional :: status
    call report(c_turns_add(turns%handle, run%handle), status)
  end subroutine

  logical function next(turns, status)
    class(sbx_turns), intent(in) :: turns
    integer, intent(out), optional :: status
    integer(c_int) :: goes_on
    call report(c_turns_next(turns%handle, goes_on), status)
    next = goes_on /= 0
  end function

  subroutine destroy(turns)
    class(sbx_turns), intent(inout) :: turns
    call c_turns_destroy(turns%handle)
    turns%handle = c_null_ptr
  end subroutine
end module
