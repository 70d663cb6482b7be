#include "codec/strip/loudness.hpp"

#include <cmath>
#include <set>

#include "base/square.hpp"

namespace sbx::codec::strip {

void Loudness::note_sent(const Site& site, std::uint64_t step, double squares, double share,
                         double noise_rms) {
  const auto values = static_cast<double>(volume(site.box.extent));
  sent_[{site.receiver, site.chunk}] = {step, squares, values / share * base::square(noise_rms)};
}

void Loudness::note_received(const Site& site, std::uint64_t step, double squares) {
  received_[{site.sender, site.chunk}] = {step, squares};
}

double Loudness::over_noise(std::uint64_t step) {
  const auto measured = (step - 1) / kPeriod * kPeriod;
  // In a measured step the notes are being replaced.
  if (measured_ != measured && !is_measured_in(step)) {
    measured_ = measured;
    over_noise_ = add_up(measured);
  }
  return measured_ == measured ? over_noise_ : 0;
}

double Loudness::add_up(std::uint64_t step) const {
  double squares = 0;
  double noise_squares = 0;
  std::set<int> senders;
  for (const auto& [site, note] : received_) {
    senders.insert(site.first);
    if (note.step == step) squares += note.squares;
  }
  if (!senders.empty()) squares /= static_cast<double>(senders.size());
  for (const auto& [site, note] : sent_) {
    noise_squares += note.noise_squares;
    if (note.step == step) squares += note.squares;
  }
  const double ratio = std::sqrt(squares / noise_squares);
  return std::isfinite(ratio) ? ratio : 0;
}

}  // namespace sbx::codec::strip
