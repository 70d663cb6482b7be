#include "pulse/visible_waits.hpp"

#include <dlfcn.h>
#include <unistd.h>

#include <thread>
#include <utility>

#include "base/environment.hpp"
#include "base/private_path.hpp"
#include "base/process.hpp"

namespace sbx::pulse {

void show_waits_on_request(std::string file, std::chrono::duration<double> period) {
  if (base::environment_text("OMPI_MCA_mpi_yield_when_idle") == "1") return;
  // It only sets a flag, and returns the old value.
  const auto set_yield =
      reinterpret_cast<bool (*)(bool)>(dlsym(RTLD_DEFAULT, "opal_progress_set_yield_when_idle"));
  const auto initialized = reinterpret_cast<int (*)(int*)>(dlsym(RTLD_DEFAULT, "PMPI_Initialized"));
  if (set_yield == nullptr || initialized == nullptr) return;
  base::start_detached([=, file = std::move(file)] {
    const auto is_asked = [&] { return access(base::PrivatePath(file).c_str(), F_OK) == 0; };
    while (true) {
      std::this_thread::sleep_for(period);
      // MPI_Init sets the flag itself.
      if (int has_begun = 0; !is_asked() || initialized(&has_begun) != 0 || has_begun == 0)
        continue;
      const bool before = set_yield(true);
      while (is_asked()) std::this_thread::sleep_for(period);
      set_yield(before);
    }
  });
}

}  // namespace sbx::pulse
