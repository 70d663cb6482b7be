#include "input/wavelet_file.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "model/model.hpp"

namespace wave {
namespace {

double stated_interval_s(const WaveletFile& file) {
  if (file.interval_s) return *file.interval_s;
  throw bad_input("{} has no column time_s, so give wavelet.interval_s", file.table.path.string());
}

SampledWavelet from_npy(const WaveletFile& from) {
  const auto name = from.table.path.string();
  const std::string& file = *from.table.bytes;
  const auto header = parse_npy_header(file.substr(0, kMaxNpyHeaderBytes), name);
  if (header.shape.size() != 1) {
    throw bad_input("{} has the shape [{}], but a wavelet has one dimension", name,
                    fmt::join(header.shape, ", "));
  }
  const auto room = std::ssize(file) - header.data_offset;
  if (room < 0 || header.shape[0] > room / header.type.bytes)
    throw bad_input("{} is cut off", name);
  const auto bytes = std::as_bytes(std::span(file))
                         .subspan(header.data_offset, header.shape[0] * header.type.bytes);
  SampledWavelet wavelet{0, stated_interval_s(from), std::vector<double>(header.shape[0])};
  decode_samples(header.type, bytes, wavelet.samples);
  for (std::size_t i = 0; i < wavelet.samples.size(); ++i) {
    if (!std::isfinite(wavelet.samples[i]))
      throw bad_input("{}: sample {} is {}", name, i, wavelet.samples[i]);
  }
  return wavelet;
}

/// Times are rounded when they are printed, but a row that is missing must not pass for that.
void require_even_times(const Table& table, const SampledWavelet& wavelet) {
  constexpr double kSlack = 0.01;
  const auto time_s = [&](std::size_t row) { return table.at(row, "time_s"); };
  const auto require = [&](std::size_t row, double due_s, double slack_s) {
    if (std::abs(time_s(row) - due_s) < slack_s) return;
    table.refuse(row, fmt::format("time_s goes from {} to {}, but must rise by equal steps",
                                  time_s(row - 1), time_s(row)));
  };
  const double first_step_s = time_s(1) - time_s(0);
  for (std::size_t row = 1; row < table.rows(); ++row)
    require(row, time_s(row - 1) + first_step_s, 4 * kSlack * first_step_s);
  for (std::size_t row = 1; row < table.rows(); ++row)
    require(row, wavelet.first_s + row * wavelet.interval_s, kSlack * wavelet.interval_s);
}

SampledWavelet from_table(const WaveletFile& file) {
  const auto table = Table::read(
      file.table, file.interval_s ? Table::Names{"amplitude"} : Table::Names{"time_s", "amplitude"},
      {"time_s"});
  SampledWavelet wavelet;
  for (std::size_t row = 0; row < table.rows(); ++row)
    wavelet.samples.push_back(table.at(row, "amplitude"));
  if (!table.find(0, "time_s")) {
    wavelet.interval_s = stated_interval_s(file);
    return wavelet;
  }
  if (file.interval_s) table.refuse(0, "the table has times, so leave out wavelet.interval_s");
  const auto last = table.rows() - 1;
  if (last == 0) table.refuse(0, "a wavelet needs at least two rows");
  wavelet.first_s = table.at(0, "time_s");
  wavelet.interval_s = (table.at(last, "time_s") - wavelet.first_s) / last;
  require_even_times(table, wavelet);
  return wavelet;
}

}  // namespace

SampledWavelet read_wavelet(const WaveletFile& file) {
  const auto& path = file.table.path;
  auto wavelet = format_of_extension(path) == FileFormat::npy ? from_npy(file) : from_table(file);
  if (wavelet.samples.empty() || wavelet.peak() == 0)
    throw bad_input("{}: the wavelet has no sample other than 0", path.string());
  return wavelet;
}

}  // namespace wave
