// Replays a record of bench/codec/record.py through the exchange codec, on one core: each block
// goes out, is differentiated along x, and comes back. Prints bits a value and speed for the last
// steps.
#include <fmt/format.h>
#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <fstream>
#include <numeric>

#include "codec/kernels/matrix.hpp"
#include "tests/codec/link.hpp"

namespace sbx::codec {
namespace {

constexpr double kOutShareOfNoise = 0.7;
constexpr int kTimedSteps = 48;

struct Settings {
  std::string file;
  int planes = 32;
  int rows = 32;
  int columns = 1024;
  double memory_bits = 48;
  Level level = Level::transform;
  bool paired = true;
};

struct Tally {
  double values = 0;
  double bytes = 0;
  double charge = 0;
  std::vector<double> encode_s;  // For each value of each block.
  std::vector<double> decode_s;

  void send(Link<float>& link, const std::vector<float>& block, const Request& request) {
    using Clock = std::chrono::steady_clock;
    const auto start = Clock::now();
    link.encode(block, request);
    const auto middle = Clock::now();
    link.decode();
    const auto end = Clock::now();
    const auto count = static_cast<double>(block.size());
    encode_s.push_back(std::chrono::duration<double>(middle - start).count() / count);
    decode_s.push_back(std::chrono::duration<double>(end - middle).count() / count);
    values += count;
    bytes += static_cast<double>(link.payload.size());
    charge += count * link.report.charge / (request.noise_rms * request.noise_rms);
  }

  [[nodiscard]] std::string text() const {
    const auto mean = [](const std::vector<double>& times_s) {
      return 4e-9 * static_cast<double>(times_s.size()) /
             std::reduce(times_s.begin(), times_s.end());
    };
    return fmt::format("{:5.2f} bits (error {:.2f}) {:.2f}/{:.2f} GB/s, best {:.2f}/{:.2f}",
                       8 * bytes / values, std::sqrt(charge / values), mean(encode_s),
                       mean(decode_s), 4e-9 / std::ranges::min(encode_s),
                       4e-9 / std::ranges::min(decode_s));
  }
};

struct Segment {
  Segment(const Index3& extent, const std::shared_ptr<Pairing>& home,
          const std::shared_ptr<Pairing>& away)
      : out(extent, {home, Leg::out}, {away, Leg::out}),
        back(extent, {away, Leg::back}, {home, Leg::back}) {}
  Link<float> out;
  Link<float> back;
};

void replay(const Settings& settings) {
  std::ifstream file(settings.file, std::ios::binary);
  file.exceptions(std::ios::failbit);
  std::array<std::int64_t, 4> shape{};
  double noise_rms = 0;
  file.read(reinterpret_cast<char*>(shape.data()), sizeof(shape));
  file.read(reinterpret_cast<char*>(&noise_rms), sizeof(noise_rms));
  const auto [steps, nx, ny, recorded_nz] = shape;
  const auto nz = std::min<std::int64_t>(settings.columns, recorded_nz);
  const Index3 extent{settings.planes, std::min<std::int64_t>(settings.rows, ny), nz};
  const int plane = static_cast<int>(extent[1] * nz);
  const auto field_plane = ny * nz;
  const int line = static_cast<int>(nx);

  const auto taps = second_derivative(line);
  Matrix derivative(line, line);
  for (int n = 0; n < line * line; ++n)
    derivative(n / line, n % line) = taps[(n / line - n % line + line) % line];
  const double gain = std::sqrt(std::inner_product(taps.begin(), taps.end(), taps.begin(), 0.0));
  const double out_share = settings.paired ? kOutShareOfNoise : 0.5;
  const double memory =
      settings.memory_bits * static_cast<double>(volume(extent)) / (settings.paired ? 8 : 16);
  const Request out{settings.level, std::sqrt(out_share) * noise_rms / gain, INFINITY,
                    std::lround(memory)};
  const Request back{settings.level, std::sqrt(1 - out_share) * noise_rms, INFINITY,
                     std::lround(memory)};

  const auto pairing = [&] { return settings.paired ? make_pairing(0, taps) : nullptr; };
  std::vector<Segment> segments;
  for (int x = 0; x + settings.planes <= line; x += settings.planes)
    segments.emplace_back(extent, pairing(), pairing());

  std::vector<float> recorded(nx * ny * recorded_nz);
  std::vector<float> field(nx * ny * nz);
  std::vector<float> answer(field.size());
  std::vector<float> block(volume(extent));
  const auto each_plane = [&](std::size_t segment, const auto& visit) {
    for (int i = 0; i < settings.planes; ++i)
      visit(i * plane, (segment * settings.planes + i) * field_plane);
  };
  Tally going;
  Tally returning;
  for (int step = 0; step < steps; ++step) {
    if (step == steps - kTimedSteps) going = returning = {};
    file.read(reinterpret_cast<char*>(recorded.data()), std::ssize(recorded) * 4);
    for (std::int64_t row = 0; row < nx * ny; ++row)
      std::copy_n(&recorded[row * recorded_nz], nz, &field[row * nz]);
    for (std::size_t s = 0; s < segments.size(); ++s) {
      each_plane(s,
                 [&](int at, auto in_field) { std::copy_n(&field[in_field], plane, &block[at]); });
      going.send(segments[s].out, block, out);
      each_plane(s, [&](int at, auto in_field) {
        std::copy_n(&segments[s].out.delivered[at], plane, &field[in_field]);
      });
    }
    multiply(derivative.rows(), {field.data(), ny * nz}, {answer.data(), ny * nz},
             {line, line, round_up(plane, kLanes)});
    for (std::size_t s = 0; s < segments.size(); ++s) {
      each_plane(s,
                 [&](int at, auto in_field) { std::copy_n(&answer[in_field], plane, &block[at]); });
      returning.send(segments[s].back, block, back);
    }
  }
  fmt::print("mean {:.3f} bits | out {} | back {}\n",
             4 * (going.bytes + returning.bytes) / going.values, going.text(), returning.text());
}

}  // namespace
}  // namespace sbx::codec

int main(int argc, char** argv) {
  sbx::codec::Settings settings;
  CLI::App app("Bits and speed of the exchange codec on a recorded field");
  app.add_option("record", settings.file)->required()->check(CLI::ExistingFile);
  app.add_option("--planes", settings.planes, "A block's extent along x");
  app.add_option("--rows", settings.rows, "A block's extent along y");
  app.add_option("--columns", settings.columns, "A block's extent along z");
  app.add_option("--memory-bits", settings.memory_bits, "For each value of a pair, at each end");
  app.add_option("--level", settings.level, "1 lossless, 2 packed, 3 transform");
  app.add_flag("!--unpaired", settings.paired);
  app.add_flag_callback("--no-avx512", [] { hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL); });
  CLI11_PARSE(app, argc, argv);
  sbx::codec::replay(settings);
}
