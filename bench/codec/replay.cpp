// Replays a record of bench/codec/record.py through the exchange codec, on one core. Prints bits a
// value and speed for the last steps.
#include <fmt/format.h>
#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <deque>
#include <fstream>

#include "tests/codec/link.hpp"

namespace sbx::codec {
namespace {

constexpr int kTimedSteps = 64;

struct Settings {
  std::string file;
  Index3 block{32, 32, 32};
  int copies = 1;
  int passes = 1;
  double memory_bits = 32;
  double coarser = 1;
  Effort effort = Effort::full;
  bool shaped = true;
  bool paired = false;
  bool doubles = false;
};

template <class T>
void read(std::ifstream& file, std::span<T> values) {
  file.read(reinterpret_cast<char*>(values.data()), std::ssize(values) * sizeof(T));
}

struct Tally {
  double values = 0;
  double bytes = 0;
  double spent = 0;
  std::vector<double> encode_s;  // Of each step.
  std::vector<double> decode_s;
};

template <class Work>
double seconds_for(const Work& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

// The record's noise is for the force. A block of the field passes through the operator first.
std::vector<Noise> noise_on_field(std::vector<Noise> noise, const Geometry& geometry,
                                  const Settings& settings) {
  const auto& taps = geometry.axes[0].taps;
  const double gain = std::sqrt(std::inner_product(taps.begin(), taps.end(), taps.begin(), 0.0));
  for (int shell = 0; shell < kShells; ++shell) {
    const double k = std::max(1.0, (shell + 0.5) * std::numbers::pi * std::sqrt(3) / kShells);
    noise[shell].rms *= settings.coarser / (settings.paired ? gain : k * k);
    if (!settings.shaped) noise[shell] = {noise[shell].rms};
  }
  return noise;
}

template <class T>
void replay(const Settings& settings) {
  std::ifstream file(settings.file, std::ios::binary);
  file.exceptions(std::ios::failbit);
  std::array<std::int64_t, 4> shape{};
  std::vector<Noise> noise(kShells);
  read<std::int64_t>(file, shape);
  read<Noise>(file, noise);
  const auto [steps, nx, ny, nz] = shape;
  const Index3 grid{nx, ny, nz};
  Geometry geometry{intersect({{}, settings.block}, {{}, grid}).extent};
  if (settings.paired) geometry.axes[0].taps = second_derivative(static_cast<int>(nx));
  noise = noise_on_field(noise, geometry, settings);
  const auto values = static_cast<double>(volume(geometry.extent));
  const Order order{settings.effort, noise, INFINITY,
                    std::lround(settings.memory_bits * values / 8)};

  const auto blocks = nx / geometry.extent[0];
  std::deque<Link<T>> links;
  for (int i = 0; i < blocks * settings.copies; ++i) links.emplace_back(geometry, i);
  std::vector<float> recorded(volume(grid));
  std::vector<std::vector<T>> fields(settings.copies);
  Tally tally;
  const auto first = file.tellg();
  for (std::int64_t step = 0; step < settings.passes * steps; ++step) {
    if (step == settings.passes * steps - kTimedSteps) tally = {};
    const auto at = step / steps % 2 == 0 ? step % steps : steps - 1 - step % steps;
    file.seekg(first + static_cast<std::streamoff>(at * recorded.size() * sizeof(float)));
    read<float>(file, recorded);
    for (auto& field : fields) field.assign(recorded.begin(), recorded.end());
    tally.encode_s.push_back(seconds_for([&] {
      for (int i = 0; i < std::ssize(links); ++i) {
        const Box box{{i % blocks * geometry.extent[0], 0, 0}, geometry.extent};
        links[i].encode(dense_view<const T>(fields[i / blocks], grid).part(box), order);
      }
    }));
    tally.decode_s.push_back(seconds_for([&] {
      for (auto& link : links) link.decode();
    }));
    for (const auto& link : links) {
      tally.values += values;
      tally.bytes += static_cast<double>(link.payload.size());
      for (int shell = 0; shell < kShells; ++shell) {
        tally.spent += link.charges[shell] / (noise[shell].rms * noise[shell].rms);
      }
    }
  }
  const double gigabytes = 1e-9 * tally.values * sizeof(T) / kTimedSteps;
  const auto speed = [&](const std::vector<double>& times_s) {
    return fmt::format("{:.2f} GB/s (best {:.2f})",
                       gigabytes * kTimedSteps / std::reduce(times_s.begin(), times_s.end()),
                       gigabytes / std::ranges::min(times_s));
  };
  fmt::print("{:.3f} bits, charged {:.2f} of the noise, encode {}, decode {}\n",
             8 * tally.bytes / tally.values, tally.spent / tally.values, speed(tally.encode_s),
             speed(tally.decode_s));
}

}  // namespace
}  // namespace sbx::codec

int main(int argc, char** argv) {
  sbx::codec::Settings settings;
  CLI::App app("Bits and speed of the exchange codec on a recorded field");
  app.add_option("record", settings.file)->required()->check(CLI::ExistingFile);
  app.add_option("--block", settings.block, "A block's extent");
  app.add_option("--copies", settings.copies, "Of the field, to put it past the caches");
  app.add_option("--passes", settings.passes, "Through the record, forwards and backwards in turn");
  app.add_option("--memory-bits", settings.memory_bits, "For each value, at each end");
  app.add_option("--coarser", settings.coarser, "Multiplies the noise");
  app.add_option("--effort", settings.effort, "0 lossless, 1 quick, 2 full");
  app.add_flag("!--unshaped", settings.shaped);
  app.add_flag("--paired", settings.paired, "Only the second derivative along x is used");
  app.add_flag("--float64", settings.doubles);
  app.add_flag_callback("--no-avx512", [] { hwy::DisableTargets(HWY_AVX2 - 1); });
  CLI11_PARSE(app, argc, argv);
  settings.doubles ? sbx::codec::replay<double>(settings) : sbx::codec::replay<float>(settings);
}
