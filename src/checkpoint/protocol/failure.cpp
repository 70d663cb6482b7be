#include "checkpoint/protocol/failure.hpp"

#include <cerrno>
#include <system_error>

#include "store/file_system.hpp"

namespace sbx::checkpoint {
namespace {

Fault kind_of(const std::error_code& error) {
  if (is_full(error)) return Fault::disk_full;
  switch (error.value()) {
    case EIO:
    case ESTALE:
    case ETIMEDOUT:
    case ENOTCONN:
      return Fault::disk_failing;
    case ENOTDIR:
      return Fault::not_a_folder;
    default:
      return Fault::other;
  }
}

}  // namespace

Failure Failure::of(const std::exception& error) {
  if (const auto* failure = dynamic_cast<const Failure*>(&error)) return *failure;
  if (const auto* own = dynamic_cast<const Error*>(&error))
    return {own->exit(), own->what(), Fault::other};
  const auto* system = dynamic_cast<const std::system_error*>(&error);
  return Failure(error.what(), system != nullptr ? kind_of(system->code()) : Fault::other);
}

}  // namespace sbx::checkpoint
