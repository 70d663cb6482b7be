#include "run/fired_sources.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/checksum.hpp"
#include "base/nonzeros.hpp"
#include "base/serial.hpp"

namespace sbx::run {
namespace {

using Serial = base::Serial<base::Integers::fixed>;

constexpr std::uint8_t kFormatVersion = 1;
/// Of a source's peak. Another CPU's round-off stays under it.
constexpr double kMostChange = 1e-5;

/// Between 0.5 and 1, of either sign, so that no step is hidden and no change cancels.
double weight_of(std::int64_t step) {
  const std::uint64_t bits = base::checksum(std::as_bytes(std::span(&step, 1)));
  const double size = 0.5 + 0x1p-53 * static_cast<double>(bits >> 12);
  return bits % 2 == 0 ? size : -size;
}

}  // namespace

Bytes FiredSources::item(bool saves) {
  const std::function save = [this, saves] {
    std::vector<std::byte> bytes;
    if (!saves) return bytes;
    base::ByteWriter out(bytes);
    out.put(kFormatVersion);
    Serial::write(out, sums_);
    return bytes;
  };
  const auto load = [this](std::span<const std::byte> bytes) {
    if (bytes.empty()) return;
    base::ByteReader in(bytes, "the sums of the sources");
    if (in.get<std::uint8_t>() != kFormatVersion) in.fail("a newer sbx wrote them");
    Serial::read(in, stored_.emplace());
    in.expect_end();
    if (stored_->peaks.size() != stored_->projections.size()) in.fail("their counts differ");
  };
  return {"sbx.sources", save, load, true};
}

void FiredSources::add(std::int64_t steps_done, std::span<const double> amplitudes) {
  if (steps_done == 0) sums_ = {};
  const std::size_t count = std::max(amplitudes.size(), sums_.peaks.size());
  sums_.projections.resize(count);
  sums_.peaks.resize(count);
  const double weight = weight_of(steps_done);
  base::for_each_nonzero(amplitudes, [&](std::size_t source, double amplitude) {
    sums_.projections[source] += weight * amplitude;
    sums_.peaks[source] = std::max(sums_.peaks[source], std::abs(amplitude));
  });
}

// Errors of round-off add up as the root of the steps.
std::string FiredSources::compare(const Solver& solver, std::int64_t steps_done) {
  auto stored = std::exchange(stored_, {});
  if (!stored || !solver.advance || steps_done == 0) return "";
  const std::size_t count = std::max(stored->peaks.size(), sums_.peaks.size());
  Sums now = sums_;
  for (auto* each : {&now.projections, &now.peaks, &stored->projections, &stored->peaks})
    each->resize(count);
  const double share = std::max(kMostChange, 0x1p-22 * std::sqrt(static_cast<double>(steps_done)));
  for (std::size_t source = 0; source < count; ++source) {
    const double change = std::abs(now.projections[source] - stored->projections[source]);
    if (!(change <= share * std::max(now.peaks[source], stored->peaks[source])))
      return fmt::format("source {}, counted from 0, had other amplitudes", source);
  }
  return "";
}

}  // namespace sbx::run
