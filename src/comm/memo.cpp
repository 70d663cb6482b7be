#include "comm/memo.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <optional>

#include "base/environment.hpp"
#include "comm/tree.hpp"
#include "pulse/job_files.hpp"
#include "pulse/page.hpp"

namespace sbx::comm {
namespace {

using Bytes = std::vector<std::byte>;

/// A survey's shots take turns in so many files for each topic.
constexpr std::uint64_t kSlots = 64;

/// A file has the bytes, and then their checksum with the key as its seed.
class Memo {
 public:
  Memo(std::string_view topic, std::uint64_t key)
      : file_(pulse::job_file(fmt::format(".memo-{}-{}", topic, key % kSlots))), key_(key) {}

  [[nodiscard]] std::optional<Bytes> read() const {
    std::ifstream file(path_, std::ios::binary | std::ios::ate);
    std::uint64_t checksum = 0;
    const std::streamsize size = file.tellg() - std::streampos(sizeof checksum);
    if (size < 0) return std::nullopt;
    Bytes bytes(size);
    file.seekg(0)
        .read(reinterpret_cast<char*>(bytes.data()), size)
        .read(reinterpret_cast<char*>(&checksum), sizeof checksum);
    if (!file || checksum != base::checksum(bytes, key_)) return std::nullopt;
    return bytes;
  }

  /// If this fails, the next start only takes longer.
  void write(const Bytes& bytes) const {
    if (path_.empty()) return;
    const std::string draft = fmt::format("{}.{}", path_, gettid());
    const std::uint64_t checksum = base::checksum(bytes, key_);
    std::ofstream(draft, std::ios::binary)
        .write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes))
        .write(reinterpret_cast<const char*>(&checksum), sizeof checksum);
    std::error_code ignored;
    std::filesystem::rename(draft, path_, ignored);
  }

 private:
  base::PrivatePath file_;
  std::string path_ = file_.get();
  std::uint64_t key_;
};

/// Rank 0's `bytes` have this `checksum`. A rank with others gets them from its parent in the tree,
/// so that megabytes travel only to a spare. Returns whether this rank's were replaced.
bool hand_down(const Communicator& comm, Bytes& bytes, std::uint64_t checksum) {
  constexpr int kTag = 254;
  const bool lacks = base::checksum(bytes) != checksum;
  if (const auto parent = comm.tree().parent()) {
    // The wish is the message's length, which cannot be damaged.
    const Bytes wish(lacks ? 1 : 0);
    comm.send(wish, *parent, kTag).wait();
    if (lacks) bytes = comm.receive_all<std::byte>(*parent, kTag).second;
  }
  if (lacks && base::checksum(bytes) != checksum)
    throw Error(Exit::halted, "a message was damaged on its way; check the network");
  for (const int child : comm.tree().children()) {
    if (!comm.receive_all<std::byte>(child, kTag).second.empty())
      comm.send(bytes, child, kTag).wait();
  }
  return lacks;
}

}  // namespace

Bytes recall_or_take(const Communicator& comm, std::string_view topic, std::uint64_t digest,
                     const std::function<Bytes()>& take, bool may_recall) {
  const std::string roll = base::environment_text(pulse::kRollVariable);
  std::array<std::uint64_t, 3> sums{digest, roll.empty() ? 0U : 1U, may_recall ? 0U : 1U};
  comm.start_all_reduce(std::span<std::uint64_t>(sums), MPI_SUM).wait();
  const auto [key, with_files, refusing] = sums;
  const Memo memo(topic, key);
  std::optional<Bytes> own;
  int holder = comm.size();
  if (with_files > 0 && refusing == 0) {
    own = memo.read();
    // Rank 0 has it unless it is on a spare.
    std::vector<std::uint64_t> checksum;
    if (own) checksum = {base::checksum(*own)};
    comm.broadcast(checksum, 0);
    if (!checksum.empty()) {
      Bytes bytes = std::move(own).value_or(Bytes());
      if (hand_down(comm, bytes, checksum[0])) memo.write(bytes);
      return bytes;
    }
    holder = comm.all_reduce(own ? comm.rank() : comm.size(), MPI_MIN);
  }
  Bytes bytes = holder < comm.size() ? std::move(own).value_or(Bytes()) : take();
  if (holder < comm.size()) comm.broadcast(bytes, holder);
  memo.write(bytes);
  return bytes;
}

}  // namespace sbx::comm
