// Rows of more blocks than a test can have ranks.
#include "spectral/derivatives/line_model.hpp"

#include <gtest/gtest.h>

#include <random>

namespace sbx::spectral::by_axis {
namespace {

Dense part(const Dense& column, Segment rows) {
  Dense result(rows.size, 1);
  for (std::int64_t i = 0; i < rows.size; ++i) result[i][0] = column[rows.start + i][0];
  return result;
}

/// The largest error in the first block's derivative of noise, through neighbours and a hub.
double worst_error(LineModel& model, std::span<const Segment> line, const Hub& hub) {
  std::mt19937 random(1);
  Dense values(model.symbol().n, 1);
  for (std::int64_t i = 0; i < values.rows(); ++i)
    values[i][0] = std::normal_distribution()(random);
  const auto modes_of = [&](Segment at) { return model.block(at.size).modes * part(values, at); };
  Dense gathered(0, 1);
  for (std::size_t q = 0; q < line.size(); ++q)
    gathered.append(hub.blocks[q].send * modes_of(line[q]));

  const Segment own = line.front();
  const Dense& far = hub.blocks.front().receive;
  std::vector arrived{far * part(hub.mix * gathered, {0, far.columns()}),
                      model.coupling(own, own) * modes_of(own)};
  for (const Segment neighbour : {line[1], line.back()}) {
    const Link link = model.link(own, neighbour);
    arrived.push_back(link.receive * (link.send * modes_of(neighbour)));
  }

  const BlockModel& block = model.block(own.size);
  const auto taps = model.symbol().taps();
  double worst = 0;
  for (std::int64_t i = 0; i < own.size; ++i) {
    double error = 0;
    for (std::int64_t j = 0; j < values.rows(); ++j) {
      const double own_tap = j < own.size ? codec::circulant(block.own_taps, i, j) : 0;
      error += (own_tap - codec::circulant(taps, i, j)) * values[j][0];
    }
    for (const Dense& modes : arrived) {
      for (std::int64_t m = 0; m < modes.rows(); ++m) error += block.modes[m][i] * modes[m][0];
    }
    worst = std::max(worst, std::abs(error));
  }
  return worst / codec::norm_of(taps);
}

TEST(LineModel, SendsFewValuesHoweverLongTheRow) {
  constexpr double kCut = 1e-9;
  for (const auto [n, count] : {std::array<std::int64_t, 2>{2048, 16}, {2048, 64}, {6300, 64}}) {
    std::vector<Segment> line;
    for (std::int64_t p = 0; p < count; ++p) {
      line.push_back({n * p / count, n * (p + 1) / count - n * p / count});
    }
    for (const auto derivative : {Derivative::forward, Derivative::second}) {
      LineModel model({derivative, 1, 1, n}, kCut);
      const Hub hub = model.hub(line);
      EXPECT_LE(hub.blocks[0].send.rows(), 9);
      EXPECT_LE(model.link(line[1], line[0]).send.rows(), 13);
      EXPECT_LT(worst_error(model, line, hub), 3 * kCut);
    }
  }
}

}  // namespace
}  // namespace sbx::spectral::by_axis
