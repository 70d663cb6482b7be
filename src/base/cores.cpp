#include "base/cores.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <string>
#include <vector>

#include "base/environment.hpp"

namespace sbx::base {
namespace {

/// Null unless the client has loaded OpenMP.
template <class Function>
Function* of_openmp(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_DEFAULT, name));
}

}  // namespace

cpu_set_t own_cores() {
  cpu_set_t cores{};
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) std::memset(&cores, 0xff, sizeof cores);
  auto* const places = of_openmp<int()>("omp_get_num_places");
  auto* const size = of_openmp<int(int)>("omp_get_place_num_procs");
  auto* const list = of_openmp<void(int, int*)>("omp_get_place_proc_ids");
  if (threads_of_client() == 1 || places == nullptr || size == nullptr || list == nullptr)
    return cores;
  for (int place = 0; place < places(); ++place) {
    std::vector<int> numbers(size(place));
    list(place, numbers.data());
    for (const int core : numbers) CPU_SET(core, &cores);
  }
  return cores;
}

int threads_of_client() {
  const std::string text = environment_text("OMP_NUM_THREADS");
  int count = 1;
  std::from_chars(text.data(), text.data() + text.size(), count);
  return std::max(count, 1);
}

}  // namespace sbx::base
