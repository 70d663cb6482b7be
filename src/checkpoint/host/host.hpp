#pragma once

#include <array>
#include <optional>
#include <random>

#include "checkpoint/host/disk_thread.hpp"
#include "checkpoint/host/pause_watch.hpp"
#include "checkpoint/host/transport.hpp"

namespace sbx::checkpoint {

class ThawWatch;

/// The real world: MPI, disks, clocks, the terminal and the launcher.
class Host final : public World {
 public:
  Host(const comm::Communicator& comm, Path archive)
      : transport_(comm), archive_(std::move(archive)) {}

  Transport& transport() { return transport_; }

  double now_s() const override;
  double unix_time_s() const override;
  std::uint64_t random() override;
  void send(int rank, Buffer message, Traffic traffic) override;
  void submit(Place place, std::function<void(FileSystem&)> job) override;
  Lease lease() override { return pause_watch_.lease(); }
  void say(const std::string& text) override;
  void working() override;
  void missing_machines() override;
  void kept_work() override;
  void unfit(const std::string& why) override;

 private:
  Transport transport_;
  Path archive_;
  std::shared_ptr<ThawWatch> thaw_watch_;
  PauseWatch pause_watch_;
  std::array<std::optional<DiskThread>, kPlaces> disks_;
  std::random_device entropy_;
};

}  // namespace sbx::checkpoint
