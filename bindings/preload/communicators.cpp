#include "preload/communicators.hpp"

#include <dlfcn.h>

#include <atomic>
#include <string_view>

namespace sbx::preload {
namespace {

int key = MPI_KEYVAL_INVALID;
std::atomic<std::uint64_t> serials;

bool in_fftw(const void* address) {
  Dl_info library{};
  if (dladdr(address, &library) == 0 || library.dli_fname == nullptr) return false;
  const std::string_view path = library.dli_fname;
  return path.find("libfftw3_mpi.so") != std::string_view::npos ||
         path.find("libfftw3f_mpi.so") != std::string_view::npos;
}

int on_free(MPI_Comm /*comm*/, int /*key*/, void* known, void* /*state*/) {
  delete static_cast<Known*>(known);
  return MPI_SUCCESS;
}

}  // namespace

bool within_this_job(MPI_Comm comm) {
  MPI_Group own = MPI_GROUP_NULL;
  MPI_Group world = MPI_GROUP_NULL;
  MPI_Group strangers = MPI_GROUP_NULL;
  MPI_Comm_group(comm, &own);
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_difference(own, world, &strangers);
  int count = 0;
  MPI_Group_size(strangers, &count);
  for (auto* group : {&own, &world, &strangers}) MPI_Group_free(group);
  return count == 0;
}

Known::Known() : serial_(++serials) {}

void Known::begin() { MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_free, &key, nullptr); }

Known* Known::of(MPI_Comm comm) {
  if (key == MPI_KEYVAL_INVALID || comm == MPI_COMM_NULL) return nullptr;
  Known* known = nullptr;
  int found = 0;
  MPI_Comm_get_attr(comm, key, &known, &found);
  if (found != 0) return known;

  // Two threads may meet a communicator at once.
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  MPI_Comm_get_attr(comm, key, &known, &found);
  if (found != 0) return known;
  int inter = 0;
  MPI_Comm_test_inter(comm, &inter);
  known = inter == 0 ? new Known : nullptr;
  MPI_Comm_set_attr(comm, key, known);
  return known;
}

bool Known::belongs_to_fftw(const void* caller) {
  std::call_once(first_call_, [&] { fftw_ = in_fftw(caller); });
  return fftw_;
}

bool& Known::is_closed(MPI_Comm comm, int peer) {
  const auto [found, is_new] = closed_.try_emplace(peer);
  if (is_new) found->second = !within_this_job(comm);
  return found->second;
}

}  // namespace sbx::preload
