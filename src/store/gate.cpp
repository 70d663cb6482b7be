#include "store/gate.hpp"

#include <algorithm>
#include <system_error>

namespace sbx::checkpoint {
namespace {

/// Each try takes away the drafts of a predecessor that is still writing, which then stops.
constexpr int kMostTries = 100;

/// The root may be a folder of the user's, with drafts of their own.
bool is_ours(const std::string& name) { return parse_set_prefix(name) || is_draft_name(name); }

}  // namespace

Gate::Gate(FileSystem& files, const Path& root, const Incarnation& self)
    : files_(&files), self_(self), parent_(root / "drafts"), own_(parent_ / folder_name(self)) {}

bool Gate::open() const {
  for (const auto& name : files_->list(parent_)) {
    if (const auto other = parse_folder_name(name)) {
      if (*other < self_) close(parent_ / name);
    } else if (is_ours(name)) {
      files_->remove(parent_ / name);
    }
  }
  try {
    files_->make_folder(own_);
  } catch (const std::system_error& error) {
    // A full store takes no copies either way, and its pieces may be needed.
    if (!is_full(error.code())) throw;
    return false;
  }
  return true;
}

bool Gate::is_open() const {
  return std::ranges::count(files_->list(parent_), folder_name(self_)) > 0;
}

void Gate::close(const Path& gate) const {
  for (int tries = 1;; ++tries) {
    for (const auto& name : files_->list(gate)) discard(gate / name);
    try {
      return files_->remove(gate);
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::directory_not_empty || tries == kMostTries) throw;
    }
  }
}

void Gate::delete_through(const Path& file) const {
  const Path inside = own_ / file.filename();
  files_->rename(file, inside);
  discard(inside);
}

/// NFS keeps a deleted file in its folder, as .nfsXXXX, while a paused writer has it open. That
/// would keep the gate from being removed, so the file leaves the gate first.
void Gate::discard(const Path& file) const {
  const Path outside = parent_ / file.filename();
  try {
    files_->rename(file, outside);
  } catch (const std::system_error& error) {
    if (is_gone(error.code())) return;
    throw;
  }
  files_->remove(outside);
}

}  // namespace sbx::checkpoint
