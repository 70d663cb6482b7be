// The cap on a whole block goes by the lower of two rms values: the field's in space, and that of
// what is sent. Both are sums over all ranks. While they are steady, the blocks are coded by a
// forecast, and the sum travels meanwhile. See journal/the-sum-behind-the-step.md.
#pragma once

#include <cstddef>
#include <span>
#include <utility>
#include <vector>

#include "comm/sum.hpp"
#include "exchange/exchanger.hpp"
#include "spectral/fft/star/squares.hpp"
#include "spectral/fft/waits.hpp"

namespace sbx::spectral::star {

class Cap {
 public:
  /// One whose rms is needed, and the plan of any whole blocks of it.
  struct Input {
    std::size_t number = 0;
    std::size_t plan = 0;
    double rms = 0;          ///< That its blocks are coded by.
    double mean_square = 0;  ///< Of the field. A forecast may be far lower.
  };

  /// Collective.
  Cap(const comm::Communicator& comm, exchange::Exchanger& exchanger, fft::Waits& waits,
      std::vector<Input> inputs);

  /// Sets the cap of the next use, if every input has a forecast. The same on all ranks.
  bool set_by_forecast();
  /// Each thread's, by input. Then `start_sum` is collective.
  void add(std::span<const Squares> squares);
  void start_sum();
  /// Before that, on every rank alike: these go with the sum. After `end_use`, `riders` has the
  /// largest of each.
  void take_along(std::vector<double> riders) { riders_ = std::move(riders); }
  [[nodiscard]] std::span<const double> riders() const { return riders_; }
  [[nodiscard]] bool has_started_sum() const { return has_started_; }
  /// Does nothing if none is under way.
  void await_sum();
  /// Sets the cap of the next use by the sum. A rank that codes nothing need not.
  void set_by_sum();
  /// Of the inputs, for the use whose cap has been set.
  [[nodiscard]] std::vector<double> mean_squares() const;
  /// After a use and its sum: whether its blocks had no higher cap than they should.
  bool end_use();

 private:
  [[nodiscard]] double true_rms(std::size_t place) const;

  exchange::Exchanger* exchanger_;
  fft::Waits* waits_;
  std::vector<Input> inputs_;
  comm::Sum sum_;
  std::vector<double> sums_;  ///< The parts of each input's `Squares`, and then the riders.
  std::vector<double> riders_;
  bool has_started_ = false;
  bool is_forecast_ = false;
};

}  // namespace sbx::spectral::star
