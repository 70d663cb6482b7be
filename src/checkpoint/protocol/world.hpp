#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "store/format/serial.hpp"
#include "store/store.hpp"

namespace sbx::checkpoint {

/// The stores that a rank can reach. Each has its own queue, so a hung one blocks no other.
enum class Place : std::uint8_t {
  machine,
  out,
  archive,
  other,  ///< Another run's on the machine. See `OtherRuns`.
  last = other,
};
inline constexpr std::size_t kPlaces = 4;

enum class Traffic : std::uint8_t {
  control,
  bulk,    ///< Pieces. They give way to the exchange.
  repair,  ///< Pieces that have lost a copy. They do not use up a save's allowance.
  last = repair,
};

/// All that the protocol knows of what is outside it: MPI and real disks, or a simulation.
class World {
 public:
  virtual ~World() = default;

  /// A clock that never jumps. Every deadline uses it.
  virtual double now_s() const = 0;
  /// Only for the event log.
  virtual double unix_time_s() const = 0;
  virtual std::uint64_t random() = 0;

  /// The message may be lost, late or repeated. It arrives through `Participant::deliver`.
  virtual void send(int rank, Buffer message, Traffic traffic) = 0;
  /// Runs `job` later, maybe on another thread, after the earlier jobs for that place.
  virtual void submit(Place place, std::function<void(FileSystem&)> job) = 0;

  /// Holds until this process is next stopped.
  virtual Lease lease() = 0;

  /// Tells the user.
  virtual void say(const std::string& text) = 0;
  /// These two tell the launcher that a disk did some work, and that holders are awaited.
  virtual void working() = 0;
  virtual void missing_machines() = 0;
  /// Tells it that long work has gone on from an earlier start's, and that a restart will too.
  virtual void kept_work() = 0;
  /// Tells it that the coming halt is this machine's fault.
  virtual void unfit(const std::string& why) = 0;
};

}  // namespace sbx::checkpoint
