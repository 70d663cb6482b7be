#pragma once

#include <map>
#include <optional>
#include <vector>

#include "checkpoint/kept.hpp"
#include "codec/field/frames.hpp"
#include "sbx/series.hpp"

namespace sbx::series {

/// One rank's side of a series. Frames gather in an open part, which becomes a kept set once it is
/// large or a checkpoint needs it. Every call is collective, and every rank decides alike.
class OpenSeries final : public checkpoint::SeriesWriter,
                         public std::enable_shared_from_this<OpenSeries> {
 public:
  OpenSeries(const comm::Communicator& comm, checkpoint::Kept& kept, const SeriesOptions& options,
             int value_bytes);

  const Box& box() const { return options_.box; }
  std::vector<std::int64_t> steps();

  template <class T>
  void append(std::int64_t step, std::span<const T> values);
  template <class T>
  void read(std::int64_t step, const Box& box, std::span<T> values);
  void erase(std::int64_t first_step, std::int64_t last_step) override;
  void flush() override;
  [[nodiscard]] bool has(std::int64_t step) const override;
  void relist() override { stored_ = index().frames(); }
  std::optional<int> copies() const override { return options_.copies; }
  /// Throws `Exit::bad_input` if the stored frames may be outside this bound.
  bool accepts(const checkpoint::SeriesIndex& stored) const override;
  void resume(const checkpoint::SeriesIndex& stored) override;

 private:
  /// The part that was read last.
  struct Loaded {
    checkpoint::SetId set;
    Box box;
    std::vector<codec::FramesDecoder> pieces;
  };

  checkpoint::SeriesIndex& index();
  /// Refuses a call whose arguments are wrong on any rank. Returns the sums of `own` over the
  /// ranks.
  std::array<double, 2> agree(std::int64_t step, const Box& box, std::size_t size,
                              std::array<double, 2> own) const;
  void load(std::int64_t step, const checkpoint::SetId& set, const Box& box);

  const comm::Communicator* comm_;
  checkpoint::Kept* kept_;
  SeriesOptions options_;
  checkpoint::Item item_;
  checkpoint::SeriesIndex* index_ = nullptr;
  std::map<std::int64_t, checkpoint::SeriesIndex::Frame> stored_;
  codec::FramesEncoder encoder_;
  std::vector<std::optional<std::int64_t>> open_steps_;
  std::optional<Loaded> loaded_;
};

}  // namespace sbx::series
