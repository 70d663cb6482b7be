#include "preload/routes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

#include "base/process.hpp"
#include "sbx/error.hpp"

namespace sbx::preload {

Routes::Routes(Settings settings) : settings_(std::move(settings)) {
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_free, &key_, this);
}

Route& Routes::find(MPI_Comm comm) {
  Route* known = nullptr;
  int found = 0;
  MPI_Comm_get_attr(comm, key_, &known, &found);
  if (found != 0) return *known;

  Route made(comm, settings_);
  const std::scoped_lock lock(mutex_);
  Route& route = open_.try_emplace(comm, std::move(made)).first->second;
  MPI_Comm_set_attr(comm, key_, &route);
  return route;
}

int Routes::on_free(MPI_Comm comm, int /*key*/, void* route, void* routes) try {
  static_cast<Route*>(route)->close();
  auto& self = *static_cast<Routes*>(routes);
  const std::scoped_lock lock(self.mutex_);
  self.open_.erase(comm);
  ++self.closed_;
  return MPI_SUCCESS;
} catch (...) {
  abort_job();
}

void Routes::finish() {
  std::vector<std::pair<std::int64_t, MPI_Comm>> order;
  for (const auto& [comm, route] : open_) order.emplace_back(route.closing_order(), comm);
  std::ranges::sort(order);
  for (const auto& [place, comm] : order) MPI_Comm_delete_attr(comm, key_);
  print_summary(settings_);
}

void abort_job() {
  Exit exit = Exit::halted;
  try {
    throw;
  } catch (const std::exception& error) {
    if (const auto* own = dynamic_cast<const Error*>(&error)) exit = own->exit();
    fmt::print(stderr, "sbx preload: {}\n", error.what());
  }
  base::let_errors_out();
  MPI_Abort(MPI_COMM_WORLD, static_cast<int>(exit));
  std::abort();
}

}  // namespace sbx::preload
