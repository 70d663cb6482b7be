#include "launch/vote_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <thread>

#include "base/checksum.hpp"
#include "base/folder.hpp"
#include "launch/wire.hpp"
#include "sbx/error.hpp"
#include "store/file_system.hpp"

namespace sbx::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kHalfBytes = 32768;
/// A record that fits no half goes into one of two places after them. Each has room
/// for two views of 32,768 members, and the texts.
constexpr std::size_t kWideBytes = 2 * kHalfBytes;
/// One that has many successors too goes into one of the last two.
constexpr std::size_t kWidestBytes = std::size_t{1} << 20;
constexpr std::array<std::size_t, 6> kPlaces{
    0, kHalfBytes, kWideBytes, 2 * kWideBytes, kWidestBytes, 2 * kWidestBytes};
/// "sbxvote" and the format's version.
constexpr std::uint64_t kFormat1 = 0x0165746f76786273;
constexpr std::uint64_t kFormat2 = 0x0265746f76786273;
constexpr std::uint64_t kFormat3 = 0x0365746f76786273;
constexpr std::uint64_t kFormat4 = 0x0465746f76786273;
constexpr std::uint64_t kFormat5 = 0x0565746f76786273;
constexpr std::uint64_t kFormat6 = 0x0665746f76786273;
constexpr std::uint64_t kFormat7 = 0x0765746f76786273;
constexpr std::uint64_t kFormat = 0x0865746f76786273;

struct Half {
  std::uint64_t format = kFormat;
  std::uint64_t checksum = 0;
  std::vector<std::byte> votes{};

  static auto fields(auto& self) { return std::tie(self.format, self.checksum, self.votes); }
};

/// Format 7 lacks the successors and the list's digest. Format 6 also lacks a view's last field.
/// Format 5 also lacks what follows a view's start. Format 4 also lacks a position's last three
/// fields, and the common command. Format 3 also lacks a verdict's steps, a view's start and an
/// ending's job. From the ones before it only the round matters, since incarnations must go on
/// growing.
Votes migrate(std::span<const std::byte> bytes, std::uint64_t format) {
  base::ByteReader in(bytes, "vote file");
  const auto read = [&in](auto&... field) { (wire::Serial::read(in, field), ...); };
  const auto read_view = [&](View& view) {
    Position& best = view.best;
    read(view.round, view.active, view.unanimous, view.widened, best.runs, best.run, best.step,
         best.saved_step, best.complete);
    if (format >= kFormat4) read(best.verdict_step, best.saved_verdict_step);
    if (format >= kFormat5) read(best.saving_run, best.saving_step, best.result);
    read(view.strikes, view.cause, view.job, view.suspects, view.drained, view.drained_for,
         view.failed_rank, view.rank_failures, view.proven, view.proven_only);
    if (format >= kFormat4) read(view.started_at);
    if (format >= kFormat6) read(view.moved, view.set_aside, view.stand_ins);
    if (format >= kFormat7) read(view.lost_together);
  };
  const auto read_ending = [&](Ending& ending) {
    read(ending.round, ending.exit_code, ending.cause, ending.quote, ending.view);
    if (format >= kFormat4) read(ending.job);
  };
  Votes votes;
  Record& record = votes.record;
  read(votes.serial, votes.member, votes.members, votes.command, votes.self, votes.scratch,
       record.promised);
  if (format < kFormat3) return votes;
  read(record.voted, record.proposal.round);
  read_ending(record.proposal.ending);
  read_view(record.proposal.view);
  read_view(record.view);
  read_ending(record.ending);
  read(record.finished);
  if (format >= kFormat5) read(record.common_command);
  for (Ending* ending : {&record.proposal.ending, &record.ending}) {
    if (format == kFormat3 && ending->view == record.view.id()) ending->job = record.view.job;
  }
  in.expect_end();
  return votes;
}

std::optional<Votes> parse_half(std::span<const std::byte> bytes) try {
  base::ByteReader in(bytes, "vote file");
  Half half;
  wire::Serial::read(in, half);
  const std::array known{kFormat1, kFormat2, kFormat3, kFormat4,
                         kFormat5, kFormat6, kFormat7, kFormat};
  if (std::ranges::count(known, half.format) == 0) return std::nullopt;
  if (half.checksum != base::checksum(half.votes)) return std::nullopt;
  auto votes = half.format == kFormat ? wire::decode<Votes>(half.votes, "vote file")
                                      : migrate(half.votes, half.format);
  if (!votes.record.fits(votes.members)) return std::nullopt;
  return votes;
} catch (const Error&) {
  return std::nullopt;
}

std::optional<Votes> read_votes(const Descriptor& file) {
  std::vector<std::byte> bytes(
      std::clamp<off_t>(lseek(file.get(), 0, SEEK_END), 0, kPlaces.back() + kWidestBytes));
  bytes.resize(std::max<ssize_t>(pread(file.get(), bytes.data(), bytes.size(), 0), 0));
  return parse_vote_file(bytes);
}

struct flock whole_file() {
  struct flock lock {};
  lock.l_type = F_WRLCK;
  return lock;
}

