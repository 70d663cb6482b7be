// The samples that one rank holds, and their stored form (docs/formats/traces.md).
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <variant>
#include <vector>

#include "base/bytes.hpp"

namespace sbx::run {

inline constexpr std::int64_t kMostReceivers = 1 << 24;
/// The name of the samples in a checkpoint.
inline constexpr const char* kTracesItem = "sbx.traces";

bool fits_a_float(double sample);

/// From `first` to before `end`.
struct IndexRange {
  std::int64_t first = 0;
  std::int64_t end = INT64_MAX;
};

/// What some receivers read in consecutive steps. After a restart on other ranks, one trace's
/// segments may lie on several of them.
class Segment {
 public:
  /// `rows` has a sample for each receiver in each step. They take 4 bytes each if that is exact.
  Segment(std::vector<std::int64_t> receivers, std::int64_t first_step,
          std::span<const double> rows);
  /// Throws `Exit::halted` if the bytes are malformed.
  explicit Segment(base::ByteReader& in);

  /// Writes the part that has these receivers and steps, if there is one.
  void write(base::ByteWriter& out, IndexRange receivers = {}, IndexRange steps = {}) const;
  /// Writes the part that has the receivers at these places of `receivers()`.
  void write_some(base::ByteWriter& out, std::span<const std::size_t> places,
                  IndexRange steps = {}) const;

  [[nodiscard]] std::span<const std::int64_t> receivers() const { return receivers_; }
  [[nodiscard]] std::int64_t first_step() const { return first_step_; }
  [[nodiscard]] std::int64_t steps() const { return steps_; }

  /// Calls `visit(receiver, step, sample)` for each sample.
  template <class Visit>
  void for_each(const Visit& visit) const {
    std::visit(
        [&](const auto& samples) {
          auto sample = samples.begin();
          for (const auto receiver : receivers_) {
            for (std::int64_t n = 0; n < steps_; ++n) visit(receiver, first_step_ + n, *sample++);
          }
        },
        samples_);
  }

 private:
  std::vector<std::int64_t> receivers_;
  std::int64_t first_step_ = 0;
  std::int64_t steps_ = 0;
  std::variant<std::vector<float>, std::vector<double>> samples_;  ///< Receiver by receiver.
};

std::vector<Segment> read_segments(std::span<const std::byte> bytes);

/// All that a rank has recorded or inherited.
class Samples {
 public:
  explicit Samples(std::vector<std::int64_t> receivers) : receivers_(std::move(receivers)) {}

  /// Forgets every sample.
  void clear() { *this = Samples(std::move(receivers_)); }
  /// Adds what this rank's receivers read after `step`, which must follow the last.
  void add_row(std::int64_t step, std::span<const double> row);
  /// `stored` says that every later checkpoint has it already.
  void add(Segment segment, bool stored);

  /// The samples that no earlier call has returned.
  std::vector<std::byte> take_new();
  std::vector<std::byte> pack(IndexRange receivers, IndexRange steps = {});
  /// Calls `send(owner, bytes)` with the samples of every owner but `self`, in parts of about a
  /// MiB. `owners` is by receiver.
  void deal(std::span<const int> owners, int self,
            const std::function<void(int, std::vector<std::byte>)>& send);
  /// Adds the square of each sample to its receiver's sum, if `counts(step)`.
  void add_squares(std::span<double> sums, const std::function<bool(std::int64_t)>& counts);
  /// Calls `visit(receiver, sample)` in the order of the steps, on these and on `others`.
  void in_order(std::span<const Segment> others,
                const std::function<void(std::int64_t, double)>& visit);

  struct Totals {
    double samples = 0;
    double squares = 0;
  };
  /// By receiver, up to the highest that has a sample here.
  [[nodiscard]] std::span<const Totals> totals() const { return totals_; }

 private:
  void count(std::int64_t receiver, double sample);
  void close_rows();

  std::vector<std::int64_t> receivers_;
  std::vector<Segment> stored_;
  std::vector<Segment> new_;
  std::vector<double> rows_;  ///< The latest steps, which are in no segment yet.
  std::int64_t first_row_ = 0;
  std::vector<Totals> totals_;
};

}  // namespace sbx::run
