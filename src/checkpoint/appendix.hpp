// Bytes that only grow, such as traces. A checkpoint must not write them all again.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "sbx/state.hpp"
#include "store/format/serial.hpp"

namespace sbx::checkpoint {

struct Appended {
  std::string name;
  /// This rank's new record, possibly empty. It belongs to every checkpoint from then on.
  std::function<std::vector<std::byte>()> take;
  /// Called at a restore with each record, on one rank and in no particular order.
  std::function<void(std::span<const std::byte>)> load;
};

/// The newest records of an `Appended`. While they are few they travel in the state's piece, since
/// a set of their own costs a file for each rank and a place in every later manifest.
class Appendix {
 public:
  explicit Appendix(Appended source) : source_(std::move(source)) {}
  Appendix(const Appendix&) = delete;
  Appendix& operator=(const Appendix&) = delete;
  ~Appendix() = default;

  /// Takes the new record. Returns the bytes held.
  std::int64_t collect();
  void clear() { records_.clear(); }

  /// The item of the state. What it loads is held again.
  Bytes in_state();
  /// The item of the kept sets.
  Bytes in_kept();

 private:
  std::vector<Buffer> deliver(std::span<const std::byte> bytes) const;

  Appended source_;
  std::vector<Buffer> records_;
};

}  // namespace sbx::checkpoint
