#include "spectral/fft/leg.hpp"

#include <algorithm>
#include <memory>
#include <utility>

#include "codec/block/block_codec.hpp"
#include "run/access.hpp"
#include "sbx/complex.hpp"

namespace sbx::spectral::fft {
namespace {

using Kind = codec::Axis::Kind;

void add_block(std::vector<Block>& blocks, int peer, const Band& band, int first,
               const Index3& origin) {
  const Block block{peer,
                    2 * band.offset,
                    {band.extent.at(first), band.extent.at(1 - first), 2 * band.width},
                    {2 * band.stride.at(first), 2 * band.stride.at(1 - first), 1},
                    origin};
  if (volume(block.extent) > 0) blocks.push_back(block);
}

/// Tells the codec each chunk's wavenumbers, by which it sorts the loud values from the quiet.
template <class R>
exchange::Coding<R> coding_for(const Stages<R>& stages, std::array<Kind, 2> kinds) {
  const auto& pencils = stages.pencils();
  std::array<double, 3> scales{};
  for (const int axis : {kX, kY, kZ}) {
    const auto& spacing = stages.client_spacing();
    scales.at(axis) = std::ranges::min(spacing) / spacing.at(pencils.client_axis(axis));
  }
  const auto describe = [=, &pencils](const codec::Site& site) {
    std::array<codec::Axis, 3> axes{{{.kind = kinds[kX], .scale = scales[kX]},
                                     {.kind = kinds[kY], .scale = scales[kY]},
                                     {.kind = Kind::spectral, .scale = scales[kZ]}}};
    axes[kX].ends_matter = kinds[kX] == Kind::spatial;
    axes[kY].ends_matter = axes[kX].ends_matter && kinds[kY] == Kind::spatial;
    for (const int axis : {kY, kZ}) {
      auto& along = axes.at(axis);
      for (std::int64_t i = 0; along.kind == Kind::spectral && i < site.box.extent.at(axis); ++i) {
        const auto at = site.box.origin.at(axis) + i;
        const auto index = axis == kY ? pencils.ky_order[at] : at / 2;
        along.wavenumbers.push_back(along.scale * wavenumber(index, pencils.grid.at(axis)));
      }
    }
    return axes;
  };
  // The noise of any wavenumber does about as much harm through the edge modes, so one group does.
  return {.codec = std::make_shared<codec::BlockCodec<R>>(describe, 1)};
}

}  // namespace

void Rounds::add(int peer, const Band& sent, const Band& received, bool turned) {
  const bool hands = kinds[kY] == Kind::spectral;
  for (const auto& [blocks, band] : {std::pair(&layout.send, &sent), {&layout.receive, &received}})
    add_block(*blocks, peer, *band, turned ? kY : kX,
              {0, hands ? band->origin[kY] : 0, 2 * band->first_kz});
}

void Rounds::end_round() {
  sent_ends.push_back(layout.send.size());
  received_ends.push_back(layout.receive.size());
}

Rounds Rounds::reversed() const { return {reverse(layout), received_ends, sent_ends, kinds}; }

Rounds Rounds::along_row(const Pencils& pencils) {
  Rounds rounds;
  for (std::int64_t round = 0; round < pencils.rounds(); ++round) {
    for (std::int64_t j = 0; const int peer : pencils.peers[kY]) {
      rounds.add(peer, pencils.home[pencils.band_of(round, j)],
                 pencils.rows[round].part(kY, pencils.cuts[kY][j]));
      ++j;
    }
    rounds.end_round();
  }
  return rounds;
}

Rounds Rounds::along_column(const Pencils& pencils) {
  Rounds rounds;
  rounds.kinds[kY] = Kind::spectral;
  for (std::int64_t round = 0; round < pencils.rounds(); ++round) {
    for (std::size_t i = 0; i < pencils.peers[kX].size(); ++i) {
      rounds.add(pencils.peers[kX][i], pencils.rows[round].part(kY, pencils.ky_hands[i]),
                 pencils.columns[round].part(kX, pencils.cuts[kX][i]));
    }
    rounds.end_round();
  }
  return rounds;
}

template <class R>
Leg<R>::Leg(Stages<R>& stages, Rounds rounds)
    : waits_(&stages.waits()),
      plan_(run::exchanger_of(stages.run())
                .template plan<R>(rounds.layout, coding_for(stages, rounds.kinds))),
      sent_ends_(std::move(rounds.sent_ends)),
      received_ends_(std::move(rounds.received_ends)) {}

template <class R>
void Leg<R>::open(std::span<const std::complex<R>> from, std::span<std::complex<R>> to) {
  waits_->timed([&] { stream_.emplace(plan_, as_reals(from), as_reals(to)); });
}

template <class R>
void Leg<R>::release(std::int64_t round) {
  for (auto block = sent_ends_[round]; block < sent_ends_[round + 1]; ++block)
    waits_->timed([&] { stream_.value().release(block); });
}

template <class R>
bool Leg<R>::arrived(std::int64_t round) const {
  for (auto block = received_ends_[round]; block < received_ends_[round + 1]; ++block) {
    if (!stream_.value().arrived(block)) return false;
  }
  return true;
}

template <class R>
void Leg<R>::wait_for(std::int64_t round) {
  for (auto block = received_ends_[round]; block < received_ends_[round + 1]; ++block)
    waits_->timed([&] { stream_.value().wait_for(block); });
}

template <class R>
void Leg<R>::close() {
  stream_.reset();
  waits_->timed([&] { plan_.finish(); });
}

template class Leg<float>;
template class Leg<double>;

}  // namespace sbx::spectral::fft
