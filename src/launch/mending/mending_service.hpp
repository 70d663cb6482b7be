// Connects a node's `Mender` to its network and its disk.
#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <functional>

#include "launch/mending/mender.hpp"
#include "launch/net/message.hpp"

namespace sbx::launch {

class MendingService final : Mender::Effects {
 public:
  using Send = std::function<void(MemberId, const Message&)>;

  MendingService(asio::io_context& io, const Settings& settings, MemberId self,
                 const std::filesystem::path& store, Send send);

  void advance(Time now, const Knowledge& known) { mender_.advance(now, known); }
  /// Returns whether the message was for this.
  bool receive(MemberId from, const Message& message);
  /// For a job that has finished: deletes the empty folders of rescued copies, waiting at most
  /// `patience` for the disk. Nothing else may be called afterwards, but `is_on_disk`.
  void clear(Time patience);
  /// If so its thread may have hung with the disk, and must not be waited for.
  [[nodiscard]] bool is_on_disk() const { return jobs_ > 0; }

 private:
  void send(MemberId to, const CensusNote& note) override { send_(to, note); }
  void send(MemberId to, const ChunkAsk& ask) override { send_(to, ask); }
  void list(std::uint64_t view) override;
  void write(const Chunk& chunk, bool is_last) override;
  /// Gives `then` the result of `work`, or a default one if the disk fails.
  template <class Work, class Then>
  void on_disk(Work work, Then then);

  asio::io_context& io_;
  Send send_;
  Mender mender_;
  std::unique_ptr<checkpoint::FileSystem> files_;
  checkpoint::Rescue rescue_;  ///< The disk thread's.
  std::atomic<int> jobs_ = 0;
  asio::thread_pool disk_thread_{1};
};

}  // namespace sbx::launch
