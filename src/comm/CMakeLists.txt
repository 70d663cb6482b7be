sbx_part(comm
  SOURCES communicator.cpp desertion.cpp gather.cpp late_sum.cpp lease.cpp machines.cpp request.cpp sealed.cpp shape.cpp sum.cpp wait.cpp
  LINK sbx_base sbx_pulse MPI::MPI_CXX)
