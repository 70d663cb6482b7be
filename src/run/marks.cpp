#include <fmt/format.h>

#include <algorithm>

#include "run/impl.hpp"

namespace sbx {
namespace {

void require_markable(const char* call, const char* kind, const std::string& name, bool is_found,
                      bool is_restored) {
  if (is_found && !is_restored) return;
  throw Error(Exit::bad_input,
              fmt::format("call {} after you have protected {} as '{}', and before the restore",
                          call, kind, name));
}

}  // namespace

void Run::Impl::set_note(const std::string& name) {
  const auto bytes = std::ranges::find(bytes_, name, &Bytes::name);
  require_markable("sbx_set_note", "memory", name, bytes != bytes_.end(), restored_);
  bytes_.erase(bytes);
}

void Run::Impl::set_per_rank(const std::string& name, PerRank per_rank) {
  const auto bytes = std::ranges::find(bytes_, name, &Bytes::name);
  require_markable("sbx_set_per_rank", "memory that is no note", name, bytes != bytes_.end(),
                   restored_);
  bytes->per_rank = per_rank;
}

void Run::Impl::set_in_space(const std::string& name) {
  require_markable("sbx_set_in_space", "a field", name, own_bounds_.contains(name), restored_);
  checkpointer_.layouts().declare(name);
}

}  // namespace sbx
