real(c_double) function loop_fortran(work, rank, ranks, side, count, from, to) bind(C)
  use, intrinsic :: iso_c_binding
  use mpi_f08
  use sbx
  implicit none
  integer(c_int), value :: work, rank, ranks, side, count
  real(c_float) :: from(side * side * side * ranks), to(side * side * side * ranks)
  real(c_double), parameter :: spacing(3) = 1
  type(sbx_run) :: run
  type(sbx_box) :: rows
  type(sbx_plan) :: plan
  type(sbx_fft) :: fft
  type(sbx_operator) :: op
  real(c_double) :: begin
  integer :: grid(3), i

  grid = [side, side * ranks, side * ranks]
  rows = sbx_box([1, 1, side * rank + 1], [side, side * ranks, side * (rank + 1)])
  call run%create(MPI_COMM_WORLD, sbx_options(steps=count, compress=SBX_COMPRESS_OFF))
  if (work == 0) then
    plan = run%plan_transpose(SBX_FLOAT32, rows, &
      sbx_box([1, side * rank + 1, 1], [side, side * (rank + 1), side * ranks]))
  else if (work == 1) then
    fft = sbx_plan_fft(run, SBX_FLOAT32, grid, spacing, rows)
    op = fft%plan_symbol(SBX_LAPLACIAN)
  else
    op = sbx_plan_derivatives(run, SBX_FLOAT32, grid, spacing, rows, &
      [(sbx_term(i, SBX_SECOND), i = 3, 1, -1)], SBX_METHOD_TRANSPOSES)
  end if
  begin = 0
  do i = 0, count
    if (i == 1) begin = MPI_Wtime()
    if (work == 0) then
      call plan%exchange(from, to)
    else
      call op%apply(from, to)
    end if
  end do
  loop_fortran = MPI_Wtime() - begin
  call run%destroy()
end function
