module turning
  use, intrinsic :: iso_c_binding
  use mpi_f08
  use sbx
  implicit none
  real(c_double), pointer, contiguous :: u(:), v(:)
contains
  subroutine step(amplitudes)
    real(c_double), intent(in) :: amplitudes(:)
    real(c_double) :: old
    integer :: i
    if (size(amplitudes) > 0) error stop
    do i = 1, size(u)
      old = v(i)
      v(i) = u(i)
      u(i) = -old
    end do
  end subroutine

  real(c_double) function energy()
    energy = sum(u**2 + v**2)
  end function

  subroutine run_fortran(by_tasks, rank, ranks, side, ghosts, steps, first, second) bind(C)
    integer(c_int), value :: by_tasks, rank, ranks, side, ghosts, steps
    type(c_ptr), value :: first, second
    type(sbx_run) :: run
    type(sbx_box) :: box
    call c_f_pointer(first, u, [side * side * (side + 2 * ghosts)])
    call c_f_pointer(second, v, shape(u))
    box = sbx_box([1, 1, side * rank + 1], [side, side, side * (rank + 1)])
    call run%create(MPI_COMM_WORLD, sbx_options(steps=steps, compress=SBX_COMPRESS_ALWAYS, &
      progress=.false.))
    call run%protect_field("u", u, [side, side, side * ranks], box, halo=[ghosts, 0, 0])
    call run%protect_field("v", v, [side, side, side * ranks], box, halo=[ghosts, 0, 0])
    call run%output_steps()
    if (by_tasks == 0) then
      call run%solve(advance=step, energy=energy)
    else
      call run%plan_tasks(source_count=0)
      do while (run%next())
        if (run%task() == SBX_STEP) call step([real(c_double) ::])
        if (run%task() == SBX_ENERGY) call run%give_energy(energy())
      end do
    end if
    call run%destroy()
  end subroutine
end module
