#include <gtest/gtest.h>

#include <cmath>
#include <random>
#include <vector>

#include "base/serial.hpp"
#include "codec/modes/taps.hpp"
#include "spectral/fft/star/symbols.hpp"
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
      // Ranks get their lines as bytes.
      using Serial = base::Serial<base::Integers::fixed>;
      auto line = Serial::from_bytes<Line<double>>(
          Serial::to_bytes(Line<double>(all.convolutions(kX), blocks, kCut)), "line");
      line.make_room();
      for (std::size_t i = 0; const auto& [profile, strength] : all.convolutions(kX)) {
        EXPECT_LT(strength * rms_error(profile, blocks, values, coupled(line, i++, blocks, values)),
                  0.2 * kCut)
            << sizes.size() << " blocks";
      }
    }
  }
}

}  // namespace
}  // namespace sbx::spectral::star
