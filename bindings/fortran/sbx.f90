! The Fortran interface of sbx, for programs that use mpi or mpi_f08. sbx.h, spectral.h and
! series.h document each call.
!
! Axes, shapes and boxes are in Fortran order. Boxes, receivers, axes and fields count from 1.
! Arrays must be contiguous. Those whose address sbx keeps need the `target` attribute: protected
! ones, inputs, and those of `start` and `sbx_field`. Inputs, and protected arrays of a run with a
! store, must be `save` or `allocatable`. A call that fails ends the job with its cause, unless it
! is given `status`.
module sbx
  use sbx_c, only: sbx_check => c_fortran_check, sbx_statistics => c_statistics
  use sbx_constants
  use sbx_runs
  use sbx_spectral
  use sbx_stored
  use sbx_streams
  implicit none
  private :: callbacks_of
end module
