! turns_client FOLDER LAST: two runs take turns up to that step. See test_turns.py.
program turns_client
  use iso_c_binding, only: c_double
  use mpi_f08
  use sbx
  implicit none
  real(c_double), target, save :: values(2) = 0, image = 0
  type(sbx_run) :: runs(2)
  type(sbx_turns) :: turns
  character(4000) :: folder, word
  integer :: i, first, last

  call MPI_Init()
  call get_command_argument(1, folder)
  call get_command_argument(2, word)
  read(word, *) last
  do i = 1, 2
    write(word, "(a, '/', i0)") trim(folder), i
    call runs(i)%create(MPI_COMM_WORLD, sbx_options(steps=10, checkpoint_folder=word, &
      checkpoint_fingerprint=word, checkpoint_every_steps=4, checkpoint_copies=1, progress=.false.))
    call runs(i)%protect_memory("value", values(i))
    if (i == 2) call runs(i)%protect_memory("image", image)
    call runs(i)%restore(first)
  end do
  call turns%create(runs(1), runs(2))
  do while (turns%next())
    if (runs(1)%steps_done() == last) exit
    do i = 1, 2
      values(i) = values(i) + 1
      call runs(i)%end_step()
    end do
    image = image + product(values)
  end do
  call turns%destroy()
  do i = 1, 2
    if (last == 10) call runs(i)%finish()
    call runs(i)%destroy()
  end do
  print *, first, nint(image)
  call MPI_Finalize()
end program
