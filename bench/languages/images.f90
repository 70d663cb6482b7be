module imaging
  use, intrinsic :: iso_c_binding
  use mpi_f08
  use sbx
  implicit none
  real(c_float), pointer, contiguous :: u(:), lines(:), image(:)
  type(sbx_plan) :: out, back
contains
  subroutine advance(amplitudes)
    real(c_double), intent(in) :: amplitudes(:)
    if (size(amplitudes) > 0) error stop
    call out%exchange(u, lines)
    lines = lines - 0.01 * lines**3
    call back%exchange(lines, u)
  end subroutine

  real(c_double) function energy()
    energy = sum(real(u, c_double)**2)
  end function

  subroutine add_term(steps_done)
    integer, intent(in) :: steps_done
    integer :: i
    if (steps_done < 1) error stop
    do i = 1, size(u)
      image(i) = image(i) + u(i)
    end do
  end subroutine

  subroutine image_fortran(folder, protects, block_tolerance, rank, ranks, side, steps, arrays) &
      bind(C)
    character(kind=c_char), intent(in) :: folder(256)
    integer(c_int), value :: protects, rank, ranks, side, steps
    real(c_double), value :: block_tolerance
    real(c_float), intent(inout), target :: arrays(side**3 / ranks, 3)
    character(256) :: path
    type(sbx_run) :: run
    type(sbx_box) :: rows
    integer :: first, last
    u => arrays(:, 1)
    lines => arrays(:, 2)
    image => arrays(:, 3)
    path = transfer(folder, path)
    first = side / ranks * rank + 1
    last = side / ranks * (rank + 1)
    rows = sbx_box([1, 1, first], [side, side, last])
    call run%create(MPI_COMM_WORLD, sbx_options(steps=steps, checkpoint_copies=1, progress=.false., &
      checkpoint_folder=path(:index(path, c_null_char) - 1), block_tolerance=block_tolerance))
    out = run%plan_transpose(SBX_FLOAT32, rows, sbx_box([1, first, 1], [side, last, side]))
    back = run%plan_reverse(out)
    call run%protect_field("u", u, [side, side, side], rows)
    if (protects /= 0) call run%protect_image("image", image, [side, side, side], rows)
    call run%solve(advance=advance, energy=energy, after_step=add_term)
    call run%destroy()
  end subroutine
end module
