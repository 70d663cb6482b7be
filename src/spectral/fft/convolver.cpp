#include "spectral/fft/convolver.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <string>

#include "base/assert.hpp"

namespace sbx::spectral::fft {
namespace {

constexpr int kMostFields = 64;
constexpr int kHighestDerivative = 16;

std::string fault_of(const std::vector<FftTerm>& terms) {
  std::set<int> inputs;
  std::set<int> outputs;
  for (const auto& [from, to, symbol] : terms) {
    if (std::min(to, from) < 0 || std::max(to, from) >= kMostFields)
      return fmt::format("a term's fields must be numbered from 0 to {}", kMostFields - 1);
    const auto [least, most] = std::ranges::minmax(symbol.derivative);
    if (least < 0 || most > kHighestDerivative)
      return fmt::format("a symbol's derivatives must be from 0 to {}", kHighestDerivative);
    const auto [x, y, z] = symbol.shift_cells;
    if (!std::isfinite(symbol.scale + x + y + z))
      return "a symbol's scale and shifts must be finite";
    inputs.insert(from);
    outputs.insert(to);
  }
  if (terms.empty()) return "an operator needs at least one term";
  if (*inputs.rbegin() >= std::ssize(inputs) || *outputs.rbegin() >= std::ssize(outputs))
    return "an operator's inputs and outputs must each be numbered from 0, with no gap";
  return {};
}

/// What must be the same on every rank.
std::string describe(const std::vector<FftTerm>& terms) {
  std::string text;
  for (const auto& [from, to, symbol] : terms) {
    text += fmt::format("{} {} {} {} {} {:d}{:d};", to, from, symbol.scale,
                        fmt::join(symbol.derivative, " "), fmt::join(symbol.shift_cells, " "),
                        static_cast<bool>(symbol.radial), static_cast<bool>(symbol.any));
  }
  return text;
}

/// Calls `visit(line, across, kz)` with the wavenumbers of each line of the bundle.
template <class R, class Visit>
void for_each_line(const Bundle<R>& bundle, const Band& band, const Across& across,
                   const Visit& visit) {
  for (std::int64_t first = 0; const auto& [row, column, count] : bundle.halves) {
    for (std::int64_t i = 0; i < count; ++i)
      visit(first + i, across.indices.empty() ? row : across.indices[row],
            band.first_kz + column + i);
    first += Bundle<R>::kHalf;
  }
}

}  // namespace

template <class R>
Convolver<R>::Convolver(Stages<R>& stages, const std::vector<FftTerm>& terms) : stages_(&stages) {
  const auto& comm = stages.comm();
  const auto& pencils = stages.pencils();
  const auto mine = describe(terms);
  comm.refuse_together(comm.broadcast(mine, 0) == mine ? fault_of(terms)
                                                       : "the ranks give the FFT different terms");
  const auto room = [&](Buffers& buffers, int field) {
    buffers.resize(std::max<std::size_t>(buffers.size(), field + 1));
    buffers[field].resize(std::max(pencils.grid[kX], pencils.grid[kY]));
  };
  bool finite = true;
  for (const auto& [from, to, symbol] : terms) {
    const bool first = to >= std::ssize(lines_) || lines_[to].empty();
    auto& part = parts_.emplace_back(
        Part{static_cast<std::size_t>(to), static_cast<std::size_t>(from),
             Formula(symbol, pencils, stages.client_spacing(), sizeof(R) == 4 ? 2e-10 : 1e-14),
             first ? Write::replace : Write::add});
    part.gains.polynomial = part.formula.polynomial();
    part.gains.real = part.formula.real();
    smooth_ = smooth_ && part.formula.smooth();
    room(in_, from);
    room(spectra_, from);
    room(lines_, to);
    room(blocks_, to);
  }
  for (std::size_t part = 0; part < parts_.size(); ++part) {
    if (parts_[part].formula.smooth()) continue;
    for (const auto& band : pencils.columns) finite = tabulate(part, band) && finite;
  }
  comm.refuse_together(
      finite ? "" : "a symbol is not finite at every wavenumber; give it a value at k = 0 too");
  smooth_ = comm.all_reduce(static_cast<int>(smooth_), MPI_MIN) != 0;
}

template <class R>
bool Convolver<R>::tabulate(std::size_t part, const Band& band) {
  const auto& pencils = stages_->pencils();
  const auto& x = factors(kX, pencils.grid[kX])[part];
  const auto& y = factors(kY, pencils.grid[kY])[part];
  const auto& z = factors(kZ, pencils.grid[kZ])[part];
  bool finite = true;
  stages_->sweep(band, kX, [&](const Bundle<R>& bundle) {
    auto& table = parts_[part].tables[band.first_kz];
    table.resize(table.size() + x.size());
    const auto points = std::span(table).last(x.size());
    const Across across{pencils.grid[kY], pencils.own_ky()};
    for_each_line(bundle, band, across, [&](auto line, auto ky, auto kz) {
      for (std::int64_t kx = 0; kx < std::ssize(x); ++kx) {
        const std::complex<R> gain(parts_[part].formula.rest({kx, ky, kz}) * x[kx].value *
                                   y[ky].value * z[kz].value);
        points[kx].re.line[line] = gain.real();
        points[kx].im.line[line] = gain.imag();
        finite = finite && std::isfinite(gain.real()) && std::isfinite(gain.imag());
      }
    });
    stages_->run().still_working();
  });
  return finite;
}

template <class R>
std::vector<std::vector<double>> Convolver<R>::taps(std::size_t output, int axis,
                                                    std::int64_t n) const {
  std::vector<std::vector<double>> family;
  for (const auto& part : parts_) {
    if (part.to != output) continue;
    for (auto& taps : part.formula.taps(axis, n)) family.push_back(std::move(taps));
  }
  return family;
}

template <class R>
auto Convolver<R>::factors(int axis, std::int64_t n) -> const std::vector<std::vector<Factor>>& {
  auto& all = factors_[{axis, n}];
  while (all.size() < parts_.size()) all.push_back(parts_[all.size()].formula.factors(axis, n));
  return all;
}

template <class R>
void Convolver<R>::choose_lines(const Bundle<R>& bundle, const Band& band, const Across& across) {
  axis_ = bundle.axis;
  length_ = band.extent[axis_];
  const auto& others = factors(1 - axis_, across.n);
  const auto& z = factors(kZ, stages_->pencils().grid[kZ]);
  for (std::size_t i = 0; i < parts_.size(); ++i) {
    auto& part = parts_[i];
    if (!part.formula.smooth()) {
      part.table =
          std::span(part.tables.at(band.first_kz)).subspan(bundle.number * length_, length_);
      continue;
    }
    for_each_line(bundle, band, across, [&](auto line, auto k, auto kz) {
      part.gains.lines[line] = {others[i][k].value * z[i][kz].value, others[i][k].s + z[i][kz].s};
    });
  }
}

template <class R>
void Convolver<R>::convolve(Range range, Buffers& results) {
  SBX_ASSERT(smooth_ || (axis_ == kX && range.size == stages_->pencils().grid[kX]));
  auto& transform = stages_->transform(range.size);
  const auto& along = factors(axis_, range.size);
  for (std::size_t i = 0; i < in_.size(); ++i)
    transform.forward(&in_[i][range.start], spectra_[i].data());
  for (std::size_t i = 0; i < parts_.size(); ++i) {
    auto& part = parts_[i];
    const auto* in = spectra_[part.from].data();
    auto* out = results[part.to].data();
    part.gains.points = along[i];
    part.formula.smooth() ? part.gains.apply(in, out, part.write)
                          : Gains<R>::apply(part.table, in, out, part.write);
  }
  for (auto& result : results) transform.backward(result.data(), result.data());
}

template class Convolver<float>;
template class Convolver<double>;

}  // namespace sbx::spectral::fft
