! The Fortran interface of sbx, for programs that use mpi or mpi_f08. sbx.h, spectral.h and
! series.h document each call.
!
! Axes, shapes and boxes are in Fortran order. Boxes, receivers, axes and fields count from 1.
! Arrays are never copied, so they must be contiguous. Give protected arrays the `target` attribute,
! and those of `start` the `asynchronous` one. A call that fails ends the job with its cause, unless
! it is given `status`.
module sbx
  use sbx_runs
  use sbx_spectral
  use sbx_stored
  implicit none
end module
