#include "seating/notes.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <random>

#include "base/background.hpp"
#include "base/checksum.hpp"
#include "base/environment.hpp"
#include "base/folder.hpp"
#include "base/serial.hpp"
#include "comm/communicator.hpp"
#include "pulse/pulse.hpp"

namespace sbx::seating {
namespace {

using Serial = base::Serial<base::Integers::varints>;
using Path = std::filesystem::path;

/// "sbxseat" and the format's version. It seeds the checksum.
constexpr std::uint64_t kFormat = 0x0174616573786273;
constexpr std::chrono::seconds kPatience{2};

struct File {
  std::int64_t serial = 0;
  std::uint64_t checksum = 0;
  Serial::Buffer notes{};
  std::string job{};  ///< That of the notes. It is not stored.

  [[nodiscard]] std::uint64_t right_checksum() const {
    return base::checksum(notes, kFormat + serial);
  }
  static auto fields(auto& s) { return std::tie(s.serial, s.checksum, s.notes); }
};

std::atomic<std::int64_t> last_serial = 0;

Path notes_path() {
  const Path store = base::environment_text("SBX_STORE");
  return store.empty() ? store : store / "seats";
}

File read_file(const Path& path) try {
  std::ifstream stream(path, std::ios::binary);
  const std::vector<char> bytes(std::istreambuf_iterator<char>(stream), {});
  auto file = Serial::from_bytes<File>(std::as_bytes(std::span(bytes)), "seats");
  file.job = Serial::from_bytes<Notes>(file.notes, "seats").job;
  return file.checksum == file.right_checksum() ? file : File{};
} catch (const std::exception&) {
  return {};
}

void write_file(const Path& path, const File& file) try {
  const Serial::Buffer bytes = Serial::to_bytes(file);
  const Path draft = path.string() + "." + std::to_string(std::random_device()());
  base::make_folders(path.parent_path());
  std::ofstream(draft, std::ios::binary)
      .write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  std::filesystem::rename(draft, path);
} catch (const std::system_error&) {
  return;  // The next start only times the machines again.
}

}  // namespace

std::vector<Cost> Notes::costs() const {
  std::vector<Cost> all(machines.size());
  std::ranges::transform(machines, all.begin(), &KnownMachine::cost);
  return all;
}

Notes read_notes(const comm::Communicator& comm, bool is_keeper) {
  File own;
  if (const Path path = notes_path(); is_keeper && !path.empty()) {
    auto read = base::in_background([path] { return read_file(path); });
    if (read.wait_for(kPatience) == std::future_status::ready) own = read.get();
  }
  // The job's own notes come first, since a spare may bring a longer job's.
  constexpr int kRankBits = 21;
  constexpr std::int64_t kOfJob = std::int64_t{1} << 41;
  const std::int64_t claim = std::clamp<std::int64_t>(own.serial, 0, kOfJob - 1) +
                             (own.serial > 0 && own.job == pulse::job() ? kOfJob : 0);
  std::array most{own.serial, (claim << kRankBits) + comm.rank()};
  comm.start_all_reduce(std::span<std::int64_t>(most), MPI_MAX).wait();
  const auto [newest, best] = most;
  if (newest == 0) return {};
  last_serial = std::max(last_serial.load(), newest);
  comm.broadcast(own.notes, static_cast<int>(best % (1 << kRankBits)));
  return Serial::from_bytes<Notes>(own.notes, "seats");
}

void write_notes(const Notes& notes, bool is_awaited) {
  const Path path = notes_path();
  if (path.empty()) return;
  File file{.serial = ++last_serial, .notes = Serial::to_bytes(notes)};
  file.checksum = file.right_checksum();
  const auto written = base::in_background([path, file] { write_file(path, file); });
  if (is_awaited) written.wait_for(kPatience);
}

}  // namespace sbx::seating
