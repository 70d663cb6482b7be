! A field at many steps, under a stated bound.
module sbx_stored
  use sbx_runs, only: sbx_run
  use sbx_values
  implicit none
  private

  type, public :: sbx_series
    type(c_ptr), private :: handle = c_null_ptr
    type(sbx_box), private :: box
  contains
    procedure :: create, append, erase, steps, destroy
    procedure :: read => read_frame
  end type

contains

  ! The default norm is L2, and the default bound is 0, which is lossless.
  subroutine create(series, run, name, type, grid, box, norm, bound, floor, copies, memory_bytes, &
                    status)
    class(sbx_series), intent(out) :: series
    type(sbx_run), intent(in) :: run
    character(*), intent(in) :: name
    integer, intent(in) :: type, grid(3)
    type(sbx_box), intent(in) :: box
    integer, intent(in), optional :: norm, copies
    real(c_double), intent(in), optional :: bound, floor
    integer(c_int64_t), intent(in), optional :: memory_bytes
    integer, intent(out), optional :: status
    character(:, kind=c_char), allocatable, target :: text
    type(c_series_options) :: options

    text = c_text(name)
    options = c_series_options(c_loc(text), type, reversed(grid), to_c(box), SBX_NORM_L2, &
                               or_0(bound), or_0(floor))
    if (present(norm)) options%norm = norm
    if (present(copies)) options%copies = copies
    if (present(memory_bytes)) options%memory_bytes = memory_bytes
    series%box = box
    call report(c_series_create(run%handle, options, series%handle), status)
  end subroutine

  subroutine append(series, step, values, status)
    class(sbx_series), intent(in) :: series
    integer, intent(in) :: step
    type(*), intent(in) :: values(..)
    integer, intent(out), optional :: status
    call report(c_fortran_series_append(series%handle, int(step, c_int64_t), values), status)
  end subroutine

  subroutine read_frame(series, step, values, box, status)
    class(sbx_series), intent(in) :: series
    integer, intent(in) :: step
    type(*), intent(inout) :: values(..)
    type(sbx_box), intent(in), optional :: box
    integer, intent(out), optional :: status
    type(c_box) :: wanted

    wanted = to_c(series%box)
    if (present(box)) wanted = to_c(box)
    call report(c_fortran_series_read(series%handle, int(step, c_int64_t), wanted, values), status)
  end subroutine

  subroutine erase(series, first, last, status)
    class(sbx_series), intent(in) :: series
    integer, intent(in), optional :: first, last
    integer, intent(out), optional :: status
    integer(c_int64_t) :: from, to

    from = 0
    to = huge(to)
    if (present(first)) from = first
    if (present(last)) to = last
    call report(c_series_erase(series%handle, from, to), status)
  end subroutine

  function steps(series)
    class(sbx_series), intent(in) :: series
    integer, allocatable :: steps(:)
    integer(c_int64_t), allocatable :: list(:)
    integer(c_int64_t) :: none(0), count

    call report(c_series_steps(series%handle, 0_c_int64_t, none, count))
    allocate (list(count))
    call report(c_series_steps(series%handle, size(list, kind=c_int64_t), list, count))
    steps = int(list)
  end function

  subroutine destroy(series)
    class(sbx_series), intent(inout) :: series
    call c_series_destroy(series%handle)
    series%handle = c_null_ptr
  end subroutine
end module
