// What every rank is told of a manifest, which only rank 0 holds.
#pragma once

#include "store/format/records.hpp"

namespace sbx::checkpoint {

struct ManifestHead {
  /// With the fields that a manifest keeps apart from the rest.
  struct Series {
    SeriesIndex index;
    std::uint8_t norm = static_cast<std::uint8_t>(index.norm);
    static auto fields(auto& s) {
      return std::tie(s.index, s.norm, s.index.bound, s.index.floor, s.index.has_own_copies);
    }
  };
  struct KeptArray {
    std::string name;
    std::int64_t step = 0;
    Index3 grid{};
    static auto fields(auto& s) { return std::tie(s.name, s.step, s.grid); }
  };

  /// Of a fresh start.
  ManifestHead() = default;
  explicit ManifestHead(const Manifest& manifest)
      : id(manifest.id()),
        summary(manifest.summary),
        items(manifest.state().items),
        discarded(manifest.discarded),
        ranks(std::ssize(manifest.state().pieces)),
        lacks_frames(!manifest.missing.empty()),
        is_from_other_machines(manifest.is_from_other_machines),
        is_inherited(manifest.state().id.incarnation.run() != id.incarnation.run()) {
    for (const SeriesIndex& index : manifest.series) series.push_back({index});
    for (const PieceSet& set : std::span(manifest.sets).subspan(1))
      kept.push_back({set.items[0].name, set.id.step, set.items[0].grid});
  }

  [[nodiscard]] bool exists() const { return ranks > 0; }

  SetId id;
  Summary summary;
  std::vector<Item> items;
  std::vector<Series> series;
  std::vector<KeptArray> kept;
  std::vector<SetId> discarded;
  std::int64_t ranks = 0;
  bool lacks_frames = false;
  bool is_from_other_machines = false;
  bool is_inherited = false;  ///< It is a branch's, whose original saved this state.

  static auto fields(auto& s) {
    return std::tie(s.id, s.summary, s.summary.cut, s.summary.spectra, s.items, s.series, s.kept,
                    s.discarded, s.ranks, s.lacks_frames, s.is_from_other_machines, s.is_inherited);
  }
};

}  // namespace sbx::checkpoint
