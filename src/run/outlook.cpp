// The part of `Run::Impl` that tells the progress line what is to come. Nothing here is collective.
#include <fmt/format.h>

#include "run/impl.hpp"

namespace sbx {

std::string Run::Impl::why_auto_sends_raw() const {
  if (options_.compress != Compress::automatic || exchanger_.plans() == 0 ||
      (mode().exact_for_good() && !block_bounds_.is_set()))
    return "";
  const double s_per_byte = exchanger_.link_s_per_byte();
  if (s_per_byte == 0) return "nothing crosses between machines";
  const auto link = fmt::format("the link carries {:.0f} MB/s for a rank", 1e-6 / s_per_byte);
  if (!exchanger_.compresses()) return link + ", so coding would take more time than it saves";
  if (mode().kind() != run::Mode::Kind::put_off || block_bounds_.is_set()) return "";
  return link + ", so coding is not sure to save the time that its checks take";
}

run::Outlook Run::Impl::outlook() {
  constexpr double kStepsToIdentify = 30;
  constexpr double kStepsToPrice = 70;
  const auto& findings = checks_.findings();
  const run::Precedent* precedent = checks_.precedent();
  const bool is_checking = progress_->phase() == run::Phase::checks;
  const bool will_lose = is_checking && !mode().exact_for_good() && exchanger_.compresses();
  const bool has_sweep = will_lose && !solver_.advance && !options_.validated;
  const bool may_balance =
      is_checking || !findings || findings->conserves || findings->has_net_input ||
      (precedent != nullptr && (precedent->twin.holds || precedent->kick.holds));
  const double fresh_checks = kStepsToIdentify + (will_lose ? kStepsToPrice : 0) +
                              (has_sweep ? static_cast<double>(last_step_) : 0);
  const double copies = stores_ ? options_.checkpoint.copies - 1 : 0;
  return {.work = {.steps_done = steps_done(),
                   .last_step = last_step_,
                   .check_steps = step_ > 0 && step_ == first_step_ ? 0 : fresh_checks,
                   .is_lossy = will_lose || mode().lossy() || ledger().spent() > 0,
                   .has_audit = recorder_ != nullptr,
                   .has_verdict = !options_.validated,
                   .has_twin = !may_balance,
                   .last_save_s =
                       copies * static_cast<double>(state_.bytes()) * exchanger_.link_s_per_byte()},
          .step = step_,
          .link_s_per_byte = exchanger_.link_s_per_byte() / comm_.size(),
          .why_raw = why_auto_sends_raw(),
          .statistics = statistics()};
}

}  // namespace sbx
