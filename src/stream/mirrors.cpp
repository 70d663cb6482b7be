#include "stream/mirrors.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "comm/machines.hpp"
#include "pulse/pulse.hpp"

namespace sbx::stream {
namespace {

namespace fs = std::filesystem;

constexpr int kMirrorTag = 8;
constexpr std::int64_t kBlockBytes = 4 << 20;

}  // namespace

Mirrors::Mirrors(const comm::Communicator& comm, fs::path file, const Ownership& ownership,
                 int count)
    : comm_(&comm), path_(std::move(file)) {
  const std::vector<int> machines = comm::machine_of_each_rank(comm);
  const bool is_first =
      std::ranges::find(machines, machines[comm.rank()]) - machines.begin() == comm.rank();
  const bool is_apart = !shares_folder() && is_first && comm.rank() > 0;
  for (int last = 0; std::ssize(ranks_) < count;) {
    last = comm.all_reduce(is_apart && comm.rank() > last ? comm.rank() : comm.size(), MPI_MIN);
    if (last == comm.size()) break;
    if (last == comm.rank() && OutputFile::why_unwritable(path_).empty() &&
        ownership.why_anothers().empty() && ownership.note_begun().empty()) {
      file_ = std::make_unique<OutputFile>(path_, 0);
    }
    if (comm.any(last == comm.rank() && is_here())) ranks_.push_back(last);
  }
}

// No machine has looked the name up before, so none answers from its cache.
bool Mirrors::shares_folder() const {
  const fs::path sign = comm_->broadcast(
      fmt::format("{}-{:08x}", checkpoint::stream_note_of(path_).filename().string(),
                  std::random_device()()),
      0);
  std::error_code error;
  if (comm_->any(comm_->rank() == 0 && !std::ofstream(path_.parent_path() / sign))) return true;
  const bool is_seen = fs::exists(path_.parent_path() / sign, error) || error;
  comm_->barrier();
  if (comm_->rank() == 0) fs::remove(path_.parent_path() / sign, error);
  return is_seen;
}

void Mirrors::extend(std::int64_t size) {
  if (ranks_.empty() || size <= size_) return;
  const bool is_new = size_ == 0;
  const bool sends = comm_->rank() == 0;
  const bool receives = std::ranges::count(ranks_, comm_->rank()) > 0;
  std::ifstream original;
  if (sends) original.open(path_, std::ios::binary);
  original.seekg(size_);
  std::uint64_t sum = 0;
  std::vector<std::byte> block;
  for (auto offset = size_; (sends || receives) && offset < size; offset += kBlockBytes) {
    block.resize(std::min(kBlockBytes, size - offset));
    if (sends) {
      original.read(reinterpret_cast<char*>(block.data()), std::ssize(block));
      for (const int rank : ranks_) comm_->send(block, rank, kMirrorTag).wait();
    } else {
      comm_->receive(block, 0, kMirrorTag).wait();
      file_->write(offset, block);
    }
    sum = base::checksum(block, sum);
    pulse::disk_working();
  }
  size_ = size;
  const std::string sent = comm_->broadcast(original ? std::to_string(sum) : "unread", 0);
  if (comm_->any(receives && sent != std::to_string(sum)))
    throw Error(Exit::halted, path_.string() + " could not be copied whole to other machines");
  if (!receives) return;
  if (is_new) file_->publish();
  file_->sync();
  if (!is_here()) fmt::print(stderr, "sbx: {}: {}\n", comm::machine_name(), file_->failure());
}

}  // namespace sbx::stream
