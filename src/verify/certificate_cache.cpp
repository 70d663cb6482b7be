#include "verify/certificate_cache.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <deque>
#include <fstream>
#include <random>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/background.hpp"
#include "base/checksum.hpp"
#include "base/environment.hpp"
#include "base/folder.hpp"
#include "base/stopwatch.hpp"
#include "comm/wait.hpp"

namespace sbx::run {
namespace {

namespace fs = std::filesystem;
using Buffer = std::vector<std::byte>;
using Entry = std::pair<std::uint64_t, Buffer>;

constexpr double kPatience_s = 3;
/// A certificate is a few percent of its rank's state at most, and saves come first.
constexpr std::uintmax_t kRoomOverSize = 1024;

constexpr std::string_view kRankFolder = "rank";

std::string name_of(std::uint64_t key) { return fmt::format("{:016x}", key); }

std::size_t most_kept(Scope scope) { return scope == Scope::rank ? 4 : 32; }

/// The latest is first.
std::deque<Entry>& in_memory(Scope scope) {
  thread_local std::array<std::deque<Entry>, 3> entries;
  return entries.at(static_cast<std::size_t>(scope));
}

/// Nothing is believed of a file or folder that is another user's, or that anyone may write to.
bool is_own(const fs::path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 && status.st_uid == geteuid() &&
         (status.st_mode & S_IWOTH) == 0;
}

std::optional<Buffer> read_file(const fs::path& file, std::uint64_t key) {
  std::error_code error;
  std::uint64_t checksum = 0;
  const auto size = fs::file_size(file, error);
  if (error || size < sizeof checksum || !is_own(file)) return {};
  Buffer bytes(size - sizeof checksum);
  std::ifstream in(file, std::ios::binary);
  in.read(reinterpret_cast<char*>(&checksum), sizeof checksum);
  in.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
  if (!in || checksum != base::checksum(bytes, key)) return {};
  fs::last_write_time(file, fs::file_time_type::clock::now(), error);
  return bytes;
}

/// Drafts that a crash has left go the same way.
void keep_latest(const fs::path& folder, std::size_t count) {
  std::error_code another_was_first;
  std::vector<std::pair<fs::file_time_type, fs::path>> files;
  for (const auto& entry : fs::directory_iterator(folder))
    files.emplace_back(entry.last_write_time(another_was_first), entry.path());
  std::ranges::sort(files, std::greater());
  // Many machines may be writing drafts of one certificate into a shared folder.
  const auto recent = fs::file_time_type::clock::now() - std::chrono::minutes(1);
  std::erase_if(files,
                [&](const auto& one) { return one.second.has_extension() && one.first > recent; });
  for (std::size_t i = count; i < files.size(); ++i) fs::remove(files[i].second, another_was_first);
}

// It needs no sync, since the checksum shows a file that a power cut has torn.
void write_file(const fs::path& file, std::uint64_t key, const Buffer& bytes, std::size_t most) {
  const fs::path folder = file.parent_path();
  if (!fs::exists(folder.parent_path().parent_path())) return;
  base::make_folders(folder);
  if (fs::space(folder).available < kRoomOverSize * bytes.size()) return;
  const fs::path draft = fs::path(file) += fmt::format(".{:08x}", std::random_device()());
  const std::uint64_t checksum = base::checksum(bytes, key);
  std::ofstream out(draft, std::ios::binary);
  fs::permissions(draft, fs::perms::group_write | fs::perms::others_write,
                  fs::perm_options::remove);
  out.write(reinterpret_cast<const char*>(&checksum), sizeof checksum);
  out.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  out.close();
  out ? fs::rename(draft, file) : void(fs::remove(draft));
  keep_latest(folder, most);
}

}  // namespace

CertificateCache::CertificateCache(const fs::path& out) {
  std::error_code no_working_folder;
  if (const fs::path store = base::environment_text("SBX_STORE"); !store.empty()) {
    folder_ = fs::absolute(store / "certificates", no_working_folder);
    is_in_store_ = true;
  } else if (!out.empty()) {
    folder_ = fs::absolute(out / "../.sbx-certificates", no_working_folder).lexically_normal();
  }
}

template <class Work>
auto CertificateCache::on_disk(Work work) {
  using Result = decltype(work());
  auto result = base::in_background(std::move(work));
  const auto is_done = [&] {
    return result.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  };
  const base::Stopwatch watch;
  comm::wait_until([&] { return is_done() || watch.seconds() > kPatience_s; });
  if (!is_done()) {
    folder_.clear();
    return Result();
  }
  try {
    return result.get();
  } catch (const std::exception&) {
    return Result();
  }
}

bool CertificateCache::has_folder() {
  if (folder_.empty() || std::exchange(is_vetted_, true)) return !folder_.empty();
  const bool serves = on_disk([parent = folder_.parent_path()] {
    return is_own(parent) && access(parent.c_str(), W_OK) == 0;
  });
  if (!serves) folder_.clear();
  return serves;
}

fs::path CertificateCache::file_of(Scope scope, int rank, std::uint64_t key) const {
  const char* const common = scope == Scope::run ? "all" : "job";
  return folder_ / (scope == Scope::rank ? fmt::format("{}{}", kRankFolder, rank) : common) /
         name_of(key);
}

std::vector<int> CertificateCache::ranks_with(std::uint64_t key) {
  if (!is_in_store()) return {};
  return on_disk([folder = folder_, key] {
    std::vector<int> ranks;
    for (const auto& entry : fs::directory_iterator(folder)) {
      const std::string name = entry.path().filename();
      if (name.starts_with(kRankFolder) && fs::exists(entry.path() / name_of(key)))
        ranks.push_back(std::stoi(name.substr(kRankFolder.size())));
    }
    return ranks;
  });
}

std::optional<Buffer> CertificateCache::read(Scope scope, int rank, std::uint64_t key) {
  if (has_folder())
    return on_disk([file = file_of(scope, rank, key), key] { return read_file(file, key); });
  const auto& entries = in_memory(scope);
  const auto found = std::ranges::find(entries, key, &Entry::first);
  return found != entries.end() ? std::optional(found->second) : std::nullopt;
}

void CertificateCache::write(Scope scope, int rank, std::uint64_t key, Buffer bytes) {
  if (has_folder()) {
    return on_disk([file = file_of(scope, rank, key), key, scope, kept = std::move(bytes)] {
      write_file(file, key, kept, most_kept(scope));
    });
  }
  auto& entries = in_memory(scope);
  std::erase_if(entries, [=](const Entry& entry) { return entry.first == key; });
  entries.emplace_front(key, std::move(bytes));
  if (entries.size() > most_kept(scope)) entries.pop_back();
}

}  // namespace sbx::run
