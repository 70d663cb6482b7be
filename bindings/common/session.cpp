#include "common/session.hpp"

namespace sbx::bindings {

Session::Session(MPI_Comm parent, const Options& given)
    : comm(parent), options(given), run(parent, given) {}

}  // namespace sbx::bindings
