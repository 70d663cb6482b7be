#include "verify/ladder.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "verify/certificates.hpp"
#include "verify/identity.hpp"

namespace sbx::run {
namespace {

struct CertifiedLadder {
  static constexpr const char* kName = "ladder";
  static constexpr Scope kScope = Scope::run;

  Ladder::Rungs rungs;
  std::uint64_t local_bits = 0;
  Sketch first;
  Sketch residual;
  static auto fields(auto& s) { return std::tie(s.rungs, s.local_bits, s.first, s.residual); }
};

/// The sizes follow the sources, which the medium around them makes louder or fainter.
bool are_close(const Ladder::Rungs& a, const Ladder::Rungs& b) {
  return std::ranges::all_of(
      std::array{a.lowest / b.lowest, a.first / b.first, a.second / b.second, a.top / b.top},
      [](double ratio) { return ratio >= 0.25 && ratio <= 4; });
}

}  // namespace

Ladder::Ladder(Trial& trial, const Identity& identity, const Findings& findings,
               const Sketch& source, const Rungs& rungs)
    : trial_(&trial),
      identity_(&identity),
      source_(&source),
      rungs_(rungs),
      local_(trial, identity, findings),
      takes_short_route_(trial.has_short_route()) {}

// On a link that is too fast to compress for, a local step saves nothing. A certificate has the
// exact route's round-off.
void Ladder::seek_certificate(const Sketch& lowest) {
  const exchange::Exchanger& exchanger = trial_->exchanger();
  if (exchanger.plans() == 0 || !exchanger.compresses() || exchanger.takes_lossy_routes()) return;
  trial_->stage(
      "ladder's certificate", [&] { find_certificate(lowest); }, missing_key_, first_, residual_);
}

void Ladder::find_certificate(const Sketch& lowest) {
  local_bits(rungs_.lowest, {1});
  State& state = trial_->state();
  state.scale(1 / rungs_.lowest);
  missing_key_ = Certificates::key_of(state.digest(), state.layout(), identity_->typical_step,
                                      identity_->sizes);
  const auto found = trial_->subject().certificates->find<CertifiedLadder>(*missing_key_);
  if (!found || !are_close(found->rungs, rungs_) || !is_round_off(found->first - lowest) ||
      !is_locally_linear() || found->local_bits != local_bits(found->rungs)) {
    return;
  }
  first_ = found->first;
  residual_ = found->residual;
  missing_key_.reset();
}

const Sketch& Ladder::first() {
  if (!first_) first_ = answer(rungs_.first, {1});
  return *first_;
}

const Sketch& Ladder::residual() {
  if (!residual_) {
    const Sketch both = first() + answer(rungs_.second, {2});
    residual_ = both - answer(rungs_.top, {1, 2});
  }
  return *residual_;
}

void Ladder::take_exact_route() {
  takes_short_route_ = false;
  first_.reset();
  residual_.reset();
}

void Ladder::certify() {
  if (!missing_key_) return;
  trial_->stage("local ladder", [this, key = *missing_key_] {
    trial_->subject().certificates->issue(
        key, CertifiedLadder{rungs_, local_bits(rungs_), first(), residual()});
  });
}

Sketch Ladder::answer(double amplitude, Seeds seeds) {
  Sketch response;
  const auto take = [&] {
    response =
        trial_->response(*source_, identity_->typical_step, identity_->sizes, amplitude, seeds);
  };
  // Repeated rungs may be compressed, if all that they send is linear in the state. That can only
  // raise their residual, which then brings the exact test.
  exchange::Exchanger& exchanger = trial_->exchanger();
  const bool may_compress = exchanger.takes_lossy_routes() && trial_->may_be_rough() &&
                            identity_->keeps_no_exchange && identity_->local.exchanges > 0;
  exchanger.coarsen(may_compress ? 64 * trial_->subject().precision : 0);
  trial_->stage(
      fmt::format("rung {}", amplitude), [&] { trial_->by_short_route(takes_short_route_, take); },
      response);
  exchanger.coarsen(0);
  return response;
}

std::uint64_t Ladder::local_bits(double amplitude, Seeds seeds) {
  const std::int64_t n = identity_->typical_step;
  trial_->load_rest();
  for (const auto seed : seeds) trial_->add_probe(identity_->sizes, amplitude, seed);
  if (trial_->subject().solver->advance) trial_->silence(n);
  const auto echo = local_.take(amplitude, [&] { trial_->step(n); });
  trial_->silence({});
  return trial_->subject().comm->all_reduce(echo.digest, MPI_BXOR);
}

std::uint64_t Ladder::local_bits(const Rungs& rungs) {
  const auto first = local_bits(rungs.first, {1});
  const auto second = local_bits(rungs.second, {2});
  return Certificates::key_of(first, second, local_bits(rungs.top, {1, 2}));
}

// With this shot's sources, which may switch on a term that is not linear.
bool Ladder::is_locally_linear() {
  const std::int64_t n = identity_->typical_step;
  Sketch source;
  local_.locally(0, [&] { source = trial_->source(n); });
  const auto at = [&](double amplitude, Seeds seeds) {
    Sketch result;
    local_.locally(
        0, [&] { result = trial_->response(source, n, identity_->sizes, amplitude, seeds); });
    return result;
  };
  const Sketch lowest = at(rungs_.lowest, {1});
  const Sketch first = at(rungs_.first, {1});
  if (!is_round_off(first - lowest)) return false;
  const Sketch both = first + at(rungs_.second, {2});
  return is_round_off(both - at(rungs_.top, {1, 2}));
}

bool Ladder::is_round_off(const Sketch& residual) const {
  return residual.misfit() <= round_off_share(trial_->subject().precision);
}

}  // namespace sbx::run
