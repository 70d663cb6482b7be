// Any bytes are either refused, or give segments, a noise and an audit that can be written and read
// again.
#include <cstddef>
#include <cstdint>

#include "sbx/error.hpp"
#include "verify/traces/noise.hpp"
#include "verify/traces/samples.hpp"
#include "verify/traces/stored_audit.hpp"

namespace {

template <class Read, class Use>
void if_accepted(const Read& read, const Use& use) {
  bool accepted = false;
  try {
    const auto result = read();
    accepted = true;
    use(result);
  } catch (const sbx::Error&) {
    if (accepted) throw;
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace run = sbx::run;
  const auto bytes = std::as_bytes(std::span(data, size));
  if_accepted([&] { return run::read_segments(bytes); },
              [](const auto& segments) {
                std::vector<std::byte> again;
                sbx::base::ByteWriter out(again);
                for (const auto& segment : segments) segment.write(out);
                run::read_segments(again);
              });
  if_accepted([&] { return run::TraceNoise::read(bytes); },
              [](const auto& noise) {
                run::bearable_exposure(run::TraceNoise::read(noise.write()), noise.level, {}, 1e-3);
              });
  if_accepted([&] { return run::StoredAudit::read(bytes); },
              [](const auto& audit) {
                const auto schedule = run::StoredAudit::read(audit.write()).schedule;
                if (schedule.steps > 0) std::ignore = schedule.weight(1);
              });
  return 0;
}
