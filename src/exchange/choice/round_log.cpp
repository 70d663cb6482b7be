#include "exchange/choice/round_log.hpp"

#include <fmt/format.h>

#include "base/environment.hpp"
#include "sbx/error.hpp"

namespace sbx::exchange {
namespace {

const char* name_of(const Setting& setting) {
  if (!setting.effort) return "raw";
  return setting.effort == codec::Effort::full ? "transform" : "packed";
}

}  // namespace

RoundLog::RoundLog(int rank) : path_(rank == 0 ? base::environment_text("SBX_AUTO_LOG") : "") {
  if (!path_.empty()) lines_.open(path_, std::ios::app);
}

void RoundLog::write(std::int64_t step, const Setting& setting, const Observation& seen,
                     bool link_timed) {
  if (path_.empty() || seen.bytes_raw <= 0) return;
  lines_
      << fmt::format(
             R"({{"step":{},"level":"{}","step_s":{:.4g},"solver_s":{:.4g},"work_s":{:.4g},)"
             R"("bytes_raw":{},"bytes_sent":{},"link_s_per_byte":{:.4g},"lossy":{},"link_timed":{}}})",
             step, name_of(setting), seen.step_s, seen.solver_s, seen.work_s, seen.bytes_raw,
             seen.bytes_sent, setting.link_s_per_byte, seen.lossy > 0, link_timed)
      << std::endl;
  if (lines_) return;
  throw Error(Exit::halted, fmt::format("cannot write to {}, which SBX_AUTO_LOG names", path_));
}

}  // namespace sbx::exchange
