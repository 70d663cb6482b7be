#include "spectral/fft/terms.hpp"

#include <algorithm>

namespace sbx::spectral::fft {
namespace {

/// For a line of `n` in this basis. It is empty if they are all 0.
std::vector<Factor> factors_of(const Formula& formula, int axis, Basis basis, std::int64_t n) {
  auto all = formula.factors(axis, basis == Basis::waves ? n : 2 * n);
  all.resize(n);
  for (auto& [value, s] : std::span(all).first(basis == Basis::waves ? 0 : n))
    value = static_cast<double>(2 * n) * (basis == Basis::cosines ? value.real() : -value.imag());
  if (std::ranges::all_of(all, [](const Factor& factor) { return factor.value == 0.0; }))
    all.clear();
  return all;
}

}  // namespace

template <class R>
Terms<R>::Terms(const Convolver<R>& convolver, const Pencils& pencils, int axis,
                std::span<const std::int64_t> ky, Which which)
    : axis_(axis) {
  const auto usual = axis == kX ? Basis::waves : Basis::cosines;
  for (std::size_t output = 0; output < convolver.outputs(); ++output)
    channels_.push_back({output, usual});
  for (const auto& term : convolver.parts()) {
    const Formula& formula = term.formula;
    if (which == Which::with_edges && !formula.varies_along(axis)) continue;
    const auto add = [&](Channel channel, std::vector<Factor> across) {
      if (across.empty()) return;
      const std::size_t number = std::ranges::find(channels_, channel) - channels_.begin();
      if (number == channels_.size()) channels_.push_back(channel);
      const bool real = formula.real_along(kZ) && (axis == kY || formula.real_along(kY));
      parts_.push_back({number, term.from, &formula, std::move(across),
                        formula.factors(kZ, pencils.grid[kZ]), real});
      parts_.back().gains.polynomial = formula.polynomial();
    };
    if (axis == kY) {
      for (const auto basis : {Basis::cosines, Basis::sines})
        add({term.to, basis}, factors_of(formula, kX, basis, pencils.block[kX]));
      continue;
    }
    const auto all = formula.factors(kY, pencils.grid[kY]);
    std::vector<Factor> across;
    for (const auto k : ky) across.push_back(all[k]);
    add({term.to, usual}, std::move(across));
  }
}

template <class R>
void Terms<R>::round(std::uint64_t key) {
  for (auto& part : parts_) {
    if (part.suits_float) part.gains.stretch = 1 + static_cast<double>(key >> 11) * 0x1p-53;
  }
}

template <class R>
void Terms<R>::choose_lines(const Bundle<R>& bundle, const Band& band) {
  for (auto& part : parts_) {
    bundle.for_each_line(band, [&](auto line, auto across, auto kz) {
      part.gains.lines[line] = part.across[across] * part.z[kz];
    });
  }
}

template <class R>
bool Terms<R>::apply(std::size_t channel, Basis basis, Range range, const Buffers<R>& inputs,
                     Point<R>* sum) {
  auto how = Write::replace;
  for (auto& part : parts_) {
    if (part.channel != channel) continue;
    const auto [along, fresh] = part.along.try_emplace({basis, range.size});
    if (fresh) along->second = factors_of(*part.formula, axis_, basis, range.size);
    if (along->second.empty()) continue;
    part.gains.points = along->second;
    part.gains.real = part.real_lines && (basis != Basis::waves || part.formula->real_along(axis_));
    part.gains.apply(&inputs[part.from][range.start], sum, std::exchange(how, Write::add));
  }
  return how == Write::add;
}

template class Terms<float>;
template class Terms<double>;

}  // namespace sbx::spectral::fft
