#pragma once

#include <memory>
#include <thread>

#include "store/store.hpp"

namespace sbx::checkpoint {

/// Notices that the whole process was stopped, by the ticks that a thread of its own has missed.
class PauseWatch {
 public:
  PauseWatch();
  PauseWatch(const PauseWatch&) = delete;
  PauseWatch& operator=(const PauseWatch&) = delete;
  ~PauseWatch();

  /// Holds until the process is stopped for a second, or this object goes.
  Lease lease() const;

 private:
  struct Ticks;
  std::shared_ptr<Ticks> ticks_;
  std::thread thread_;
};

}  // namespace sbx::checkpoint
