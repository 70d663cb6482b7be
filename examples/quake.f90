! Acoustic waves with a sponge: a spectral Laplacian by FFTW-MPI in place, a fourth-order term along
! z on ghost cells, and OpenMP. It runs under `solve`, and writes the stream out/norms.txt and the
! last field, p.bin. It is linked with the preload library. Start it as `quake [STEPS]`.
program quake
  use, intrinsic :: iso_c_binding
  use mpi
  use sbx
  implicit none
  include "fftw3-mpi.f03"
  save  ! Callbacks that use variables on the stack would need that to be executable.
  integer, parameter :: n = 48
  integer :: nt = 1500
  real(8), parameter :: pi = acos(-1d0)
  real(8), allocatable, target, dimension(:, :, :) :: p, pold, c2, g, lap
  real(8), pointer :: w(:, :, :)
  complex(8), pointer :: wk(:, :, :)
  type(c_ptr) :: fwd, bwd, mem
  integer(c_intptr_t) :: m = n, room, nz, z0
  integer :: me, np, ierr, level, k0, k1, i, j, k, fh
  character(32) :: line
  type(sbx_run) :: run
  type(sbx_stream) :: norms

  call MPI_Init_thread(MPI_THREAD_FUNNELED, level, ierr)
  call MPI_Comm_rank(MPI_COMM_WORLD, me, ierr)
  call MPI_Comm_size(MPI_COMM_WORLD, np, ierr)
  if (command_argument_count() == 1) then
    call get_command_argument(1, line)
    read (line, *) nt
  end if
  call fftw_mpi_init()
  room = fftw_mpi_local_size_3d(m, m, m / 2 + 1, MPI_COMM_WORLD, nz, z0)
  k0 = int(z0 + 1)
  k1 = int(z0 + nz)
  mem = fftw_alloc_complex(room)
  call c_f_pointer(mem, w, [m + 2, m, nz])
  call c_f_pointer(mem, wk, [m / 2 + 1, m, nz])
  fwd = fftw_mpi_plan_dft_r2c_3d(m, m, m, w, wk, MPI_COMM_WORLD, FFTW_ESTIMATE)
  bwd = fftw_mpi_plan_dft_c2r_3d(m, m, m, wk, w, MPI_COMM_WORLD, FFTW_ESTIMATE)
  allocate(p(n, n, k0 - 2:k1 + 2), pold(n, n, k0:k1), source=0d0)
  allocate(c2, g, lap, source=pold)
  do concurrent (i = 1:n, j = 1:n, k = k0:k1)
    c2(i, j, k) = 0.04d0 + 0.015d0 * tanh((k - 26 + 3 * sin(2 * pi * i / n)) / 2)
    g(i, j, k) = 0.004d0 * (max(6 - min(k - 1, n - k), 0) / 6d0)**2
  end do
  call run%create(MPI_COMM_WORLD, sbx_options(steps=nt, checkpoint_folder="out", &
    checkpoint_every_steps=300, compress=SBX_COMPRESS_ALWAYS))
  call run%protect_field("p", p, [n, n, n], sbx_box([1, 1, k0], [n, n, k1]), halo=[0, 0, 2])
  call run%no_stale_ghosts()
  call run%protect_field("pold", pold, [n, n, n], sbx_box([1, 1, k0], [n, n, k1]))
  call run%input("c2", c2)
  call run%input("g", g)
  call run%output_steps(every=25)
  call norms%create(run, "norms.txt")
  call run%solve(sources=sources, source_count=1, advance=advance, energy=energy, &
    after_step=output)

  lap = p(:, :, k0:k1)
  call MPI_File_open(MPI_COMM_WORLD, "p.bin", MPI_MODE_CREATE + MPI_MODE_WRONLY, &
    MPI_INFO_NULL, fh, ierr)
  call MPI_File_write_at(fh, int(8 * n * n * z0, MPI_OFFSET_KIND), lap, size(lap), MPI_REAL8, &
    MPI_STATUS_IGNORE, ierr)
  call MPI_File_close(fh, ierr)
  call run%destroy()
  call MPI_Finalize(ierr)

contains

  subroutine sources(it, src)
    integer, intent(in) :: it
    real(8), intent(out) :: src(:)
    src = (1 - 2 * ((it - 90) / 22d0)**2) * exp(-((it - 90) / 22d0)**2)
  end subroutine

  subroutine advance(src)
    real(8), intent(in) :: src(:)
    real(8) :: pnew
    integer :: i, j, k
    call laplacian()
    if (k0 <= 15 .and. 15 <= k1) lap(20, 22, 15) = lap(20, 22, 15) + src(1)
    !$omp parallel do private(i, j, pnew)
    do k = k0, k1
      do j = 1, n
        do i = 1, n
          pnew = (2 * p(i, j, k) - (1 - g(i, j, k)) * pold(i, j, k) + &
            c2(i, j, k) * lap(i, j, k)) / (1 + g(i, j, k))
          pold(i, j, k) = p(i, j, k)
          p(i, j, k) = pnew
        end do
      end do
    end do
  end subroutine

  real(8) function energy()
    call laplacian()
    energy = sum((p(:, :, k0:k1) - pold)**2 / c2 - pold * lap)
  end function

  subroutine laplacian()
    integer :: i, j, k
    call MPI_Sendrecv(p(1, 1, k1 - 1), 2 * n * n, MPI_REAL8, modulo(me + 1, np), 0, &
      p(1, 1, k0 - 2), 2 * n * n, MPI_REAL8, modulo(me - 1, np), 0, MPI_COMM_WORLD, &
      MPI_STATUS_IGNORE, ierr)
    call MPI_Sendrecv(p(1, 1, k0), 2 * n * n, MPI_REAL8, modulo(me - 1, np), 1, &
      p(1, 1, k1 + 1), 2 * n * n, MPI_REAL8, modulo(me + 1, np), 1, MPI_COMM_WORLD, &
      MPI_STATUS_IGNORE, ierr)
    w(:n, :, :) = p(:, :, k0:k1)
    call fftw_mpi_execute_dft_r2c(fwd, w, wk)
    !$omp parallel do private(i, j)
    do k = k0, k1
      do j = 1, n
        do i = 1, n / 2 + 1
          wk(i, j, k - k0 + 1) = -wk(i, j, k - k0 + 1) * (2 * pi / n)**2 / n**3 * &
            ((i - 1)**2 + min(j - 1, n + 1 - j)**2 + min(k - 1, n + 1 - k)**2)
        end do
      end do
    end do
    call fftw_mpi_execute_dft_c2r(bwd, wk, w)
    !$omp parallel do
    do k = k0, k1
      lap(:, :, k) = w(:n, :, k - k0 + 1) + 0.3d0 / 12 * &
        (16 * (p(:, :, k - 1) + p(:, :, k + 1)) - p(:, :, k - 2) - p(:, :, k + 2) - 30 * p(:, :, k))
    end do
  end subroutine

  subroutine output(done)
    integer, intent(in) :: done
    real(8) :: s
    call MPI_Allreduce(sum(p(:, :, k0:k1)**2), s, 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, ierr)
    write (line, "(i8, es24.14)") done, sqrt(s)
    call norms%append(done, line // new_line("a"))
  end subroutine
end program
