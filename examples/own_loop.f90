! A wave solver that keeps its own loop, ghost cells, OpenMP and FFTW-MPI. The lines that end in
! "sbx" are the whole port. It is linked with the preload library, which gives FFTW's transposes to
! the run. Start it as `own_loop [N STEPS]` under mpirun, or with checkpoints under `sbx run`.
program own_loop
  use, intrinsic :: iso_c_binding
  use mpi_f08
  use sbx                                                                                     ! sbx
  implicit none
  include "fftw3-mpi.f03"
  real(8), parameter :: pi = acos(-1d0), anisotropy = 0.2d0
  real(8), allocatable, dimension(:, :, :) :: u, v, c2, force
  real(8), pointer, contiguous :: work(:, :, :)
  complex(8), pointer, contiguous :: spectrum(:, :, :)
  type(c_ptr) :: forward, backward
  integer :: n = 32, steps = 200, step, rank, ranks, threads, first, last, first_y, last_y, z
  real(8) :: amplitude(1)
  target :: u, v, c2                                                                          ! sbx
  type(sbx_run) :: run                                                                        ! sbx
  type(sbx_box) :: box                                                                        ! sbx

  call MPI_Init_thread(MPI_THREAD_FUNNELED, threads)
  call set_up()
  box = sbx_box([1, 1, first], [n, n, last])                                                  ! sbx
  call run%create(MPI_COMM_WORLD, sbx_options(steps=steps, checkpoint_every_steps=steps / 4, &! sbx
    compress=SBX_COMPRESS_ALWAYS))  ! These two are for a short trial on one host.            ! sbx
  call run%protect_field("u", u, [n, n, n], box, halo=[0, 0, 1])                              ! sbx
  call run%protect_field("v", v, [n, n, n], box)                                              ! sbx
  call run%input("c2", c2)                                                                    ! sbx
  call run%output_steps(every=20)                                                             ! sbx
  call run%plan_tasks(source_count=1)                                                         ! sbx

  ! was: do step = 0, steps - 1
  do while (run%next(step))                                                                   ! sbx
    select case (run%task())                                                                  ! sbx
    case (SBX_SOURCES)                                                                        ! sbx
      amplitude = (1 - 2 * ((step - 40) / 10d0)**2) * exp(-((step - 40) / 10d0)**2)
      call run%give_sources(amplitude)                                                        ! sbx
    case (SBX_STEP)                                                                           ! sbx
      call run%get_amplitudes(amplitude)                                                      ! sbx
      call find_force()
      if (first <= 9 .and. 9 <= last) force(9, 9, 9) = force(9, 9, 9) + amplitude(1)
      !$omp parallel do
      do z = first, last
        v(:, :, z) = v(:, :, z) + c2(:, :, z) * force(:, :, z)
        u(:, :, z) = u(:, :, z) + v(:, :, z)
      end do
    case (SBX_ENERGY)                                                                         ! sbx
      call find_force()                                                                       ! sbx
      call run%give_energy(sum(v**2 / c2 - (u(:, :, first:last) - v) * force))                ! sbx
    case (SBX_OUTPUT)                                                                         ! sbx
      ! was: if (mod(step + 1, 20) == 0) call write_output(step + 1)
      call write_output(step)                                                                 ! sbx
    end select                                                                                ! sbx
  end do
  call run%destroy()                                                                          ! sbx
  call MPI_Finalize()

contains

  ! Each rank has a slab along z, and needs a plane or more.
  subroutine set_up()
    integer(c_intptr_t) :: m, room, planes, before, planes_y, before_y
    character(16) :: text
    if (command_argument_count() == 2) then
      call get_command_argument(1, text)
      read (text, *) n
      call get_command_argument(2, text)
      read (text, *) steps
    end if
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call MPI_Comm_size(MPI_COMM_WORLD, ranks)
    call fftw_mpi_init()
    m = n
    room = fftw_mpi_local_size_3d_transposed(m, m, m / 2 + 1, MPI_COMM_WORLD%MPI_VAL, planes, &
      before, planes_y, before_y)
    if (planes == 0) error stop "too many ranks for this grid"
    first = int(before + 1)
    last = int(before + planes)
    first_y = int(before_y + 1)
    last_y = int(before_y + planes_y)
    call c_f_pointer(fftw_alloc_real(2 * room), work, [2 * (m / 2 + 1), m, planes])
    call c_f_pointer(fftw_alloc_complex(room), spectrum, [m / 2 + 1, m, planes_y])
    forward = fftw_mpi_plan_dft_r2c_3d(m, m, m, work, spectrum, MPI_COMM_WORLD%MPI_VAL, &
      FFTW_ESTIMATE + FFTW_MPI_TRANSPOSED_OUT)
    backward = fftw_mpi_plan_dft_c2r_3d(m, m, m, spectrum, work, MPI_COMM_WORLD%MPI_VAL, &
      FFTW_ESTIMATE + FFTW_MPI_TRANSPOSED_IN)
    allocate(u(n, n, first - 1:last + 1), v(n, n, first:last), source=0d0)
    allocate(c2, force, source=v)
    do z = first, last
      c2(:, :, z) = 0.06d0 + 0.02d0 * sin(2 * pi * z / n)
    end do
  end subroutine

  ! A spectral Laplacian, and a stencil along z. It fills the ghost cells before it reads them.
  subroutine find_force()
    integer :: x, y, z
    call MPI_Sendrecv(u(:, :, last), n * n, MPI_REAL8, modulo(rank + 1, ranks), 0, &
      u(:, :, first - 1), n * n, MPI_REAL8, modulo(rank - 1, ranks), 0, MPI_COMM_WORLD, &
      MPI_STATUS_IGNORE)
    call MPI_Sendrecv(u(:, :, first), n * n, MPI_REAL8, modulo(rank - 1, ranks), 1, &
      u(:, :, last + 1), n * n, MPI_REAL8, modulo(rank + 1, ranks), 1, MPI_COMM_WORLD, &
      MPI_STATUS_IGNORE)
    work(:n, :, :) = u(:, :, first:last)
    call fftw_mpi_execute_dft_r2c(forward, work, spectrum)
    !$omp parallel do
    do y = first_y, last_y
      do concurrent (z = 1:n, x = 1:n / 2 + 1)
        spectrum(x, z, y - first_y + 1) = spectrum(x, z, y - first_y + 1) * &
          (-(k2(x) + k2(y) + k2(z)) / real(n, 8)**3)
      end do
    end do
    call fftw_mpi_execute_dft_c2r(backward, spectrum, work)
    !$omp parallel do
    do z = first, last
      force(:, :, z) = work(:n, :, z - first + 1) + &
        anisotropy * (u(:, :, z - 1) - 2 * u(:, :, z) + u(:, :, z + 1))
    end do
  end subroutine

  pure real(8) function k2(i)
    integer, intent(in) :: i
    k2 = (2 * pi * min(i - 1, n - i + 1) / n)**2
  end function

  subroutine write_output(steps_done)
    integer, intent(in) :: steps_done
    real(8) :: squares
    call MPI_Reduce(sum(u(:, :, first:last)**2), squares, 1, MPI_REAL8, MPI_SUM, 0, MPI_COMM_WORLD)
    if (rank == 0) print "(a, i0, 2(a, es20.12))", "step ", steps_done, ": norm ", sqrt(squares), &
      ", probe ", u(9, 9, 1)
    flush (6)
  end subroutine
end program
