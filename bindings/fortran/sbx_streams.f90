! A file that follows the run's checkpoints. Values are written as by an unformatted stream write.
module sbx_streams
  use sbx_runs, only: sbx_run
  use sbx_values
  implicit none
  private

  type, public :: sbx_stream
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: create, append_line, destroy
    ! There is one for each type, since gfortran loses the length of a text that is a `type(*)`.
    procedure, private :: append_text, append_parts_text
    generic :: append => append_text
    generic :: append_parts => append_parts_text
    include "generic_appends.inc"
  end type

contains

  subroutine create(stream, run, file, status)
    class(sbx_stream), intent(out) :: stream
    type(sbx_run), intent(in) :: run
    character(*), intent(in) :: file
    integer, intent(out), optional :: status
    call report(c_stream_create(run%handle, c_text(file), stream%handle), status)
  end subroutine

  function bytes_of(text) result(bytes)
    character(*), intent(in), optional :: text
    integer(c_int8_t), allocatable :: bytes(:)

    allocate (bytes(0))
    if (present(text)) bytes = transfer(text, 0_c_int8_t, len(text))
  end function

  subroutine append_text(stream, step, text, status)
    class(sbx_stream), intent(in) :: stream
    integer, intent(in) :: step
    character(*), intent(in), optional :: text
    integer, intent(out), optional :: status
    call stream%append(step, bytes_of(text), status)
  end subroutine

  subroutine append_parts_text(stream, step, text, status)
    class(sbx_stream), intent(in) :: stream
    integer, intent(in) :: step
    character(*), intent(in), optional :: text
    integer, intent(out), optional :: status
    call stream%append_parts(step, bytes_of(text), status)
  end subroutine

  ! Without its trailing blanks, and with a newline.
  subroutine append_line(stream, step, text, status)
    class(sbx_stream), intent(in) :: stream
    integer, intent(in) :: step
    character(*), intent(in) :: text
    integer, intent(out), optional :: status
    call stream%append(step, trim(text) // c_new_line, status)
  end subroutine

  include "typed_appends.inc"

  subroutine destroy(stream)
    class(sbx_stream), intent(inout) :: stream
    call c_stream_destroy(stream%handle)
    stream%handle = c_null_ptr
  end subroutine
end module
