#include "checkpoint/store/tenancy.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <vector>

#include "base/checksum.hpp"
#include "checkpoint/store/store.hpp"
#include "sbx/error.hpp"

namespace sbx::checkpoint {
namespace {

constexpr std::size_t kMostLettersShown = 40;
constexpr const char* kRegisterName = "tenants";
/// The place that is the machine's store itself, and the key of the claims on it.
constexpr const char* kItself = ".";

std::string line_of(const Path& folder) {
  std::string text = folder.string();
  std::ranges::replace(text, '\n', '\r');
  return text + '\n';
}

Path own_place(const Path& folder) {
  const std::string line = line_of(folder);
  return fmt::format("{}/{}-{:016x}", kRunsFolder,
                     folder.filename().string().substr(0, kMostLettersShown),
                     base::checksum(std::as_bytes(std::span(line))));
}

/// Lines of a key and a place, each followed by a zero byte, which no path has.
class Register {
 public:
  Register(FileSystem& files, Path base) : files_(&files), base_(std::move(base)) {}

  /// In the order that they were added.
  std::vector<Path> places(const std::string& key) const {
    if (std::ranges::count(files_->list(base_), kRegisterName) == 0) return {};
    const Buffer bytes = files_->read(base_ / kRegisterName, 0, kMostRecordBytes);
    const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    const std::string head = head_of(key);
    std::vector<Path> found;
    for (auto at = text.find(head); at != std::string::npos; at = text.find(head, at + 1)) {
      const std::string_view rest = text.substr(at + head.size());
      const std::string_view place = rest.substr(0, rest.find('\0'));
      // A crash may have cut the line short.
      if (rest.substr(place.size()).starts_with(kTail)) found.emplace_back(place);
    }
    return found;
  }

  void add(const std::string& key, const Path& place, Sync sync) const {
    files_->make_folder(base_);
    Store(*files_, base_)
        .add_line(kRegisterName, head_of(key) + place.string() + std::string(kTail), sync);
  }

  /// Asks for `place` under a key that only one can have, and returns the place that has it.
  Path contend(const std::string& key, const Path& place) const {
    try {
      if (places(key).empty()) add(key, place, Sync::no);
    } catch (const std::system_error&) {
      return place;  // A full disk takes no copies, and must still be read.
    }
    return places(key).at(0);
  }

 private:
  static constexpr std::string_view kTail{"\0;\n", 3};
  static std::string head_of(const std::string& key) { return '>' + key + '\0'; }

  FileSystem* files_;
  Path base_;
};

std::optional<Path> place_of(FileSystem& files, const Path& base, const Path& folder) {
  const Register entries(files, base);
  const Path own = own_place(folder);
  if (const auto moves = entries.places(own); !moves.empty()) return moves.back();
  if (std::ranges::count(files.list(base / kRunsFolder), own.filename().string()) > 0) return own;
  // In this order: a rank claims the store before it signs it, and 0.3 only signed.
  const std::string signed_by = Store(files, base).tenants();
  if (const auto claims = entries.places(kItself); !claims.empty()) {
    if (claims.front() == own) return kItself;
  } else if (('\n' + signed_by).find('\n' + line_of(folder)) != std::string::npos) {
    return kItself;
  }
  return std::nullopt;
}

bool is_taken(FileSystem& files, const Path& base) {
  return !Store(files, base).tenants().empty() || !Register(files, base).places(kItself).empty();
}

/// Every store that can be read, by its place. Damage to another run's is not this one's concern.
std::map<Path, Inventory> all_stores(FileSystem& files, const Path& base) {
  std::vector<Path> places{kItself};
  for (const auto& name : files.list(base / kRunsFolder))
    places.push_back(Path(kRunsFolder) / name);
  std::map<Path, Inventory> stores;
  for (const Path& place : places) {
    try {
      Inventory inventory = Store(files, place == kItself ? base : base / place).inventory();
      inventory.pieces = {};
      stores.emplace(place, std::move(inventory));
    } catch (const std::exception&) {
      continue;
    }
  }
  return stores;
}

/// A spare may have the run's roster and none of its checkpoints.
std::optional<Path> place_of_run(FileSystem& files, const Path& base, std::uint64_t run) {
  std::optional<Path> spare;
  for (const auto& [place, store] : all_stores(files, base)) {
    if (store.holds_run(run)) return place;
    if (store.manifests.empty() && store.start && store.start->incarnation.run() == run)
      spare = place;
  }
  return spare;
}

}  // namespace

std::optional<Path> Tenancy::find(FileSystem& files) {
  if (!folder_) return kItself;
  // As it is spelled first: 0.3 went by that, and it needs no look at the folder's own disk.
  if (!place_) place_ = place_of(files, base_, *folder_);
  if (place_ || folder_->empty()) return place_;
  std::error_code error;
  const Path real = std::filesystem::weakly_canonical(*folder_, error);
  if (error && error != std::errc::permission_denied) {
    throw std::system_error(error, "cannot look at " + folder_->string());
  }
  if (error || real == *folder_) return std::nullopt;
  folder_ = real;
  return place_ = place_of(files, base_, real);
}

Path Tenancy::look(FileSystem& files, std::optional<std::uint64_t> visited) {
  if (folder_ && visited) {
    if (const auto place = place_of_run(files, base_, *visited)) return whole(*place);
  }
  if (const auto place = find(files)) return whole(*place);
  // In this order, or another run that begins just now would pass for one that names no folder.
  const bool is_used = !files.list(base_ / kCheckpointsFolder).empty();
  return is_used && !is_taken(files, base_) ? base_ : whole(own_place(folder_.value()));
}

Path Tenancy::settle(FileSystem& files, const Incarnation& start) {
  if (!folder_) return base_;
  if (is_settled_) return whole(place_.value());
  find(files);
  const Path own = own_place(*folder_);
  const Register entries(files, base_);
  // Two machines on one disk, with a folder each, would pass for two copies.
  if (entries.contend(folder_name(start), own) != own) throw shared_by_machines(base_);
  if (!place_) {
    if (!is_taken(files, base_)) entries.add(kItself, own, Sync::with_name);
    const auto claims = entries.places(kItself);
    place_ = !claims.empty() && claims.front() == own ? kItself : own;
  }
  is_settled_ = true;
  return whole(*place_);
}

std::optional<std::vector<SetId>> Tenancy::seek(FileSystem& files, const std::string& fingerprint) {
  if (!folder_) return std::nullopt;
  const Inventory own = Store(files, look(files)).inventory();
  if (own.start || !own.manifests.empty()) return std::nullopt;
  std::vector<SetId> found;
  for (const auto& [place, store] : all_stores(files, base_)) {
    if (!store.start || store.start->fingerprint != fingerprint) continue;
    found.insert(found.end(), store.manifests.begin(), store.manifests.end());
  }
  return found;
}

void Tenancy::follow(FileSystem& files, std::uint64_t run) {
  if (!folder_) return;
  const Path own = look(files);
  if (Store(files, own).inventory().holds_run(run)) return;
  const auto place = place_of_run(files, base_, run);
  if (!place || whole(*place) == own) return;
  Register(files, base_).add(own_place(*folder_), *place, Sync::with_name);
  place_ = place;
}

void Tenancy::sign(FileSystem& files) {
  if (!folder_ || folder_->empty()) return;
  Store(files, whole(place_.value())).note_tenant(line_of(*folder_));
}

}  // namespace sbx::checkpoint
