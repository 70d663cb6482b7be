#pragma once

#include <array>
#include <list>
#include <memory>
#include <variant>

#include "comm/communicator.hpp"
#include "exchange/exchanger.hpp"
#include "preload/call.hpp"
#include "preload/settings.hpp"

namespace sbx::preload {

/// With no run, takes a communicator's calls through the exchange. Every member is collective.
class Engine {
 public:
  /// `call_bytes`, what a rank receives in a typical call, sizes the history. 0 means unknown.
  Engine(MPI_Comm comm, const Settings& settings, std::int64_t call_bytes = 0);

  /// A rank sees only its own arguments, so each call begins with a vote. Returns false on every
  /// rank, with nothing sent, if the call is to go to MPI.
  bool exchange(const Call& call);

  void finish() { exchanger_->finish(); }

 private:
  /// Names the arguments of all ranks together.
  using Key = std::array<double, 4>;

  struct Known {
    Key key{};
    std::int64_t calls = 0;
    /// Empty at the first call, and for good if the blocks' shapes cannot be joined.
    std::variant<std::monostate, Plan<float>, Plan<double>> plan;
  };

  template <class T>
  void run(Plan<T>& plan, const Call& call, const Description& description, double noise_rms);
  void renew_exchanger();
  Known& recall(const Key& key);
  [[nodiscard]] double noise_rms(double mean_square) const;

  const Settings& settings_;
  comm::Communicator comm_;
  Options options_;
  std::unique_ptr<exchange::Exchanger> exchanger_;
  std::uint64_t exchangers_made_ = 0;
  std::list<Known> known_;  ///< The latest first.
};

}  // namespace sbx::preload
