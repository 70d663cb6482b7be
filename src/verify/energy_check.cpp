#include "verify/energy_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>
#include <vector>

#include "verify/certificates.hpp"
#include "verify/local_steps.hpp"

namespace sbx::run {
namespace {

constexpr double kLouder = 64;

/// The unit to go by, if a report was `ratio` times the energy. Two definitions of one energy
/// differ most for a rough state, and too high a unit only costs bits.
double safe_unit(double ratio) { return ratio > 0.25 && ratio < 1.02 ? 1 : ratio; }

double level_of(const Trial& trial) { return std::max(16 * trial.subject().precision, 1e-11); }

struct Energies {
  double before = 0;
  double after = 0;
  std::optional<Energy> report{};

  [[nodiscard]] double change() const { return std::abs(after / before - 1); }
};

// The first is taken at another size than any other energy, which shows a root or another power.
Energies around_a_step(Trial& trial, const Identity& identity, Findings& findings, bool rough) {
  const auto energy = [&](double amplitude) {
    return rough ? trial.rough_energy(amplitude) : trial.energy(amplitude);
  };
  const double amplitude = findings.amplitude;
  trial.load_rest();
  trial.add_probe(identity.sizes, amplitude);
  Energies energies;
  const bool sends = trial.exchanger().sends_in(
      [&] { energies.before = energy(amplitude / kLouder) / (kLouder * kLouder); });
  findings.energy_is_dear = trial.subject().comm->all_reduce(sends ? 1 : 0, MPI_MAX) > 0;
  rough ? trial.rough_step(identity.typical_step) : trial.step(identity.typical_step);
  if (trial.subject().solver->report) energies.report = trial.report();
  energies.after = energy(amplitude);
  return energies;
}

// A rank may rightly give 0, if another gives its part.
bool leaves_ranks_out(Trial& trial, const Identity& identity) {
  const bool mute = trial.last_share() == 0 && trial.state().bytes() > 0;
  if (trial.subject().comm->all_reduce(mute ? 1 : 0, MPI_MAX) == 0) return false;
  trial.load_rest();
  if (mute) trial.add_probe(identity.sizes, 1);
  return trial.energy() == 0;
}

double reported(const Energy& report, const Findings& findings) {
  return report.energy / findings.amplitude / findings.amplitude;
}

bool is_quadratic_form(Trial& trial, const Identity& identity, Findings& findings) {
  // Only a test to round-off shows that the energy is the scheme's own, unless it has a net input.
  Energies energies =
      around_a_step(trial, identity, findings, trial.subject().solver->report != nullptr);
  double level = level_of(trial);
  findings.has_net_input = energies.report && energies.report->net_input;
  if (findings.has_net_input) {
    level = kRoughShare / 10;
  } else if (energies.report && energies.change() < kRoughShare) {
    energies = around_a_step(trial, identity, findings, false);
  }
  findings.conserves = energies.change() <= level;

  double expected = std::reduce(findings.shares.begin(), findings.shares.end());
  // The shares were scaled as squares, so a root may match them by chance.
  if (energies.after > 8 * energies.before) {
    trial.load_rest();
    trial.add_probe(identity.sizes, 1);
    expected = trial.energy();
  }
  if (!(energies.before > expected / 8 && energies.before < expected * 8)) {
    findings.why_exact = fmt::format(
        "the energy is no quadratic form: a state {} times as large has {:.3g} times as much. Give "
        "the sum of squares, with no root and no other power",
        kLouder, kLouder * kLouder * energies.before / expected);
    return false;
  }
  if (leaves_ranks_out(trial, identity)) {
    findings.why_exact = "the energy leaves out what some ranks hold. Each must give its own share";
    return false;
  }
  findings.report_unit = 1;
  if (!energies.report) return true;
  const double report = reported(*energies.report, findings);
  findings.report_unit = safe_unit(report / energies.after);
  if (findings.report_unit > 0 && std::isfinite(findings.report_unit)) return true;
  findings.why_exact =
      fmt::format("report gave {:.3g} for a state whose energy is {:.3g}", report, energies.after);
  return false;
}

/// What that adds to the findings.
struct CertifiedEnergy {
  static constexpr const char* kName = "energy";
  static constexpr Scope kScope = Scope::run;

  bool energy_is_dear = false;
  bool has_net_input = false;
  bool conserves = false;
  double report_unit = 0;
  static auto fields(auto& s) {
    return std::tie(s.energy_is_dear, s.has_net_input, s.conserves, s.report_unit);
  }
};

}  // namespace

double energy_change(Trial& trial, std::int64_t n, double amplitude) {
  const double before = trial.energy(amplitude);
  trial.step(n);
  return std::abs(trial.energy(amplitude) / before - 1);
}

bool conserves_probe(Trial& trial, const Identity& identity) {
  const double amplitude = 0x1p30 * identity.amplitude;
  trial.load_rest();
  trial.add_probe(identity.sizes, amplitude);
  return energy_change(trial, identity.typical_step, amplitude) <= level_of(trial);
}

double measure_report_unit(Trial& trial, const Identity& identity, Findings& findings) {
  if (!trial.subject().solver->report) return 1;
  const Energies energies = around_a_step(trial, identity, findings, true);
  return energies.report ? safe_unit(reported(*energies.report, findings) / energies.after) : 1;
}

void check_energy(Trial& trial, const Identity& identity, Findings& findings,
                  std::optional<std::uint64_t> key) {
  Certificates& certificates = *trial.subject().certificates;
  if (const auto found = key ? certificates.find<CertifiedEnergy>(*key) : std::nullopt) {
    CertifiedEnergy::fields(findings) = CertifiedEnergy::fields(*found);
  } else if (is_quadratic_form(trial, identity, findings) && key) {
    CertifiedEnergy made;
    CertifiedEnergy::fields(made) = CertifiedEnergy::fields(findings);
    certificates.issue(*key, made);
  }
}

std::optional<std::uint64_t> digest_of_energy(Trial& trial, const Identity& identity,
                                              const Findings& findings) {
  const LocalSteps local(trial, identity, findings);
  const double amplitude = findings.amplitude;
  std::vector<double> shares;
  const auto add_energy = [&](double size) {
    local.locally(size, [&] { trial.energy(amplitude / size); });
    shares.push_back(trial.last_share());
  };
  local.load_probe(amplitude);
  add_energy(kLouder);
  if (findings.linear_in_sources) trial.silence(identity.typical_step);
  local.locally(amplitude, [&] { trial.step(identity.typical_step); });
  trial.silence({});
  bool has_net_input = false;
  if (trial.subject().solver->report) {
    // Its exchanges are real, since its first call may keep what they deliver.
    has_net_input = trial.report().net_input.has_value();
    shares.push_back(trial.last_share() / amplitude / amplitude);
  }
  add_energy(1);

  const comm::Communicator& comm = *trial.subject().comm;
  if (!std::isfinite(comm.all_reduce(std::reduce(shares.begin(), shares.end()), MPI_SUM)))
    return {};
  auto digest = Certificates::key_of(comm.rank(), has_net_input);
  for (const double share : shares) {
    // Its last digits are left out, since a sum may be taken in any order.
    int exponent = 0;
    const auto digits = static_cast<float>(std::frexp(share, &exponent));
    digest = Certificates::key_of(digest, digits, exponent);
  }
  return comm.all_reduce(digest, MPI_BXOR);
}

}  // namespace sbx::run
