! The strings of strings.c, along z, in a loop of tasks that writes each state as it comes.
! Usage: strings OUT COMPRESS EVERY_STEPS COPIES DAMPING ODD_DAMPING
module faulted_strings
  use sbx
  implicit none
  integer, parameter :: n = 32, steps = 800, frame_steps = 40
  real(8), allocatable, target, dimension(:, :, :) :: u, v, force, lines, bent
  real(8) :: damping(n, n)
  type(sbx_plan) :: there, back
contains
  subroutine find_force()
    call there%exchange(u, lines)
    bent = 0.25d0 * (cshift(lines, 1, 3) + cshift(lines, -1, 3)) - 0.51d0 * lines
    call back%exchange(bent, force)
  end subroutine

  subroutine sources(steps_done, amplitudes)
    integer, intent(in) :: steps_done
    real(8), intent(out) :: amplitudes(:)
    amplitudes(1) = merge(sin(0.3d0 * steps_done), 0d0, steps_done < 60)
  end subroutine

  subroutine advance(amplitudes)
    real(8), intent(in) :: amplitudes(:)
    call find_force()
    if (lbound(u, 3) == 1) force(1, n / 2, 1) = force(1, n / 2, 1) + amplitudes(1)
    v(:, :, :) = spread(1 - damping, 3, size(v, 3)) * v + force
    u(:, :, :) = u + v
  end subroutine

  real(8) function energy()
    call find_force()
    energy = sum(v**2 - (u - v) * force) / 2
  end function

  real(8) function number(place)
    integer, intent(in) :: place
    character(32) :: text
    call get_command_argument(place, text)
    read(text, *) number
  end function
end module

program strings
  use mpi_f08
  use faulted_strings
  implicit none
  type(sbx_run) :: run
  type(sbx_box) :: rows
  type(MPI_File) :: file
  character(4096) :: out
  integer :: rank, ranks, first, last, x, y, z, done
  integer(MPI_OFFSET_KIND) :: at
  real(8) :: amplitudes(1)

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  call get_command_argument(1, out)
  damping = number(5)
  damping(1, 1) = number(6)
  first = n * rank / ranks + 1
  last = n * (rank + 1) / ranks
  rows = sbx_box([1, 1, first], [n, n, last])
  allocate(u(n, n, first:last), v(n, n, first:last), force(n, n, first:last), source=0d0)
  allocate(lines(n, first:last, n))
  do concurrent (x = 1:n, y = 1:n, z = first:last)
    u(x, y, z) = cos(6 * acos(-1d0) * (z - 1) / n) * cos(0.01d0 * (x - 1 + n * (y - 1)))
  end do

  call run%create(MPI_COMM_WORLD, sbx_options(steps=steps, compress=nint(number(2)), &
    checkpoint_folder=out, checkpoint_every_s=0d0, checkpoint_every_steps=nint(number(3)), &
    checkpoint_copies=nint(number(4))))
  there = run%plan_transpose(SBX_FLOAT64, rows, sbx_box([1, first, 1], [n, last, n]))
  back = run%plan_reverse(there)
  call run%protect_field("u", u, [n, n, n], rows, SBX_NORM_ENERGY, weights=[0.5d0])
  call run%protect_field("v", v, [n, n, n], rows, SBX_NORM_ENERGY, weights=[0.5d0])

  call run%no_inputs()
  call run%plan_tasks(source_count=1, start=.true.)
  file = MPI_FILE_NULL
  do while (run%next(done))
    select case (run%task())
    case (SBX_START)
      if (file == MPI_FILE_NULL) call MPI_File_open(MPI_COMM_SELF, trim(out) // "/states.f64", &
        MPI_MODE_CREATE + MPI_MODE_WRONLY, MPI_INFO_NULL, file)
    case (SBX_SOURCES)
      call sources(done, amplitudes)
      call run%give_sources(amplitudes)
    case (SBX_STEP)
      call run%get_amplitudes(amplitudes)
      call advance(amplitudes)
    case (SBX_ENERGY)
      call run%give_energy(energy())
    case (SBX_OUTPUT)
      if (mod(done, frame_steps) /= 0) cycle
      at = 8 * n**2 * (2 * n * (done / frame_steps - 1) + first - 1)
      call MPI_File_write_at(file, at, u, size(u), MPI_REAL8, MPI_STATUS_IGNORE)
      call MPI_File_write_at(file, at + 8 * n**3, v, size(v), MPI_REAL8, MPI_STATUS_IGNORE)
      call run%keep("u", u, [n, n, n], rows)  ! It waits for the disks, so few saves are skipped.
      call run%keep("v", v, [n, n, n], rows)
    end select
  end do
  call run%destroy()
  call MPI_File_close(file)
  call MPI_Finalize()
end program
