#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <utility>
#include <vector>

#include "codec/modes/taps.hpp"
#include "spectral/fft/star/hub.hpp"
#include "spectral/lines/cosines.hpp"

namespace sbx::spectral::star {
namespace {

using Values = std::vector<Lanes<double>>;

Plane<double> line_at(Values& values, std::int64_t first) {
  return Plane<double>::of_rows(values[first].line, std::ssize(values));
}

/// What the couplings add to each block's own share.
Values coupled(Line<double>& line, std::size_t convolution, std::span<const Range> blocks,
               Values values) {
  Values modes(line.modes());
  Values result(line.modes());
  Values added(values.size());
  for (std::size_t i = 0; const auto& [start, size] : blocks) {
    Cosines<double>(size).forward(line_at(values, start).sheet(1, 1));
    line.basis(size).project(line_at(values, start), 1, line_at(modes, line.parts()[i++].start), 1,
                             1);
  }
  line.load(line_at(modes, 0).twins(1, 0, 1));
  line.couple(convolution, line_at(result, 0).twins(1, 0, 1));
  for (std::size_t i = 0; const auto& [start, size] : blocks) {
    line.basis(size).expand(line_at(result, line.parts()[i++].start).twins(1, 0, 1),
                            line_at(added, start).twins(1, 0, 1));
    Cosines<double>(size).backward(line_at(added, start).sheet(1, 1));
  }
  return added;
}

/// Against plain sums: the convolution on the line, less that on each block between mirrors.
double rms_error(const Profile& profile, std::span<const Range> blocks, const Values& values,
                 const Values& added) {
  const auto on_line = profile.taps(std::ssize(values));
  double squares = 0;
  for (const auto& [start, size] : blocks) {
    const auto mirrored = profile.taps(2 * size);
    for (std::int64_t i = 0; i < size; ++i) {
      double error = added[start + i].line[0];
      for (std::int64_t j = 0; j < std::ssize(values); ++j)
        error -= codec::circulant(on_line, start + i, j) * values[j].line[0];
      for (std::int64_t j = 0; j < size; ++j) {
        error += (codec::circulant(mirrored, i, j) + codec::circulant(mirrored, i, -1 - j)) *
                 values[start + j].line[0];
      }
      squares += error * error;
    }
  }
  return std::sqrt(squares / static_cast<double>(values.size()));
}

TEST(Couplings, MakeTheConvolutionOnLinesOfManyBlocks) {
  constexpr double kCut = 2e-9;
  std::vector<std::vector<std::int64_t>> lines{
      {30, 31}, {20, 20, 20}, {24, 24, 24, 24}, {1, 2, 40, 3, 40, 17, 1}, {}};
  for (std::int64_t i = 0; i < 37; ++i) lines.back().push_back(i % 5 < 3 ? 33 : 34);
  for (const auto& sizes : lines) {
    std::vector<Range> blocks;
    std::int64_t n = 0;
    for (const auto size : sizes) {
      blocks.push_back({n, size});
      n += size;
    }
    std::mt19937 random(n);
    Values values(n);
    for (auto& value : values) value.line[0] = std::normal_distribution()(random);
    for (const auto& terms : {symbols::laplacian(), symbols::gradient(0.5, 0.3)}) {
      const Symbols<double> all(terms, {{n, 8, 8}, {1, 1, 1}, {{}, {sizes[0], 8, 8}}}, true, kCut);
      Line<double> line(all.convolutions(kX), blocks, kCut);
      for (std::size_t i = 0; const auto& [profile, strength] : all.convolutions(kX)) {
        EXPECT_LT(strength * rms_error(profile, blocks, values, coupled(line, i++, blocks, values)),
                  0.2 * kCut)
            << sizes.size() << " blocks";
      }
    }
  }
}

/// Gives a hub seeded modes, and keeps what it sends.
class SeededLegs final : public Legs<double> {
 public:
  using Legs::Legs;
  bool arrived(const Piece& /*piece*/) override { return true; }
  void receive(const Piece& piece, const Plane<double>& plane, int axis) override {
    std::mt19937 random(piece.number);
    each(piece, plane, axis, [&](double& value) { value = std::normal_distribution()(random); });
  }
  void send(const Piece& piece, const Plane<double>& plane, int axis) override {
    each(piece, plane, axis, [&](double value) { sent.push_back(value); });
  }

  std::vector<double> sent;

 private:
  static void each(const Piece& piece, const Plane<double>& plane, int axis, const auto& visit) {
    const auto view = plane.view(axis, piece.extent);
    for (std::int64_t i = 0; i < view.extent[0] * view.extent[1]; ++i)
      std::for_each_n(view.row(i / view.extent[1], i % view.extent[1]), view.extent[2], visit);
  }
};

TEST(Couplings, AreRightOnAverageByLotteryAndSayWhatNoiseThatAdds) {
  constexpr double kCut = 2e-9;
  const std::vector<Range> blocks{{0, 30}, {30, 31}, {61, 5}, {66, 30}, {96, 30}};
  const Symbols<double> all(symbols::laplacian(), {{126, 8, 8}, {1, 1, 1}, {{}, {30, 8, 8}}}, true,
                            kCut);
  Line<double> line(all.convolutions(kX), blocks, kCut);
  fft::Waits waits;
  SeededLegs legs(waits);
  Hub<double> hub(line, legs, base::Stage::couple);
  Dense three = ones();
  three[0][0] = 3;
  hub.add_term(0, 0, 0, Gain<double>({}, ones(), three));
  Unit unit{0, {0, 4}};
  for (std::int64_t block = 0; block < std::ssize(blocks); ++block) {
    const Index3 extent{line.parts()[block].size, 4, kBundleLines<double>};
    unit.in.push_back({{0, unit.in.size(), extent}, 0, block});
  }
  unit.out = unit.in;
  hub.add_unit(unit);
  const auto answers = [&](Ticket ticket) {
    for (hub.begin({&ticket, 1}); !hub.done();) hub.work();
    return std::exchange(legs.sent, {});
  };
  constexpr double kChance = 1.0 / Ticket::kOdds;
  const auto whole = answers({});
  for (const std::int64_t strong : {8, 4, 12}) {
    const auto usual = answers({strong, false});
    EXPECT_EQ(hub.lottery_squares()[0], 0);
    const auto drawn = answers({strong, true});
    double variance = 0;
    for (std::size_t i = 0; i < whole.size(); ++i) {
      ASSERT_NEAR((1 - kChance) * usual[i] + kChance * drawn[i], whole[i], 1e-12);
      variance += (1 - kChance) * std::pow(usual[i] - whole[i], 2) +
                  kChance * std::pow(drawn[i] - whole[i], 2);
    }
    EXPECT_GT(variance, 1);
    EXPECT_NEAR(kChance * hub.lottery_squares()[0] / variance, 1, 1e-9);
  }
}

}  // namespace
}  // namespace sbx::spectral::star
