#include "verify/traces/stored_audit.hpp"

#include <algorithm>
#include <numeric>

#include "base/serial.hpp"

namespace sbx::run {
namespace {

using Serial = base::Serial<base::Integers::fixed>;

constexpr std::uint8_t kFormatVersion = 3;
constexpr std::int64_t kBins = 64;

}  // namespace

void Schedule::note(std::int64_t steps_done, double allowance, double rounding,
                    std::uint64_t places) {
  if (steps_done == 1) *this = {};
  noise.resize(kBins);
  round_off.resize(kBins);
  for (; steps_done > bin_steps * kBins; bin_steps *= 2) {
    for (auto* bins : {&noise, &round_off}) {
      for (std::int64_t i = 0; i < kBins; ++i)
        (*bins)[i] = 2 * i < kBins ? (*bins)[2 * i] + (*bins)[2 * i + 1] : 0;
    }
  }
  noise[(steps_done - 1) / bin_steps] += allowance;
  round_off[(steps_done - 1) / bin_steps] += rounding;
  ++steps;
  if (allowance == 0) return;
  has_moved = has_moved || (layout != 0 && layout != places);
  layout = places;
}

double Schedule::weight(std::int64_t age) const {
  const auto bin = (steps - age) / bin_steps;
  const auto width = static_cast<double>(std::min(bin_steps, steps - bin * bin_steps));
  double most = 0;
  for (const auto* bins : {&noise, &round_off}) {
    const double mean = std::reduce(bins->begin(), bins->end()) / static_cast<double>(steps);
    if (mean > 0) most = std::max(most, bins->at(bin) / width / mean);
  }
  return most;
}

std::vector<std::byte> StoredAudit::write() const {
  std::vector<std::byte> bytes;
  bytes.reserve(2 * hearing.test_state.size());  // Growing would copy it once more.
  base::ByteWriter out(bytes);
  out.put(kFormatVersion);
  Serial::write(out, *this);
  Serial::write(out, hearing.youth);
  Serial::write(out, Hearing::later_fields(hearing));
  Serial::write(out, units_of_waves);
  return bytes;
}

StoredAudit StoredAudit::read(std::span<const std::byte> bytes) {
  base::ByteReader in(bytes, "audit");
  const auto version = in.get<std::uint8_t>();
  if (version < 1 || version > kFormatVersion) in.fail("a newer sbx wrote it");
  StoredAudit stored;
  Serial::read(in, stored);
  if (version > 1) Serial::read(in, stored.hearing.youth);
  if (auto later = Hearing::later_fields(stored.hearing); version > 2) Serial::read(in, later);
  if (version > 2) Serial::read(in, stored.units_of_waves);
  in.expect_end();
  const Schedule& schedule = stored.schedule;
  const Hearing& hearing = stored.hearing;
  const auto bins = schedule.steps > 0 ? kBins : 0;
  if (schedule.bin_steps < 1 || schedule.bin_steps >> 55 != 0 || schedule.steps < 0 ||
      schedule.steps > schedule.bin_steps * kBins || std::ssize(schedule.noise) != bins ||
      std::ssize(schedule.round_off) != bins || hearing.last_reading < 0 ||
      hearing.last_reading > hearing.age) {
    in.fail("no such step");
  }
  return stored;
}

}  // namespace sbx::run
