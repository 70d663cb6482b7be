#include "sbx/job.hpp"

namespace sbx {

void join_job(MPI_Comm /*all*/, Teams /*teams*/) {}

}  // namespace sbx