/// A node that was killed a moment ago may still hold the lock.
void lock(const Descriptor& file, const fs::path& store) {
  const struct flock wanted = whole_file();
  for (int attempt = 0; attempt < 20; ++attempt) {
    // Some shared file systems have no locks. The store's own fencing still holds there.
    if (fcntl(file.get(), F_OFD_SETLK, &wanted) == 0 || errno != EAGAIN) return;
    std::this_thread::sleep_for(Time{50});
  }
  throw Error(Exit::fenced, fmt::format("another node is using the store {}; each needs its own",
                                        store.string()));
}

/// Those that can be listed.
std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator at(folder, error); !error && at != end(at); at.increment(error))
    paths.push_back(at->path());
  return paths;
}

/// The numbers of the starts that have a folder among one run's checkpoints. See
/// docs/formats/checkpoint.md.
std::vector<Round> starts_in(const fs::path& root) {
  std::vector<Round> starts;
  for (const fs::path& folder : entries_of(root / "checkpoints")) {
    const std::string name = folder.filename();
    Round number = 0;
    const auto [end, error] = std::from_chars(&name[1], &name[name.size()], number);
    if (name[0] == 'i' && error == std::errc{} && *end == '-') starts.push_back(number);
  }
  return starts;
}

/// A backup that is unpacked over a store puts old votes back, and leaves a second folder beside
/// that of a run's last start. No start has a lower number than its vote.
Round last_start_under_backup(const fs::path& store) {
  std::vector<fs::path> roots = entries_of(store / "runs");
  roots.push_back(store);
  Round last = 0;
  bool has_backup = false;
  for (const fs::path& root : roots) {
    const std::vector<Round> starts = starts_in(root);
    has_backup |= starts.size() > 1;
    for (const Round start : starts) last = std::max(last, start);
  }
  return has_backup ? last : 0;
}

}  // namespace

std::optional<Votes> parse_vote_file(std::span<const std::byte> bytes) {
  std::optional<Votes> newest;
  for (const std::size_t place : kPlaces) {
    if (place >= bytes.size()) break;
    const auto votes = parse_half(bytes.subspan(place));
    if (votes && (!newest || votes->serial > newest->serial)) newest = votes;
  }
  return newest;
}

StoreVotes inspect_votes(const fs::path& store) {
  const Descriptor file(open((store / kVoteFileName).c_str(), O_RDONLY | O_CLOEXEC));
  struct flock holder = whole_file();
  const bool locked = fcntl(file.get(), F_OFD_GETLK, &holder) == 0 && holder.l_type != F_UNLCK;
  return {read_votes(file), locked};
}

VoteFile::VoteFile(const fs::path& store) : unsynced_{store} {
  std::error_code error;
  if (const std::string why = checkpoint::why_exposed(store); !why.empty())
    throw Error(Exit::bad_input, why);
  try {
    const bool is_new = !fs::exists(store);
    base::make_folders(store, store);
    // A folder that may be written but not read cannot be synced.
    if (is_new && access((store / "..").c_str(), R_OK) == 0) unsynced_.push_back(store / "..");
  } catch (const std::system_error& failure) {
    error = failure.code();
  }
  if (!error) {
    file_ = Descriptor(open((store / kVoteFileName).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
    error.assign(file_.get() < 0 ? errno : 0, std::system_category());
  }
  if (error) {
    std::error_code unknown;
    // The other nodes can do without one whose disk has failed.
    const bool is_disks_fault =
        base::is_disks_fault(error) ||
        (error.value() == EROFS && fs::exists(store / kVoteFileName, unknown));
    throw Error(is_disks_fault ? Exit::halted : Exit::bad_input,
                fmt::format("cannot use the store {}: {}", store.string(), error.message()));
  }
  lock(file_, store);
  if (const auto votes = read_votes(file_)) {
    found_ = *votes;
    serial_ = found_.serial;
    found_.record.promised = std::max(found_.record.promised, last_start_under_backup(store));
    return;
  }
  posix_fallocate(file_.get(), 0, 2 * kHalfBytes);
}

bool VoteFile::write(Votes votes) try {
  // No vote is durable until the file's name is.
  for (; !unsynced_.empty(); unsynced_.pop_back()) base::sync_folder(unsynced_.back());
  votes.serial = serial_ + 1;
  Half half{.votes = wire::encode(votes)};
  half.checksum = base::checksum(half.votes);
  const std::vector<std::byte> bytes = wire::encode(half);
  const std::size_t pair = bytes.size() > kWideBytes ? 4 : bytes.size() > kHalfBytes ? 2 : 0;
  const auto offset = static_cast<off_t>(kPlaces.at(votes.serial % 2 + pair));
  const bool durable =
      bytes.size() <= kWidestBytes &&
      pwrite(file_.get(), bytes.data(), bytes.size(), offset) == std::ssize(bytes) &&
      fdatasync(file_.get()) == 0;
  serial_ += durable ? 1 : 0;
  return durable;
} catch (const std::system_error&) {
  return false;
}

}  // namespace sbx::launch
