#include "verify/verdict/stored.hpp"

#include <algorithm>

#include "base/serial.hpp"

namespace sbx::run {
namespace {

using Serial = base::Serial<base::Integers::fixed>;

constexpr std::uint8_t kFormatVersion = 4;

bool is_well_formed(const ByPlane<float>& shares) {
  const auto fits = [](const std::vector<float>& line, std::int64_t planes) {
    return planes > 0 && std::ssize(line) == entries_for(planes) &&
           std::ranges::all_of(line, [](float share) { return share >= 0 && share <= 1; });
  };
  return std::ranges::equal(shares.entries, shares.grid, fits);
}

}  // namespace

std::int64_t LegLog::steps_in_arrays() const {
  const auto leg = std::ranges::find(legs, in_arrays, &Leg::name);
  std::int64_t steps = 0;
  if (leg == legs.end()) return steps;
  for (const Leg::Reading& reading : leg->readings) steps += reading.taken;
  return steps;
}

std::vector<std::byte> StoredVerdict::write() const {
  std::vector<std::byte> bytes;
  bytes.reserve(2 * test_state.size());  // Growing would copy it once more.
  base::ByteWriter out(bytes);
  out.put(kFormatVersion);
  Serial::write(out, *this);
  out.put(static_cast<std::uint8_t>(progress.is_long_coda));
  out.put(progress.first);
  out.put(progress.lowest_mean);
  Serial::write(out, progress.draws);
  Serial::write(out, round_off);
  Serial::write(out, history);
  out.put(amplitude);
  Serial::write(out, balance);
  return bytes;
}

StoredVerdict StoredVerdict::read(std::span<const std::byte> bytes) {
  base::ByteReader in(bytes, "verdict");
  const auto version = in.get<std::uint8_t>();
  if (version < 1 || version > kFormatVersion) in.fail("a newer sbx wrote it");
  StoredVerdict stored;
  Serial::read(in, stored);
  TierProgress& progress = stored.progress;
  if (version > 1) progress.is_long_coda = in.get<std::uint8_t>() != 0;
  if (version > 2) {
    progress.first = in.get<double>();
    progress.lowest_mean = in.get<double>();
    Serial::read(in, progress.draws);
  }
  if (version > 3) Serial::read(in, stored.round_off);
  version > 3 ? Serial::read(in, stored.history) : stored.history.forget();
  if (version > 3) {
    stored.amplitude = in.get<double>();
    Serial::read(in, stored.balance);
  }
  in.expect_end();
  if (!std::ranges::all_of(stored.round_off.shares, is_well_formed)) in.fail("no such map");
  if (!stored.history.is_well_formed()) in.fail("no such history");
  if (stored.tier > Verdict::Tier::twin || progress.trying > Verdict::Tier::twin ||
      progress.trying < Verdict::Tier::faded || progress.age < 0 || progress.draws.count < 0) {
    in.fail("no such tier");
  }
  return stored;
}

}  // namespace sbx::run
