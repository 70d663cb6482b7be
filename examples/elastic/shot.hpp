// One shot through sbx. All that the port needs is in this file: see docs/elastic.md.
#pragma once

#include <cstdio>
#include <map>
#include <optional>
#include <sbx/sbx.hpp>
#include <string>

#include "waves.hpp"

namespace elastic {

// The KEY=VALUE words of the command, after the output folder.
class Arguments {
 public:
  Arguments(int argc, char** argv) {
    if (argc < 2) throw sbx::Error(sbx::Exit::bad_input, "give a folder, and any KEY=VALUE words");
    for (const std::string word : std::span(argv, argc).subspan(2)) {
      const auto equals = word.find('=');
      if (equals == std::string::npos || !values_.contains(word.substr(0, equals))) refuse(word);
      values_[word.substr(0, equals)] = word.substr(equals + 1);
    }
  }

  const std::string& text(const std::string& key) const { return values_.at(key); }
  std::int64_t whole(const std::string& key) const { return std::llround(number(key)); }
  double number(const std::string& key) const {
    char* end = nullptr;
    const double value = std::strtod(text(key).c_str(), &end);
    if (text(key).empty() || *end != 0) refuse(key + "=" + text(key));
    return value;
  }
  template <class T>
  T choice(const std::string& key, const std::map<std::string, T>& choices) const {
    if (!choices.contains(text(key))) refuse(key + "=" + text(key));
    return choices.at(text(key));
  }

 private:
  [[noreturn]] static void refuse(const std::string& word) {
    throw sbx::Error(sbx::Exit::bad_input, word + " is not understood: see docs/elastic.md");
  }

  // clang-format off
  std::map<std::string, std::string> values_{
      {"nx", "128"}, {"ny", "80"}, {"nz", "64"}, {"steps", "800"}, {"air", "6"}, {"sea", "0"},
      {"width", "10"}, {"q", "50"}, {"edge", "pml"}, {"sx", "0.3"}, {"basin", "2400"},
      {"snap", "100"}, {"compress", "auto"}, {"method", "transposes"}, {"tolerance", "1e-3"},
      {"save", "200"}, {"archive", ""}, {"validated", "0"}, {"block", "0"}, {"mask", "0"},
      {"exact", "0"}, {"rounded", "0"}, {"iterations", "4"}};
  // clang-format on
};

inline sbx::Options options_of(const Arguments& arguments, const std::string& folder) {
  using enum sbx::Compress;
  return {.tolerance = arguments.number("tolerance"),
          .steps = arguments.whole("steps"),
          .compress = arguments.choice<sbx::Compress>(
              "compress",
              {{"auto", automatic}, {"always", always}, {"off", off}, {"round_off", round_off}}),
          .checkpoint = {.folder = folder,
                         .every_steps = arguments.whole("save"),
                         .archive = arguments.text("archive")},
          .validated = arguments.whole("validated") != 0,
          .block_tolerance = arguments.number("block")};
}

// The derivatives by 3D FFTs, with a k-space correction.
inline Derive derive_by_fft(sbx::Run& run, const sbx::Domain& domain) {
  const auto fft = std::make_shared<sbx::Fft<Real>>(run, domain);
  const auto stages = std::make_shared<std::vector<sbx::Operator<Real>>>();
  for (int stage = 0; stage < 2; ++stage) {
    std::vector<sbx::FftTerm> terms;
    for (int m = 0; m < 9; ++m) {
      const auto gradient = sbx::symbols::gradient(is_forward(stage, m) ? 0.5 : -0.5, 2400 * kDt_s);
      terms.push_back({input_of(stage, m), m, gradient[m % 3].symbol});
    }
    stages->push_back(fft->plan(terms));
  }
  return [fft, stages](int stage, auto& in, auto& results) {
    (*stages)[stage].apply(std::vector<std::span<const Real>>(in.begin(), in.end()),
                           std::vector<std::span<Real>>(results.begin(), results.end()));
  };
}

// The derivatives along the grid's lines.
inline Derive derive_by_lines(sbx::Run& run, const sbx::Domain& domain, sbx::Method method) {
  const auto stages = std::make_shared<std::vector<sbx::Derivatives<Real>>>();
  for (int stage = 0; stage < 2; ++stage) {
    std::vector<sbx::Term> terms;
    for (int m = 0; m < 9; ++m) {
      const auto kind = is_forward(stage, m) ? sbx::Derivative::forward : sbx::Derivative::backward;
      terms.push_back({input_of(stage, m), m, m % 3, kind});
    }
    stages->emplace_back(run, domain, terms, method);
  }
  return [stages](int stage, auto& in, auto& results) {
    const std::vector<std::span<const Real>> from(in.begin(), in.end());
    const std::vector<std::span<Real>> to(results.begin(), results.end());
    (*stages)[stage].apply(std::span(from), std::span(to));
  };
}

// Only to compare with: the energy's weights for v and s, made by hand. Where the medium has no
// mass or no stiffness they are 0, or if `invents` those of a rock.
inline std::vector<Values> weights_by_hand(const Medium& medium, bool invents) {
  std::vector<Values> weights;
  for (int c = 0; c < 9; ++c) {
    weights.push_back(c < 3 ? medium.buoyancy[c] : medium.mu[std::max(c - 5, 0)]);
    for (Real& weight : weights.back()) {
      const double inverse = weight > 0 ? (c / 3 == 1 ? 2.0 : 1.0) * weight : c < 3 ? 4e-4 : 1e10;
      weight = weight > 0 || invents ? std::pow(kSpacing_m, 3) / 2 / inverse : 0;
    }
  }
  return weights;
}

// The state goes into the checkpoints. The medium is only compared, so a resume cannot change it.
inline void declare(sbx::Run& run, const Grid& grid, const Medium& medium, Waves& waves,
                    const std::vector<Values>& weights) {
  const std::string axes[9] = {"x", "y", "z", "xx", "yy", "zz", "yz", "xz", "xy"};
  for (int c = 0; c < 9; ++c) {
    sbx::Field<Real> field{(c < 3 ? "v" : "s") + axes[c], c < 3 ? waves.v[c] : waves.s[c - 3],
                           grid.nodes, grid.box};
    if (!weights.empty()) field.norm = sbx::Norm::energy, field.weights = weights[c];
    run.protect(field);
  }
  for (std::size_t c = 0; c < waves.r.size(); ++c)
    run.protect(sbx::Field<Real>{"r" + axes[3 + c], waves.r[c], grid.nodes, grid.box});
  for (std::size_t m = 0; m < waves.psi.size(); ++m) {
    const Layers& layers = waves.layers[m % 3];
    run.protect(
        sbx::Field<Real>{"psi" + std::to_string(m), waves.psi[m], layers.nodes, layers.box});
  }
  run.input("lambda", medium.lambda);
  run.input("taper", medium.taper);
  for (int c = 0; c < 4; ++c) run.input("mu" + std::to_string(c), medium.mu[c]);
  for (int c = 0; c < 3; ++c) run.input("buoyancy" + std::to_string(c), medium.buoyancy[c]);
}

// On the ground or the sea floor.
inline std::vector<Index3> stations(const Grid& grid) {
  std::vector<Index3> nodes;
  const std::int64_t z = grid.air > 0 ? grid.air + grid.sea : grid.width + 2;
  for (std::int64_t x = grid.width + 4; x < grid.nodes[0] - grid.width - 3; x += 8)
    for (std::int64_t y = grid.width + 4; y < grid.nodes[1] - grid.width - 3; y += 12)
      nodes.push_back({x, y, z});
  return nodes;
}

// Trace 3 i + c is velocity c at station i.
inline sbx::Traces seismograms(const Grid& grid, const Waves& waves) {
  std::vector<std::int64_t> traces;
  std::vector<const Real*> values;
  const auto nodes = stations(grid);
  for (std::int64_t i = 0; i < std::ssize(nodes); ++i)
    for (int c = 0; c < 3 && grid.place_of(nodes[i]) >= 0; ++c) {
      traces.push_back(3 * i + c);
      values.push_back(&waves.v[c][grid.place_of(nodes[i])]);
    }
  return {.receivers = traces, .sample = [values](std::span<double> samples) {
            std::ranges::transform(values, samples.begin(), [](auto value) { return *value; });
          }};
}

// For `sbx export`. Depth counts from the top of the water or the ground.
inline sbx::Geometry geometry_of(const Grid& grid, const Index3& hypocentre) {
  const auto metres = [&](const Index3& node) {
    return std::array{kSpacing_m * node[0], kSpacing_m * node[1],
                      kSpacing_m * (node[2] - grid.air)};
  };
  sbx::Geometry geometry{.grid = grid.nodes,
                         .spacing_m = {kSpacing_m, kSpacing_m, kSpacing_m},
                         .origin_m = metres({}),
                         .dt_s = kDt_s,
                         .source_m = metres(hypocentre)};
  for (const Index3& node : stations(grid))
    geometry.receivers_m.insert(geometry.receivers_m.end(), 3, metres(node));
  return geometry;
}

inline void print_result(const sbx::Statistics& stats, double seconds, std::int64_t calls,
                         std::int64_t steps) {
  std::printf(
      "RESULT solve %.1f s, checks %.1f s, calls %ld for %ld steps, ratio %.1f, checkpoint ratio "
      "%.2f, verdict %s (%ld), given up %ld, why exact: %s\n",
      seconds, stats.checks_s, calls, steps,
      stats.bytes_raw / std::max(1.0, double(stats.bytes_sent)), stats.checkpoint_ratio,
      name_of(stats.verdict.tier), stats.verdict.extra_steps, stats.steps_given_up,
      stats.why_exact.c_str());
}

// Returns the traces, which only rank 0 gets.
inline sbx::TraceTable shoot(const Arguments& arguments, const std::string& folder,
                             double basin_vp) {
  using enum sbx::Method;
  const auto method = arguments.choice<sbx::Method>(
      "method", {{"transposes", transposes}, {"edges", edges}, {"fft", fft}});
  enum class Edge { pml, sponge, none };
  const auto edge = arguments.choice<Edge>(
      "edge", {{"pml", Edge::pml}, {"sponge", Edge::sponge}, {"none", Edge::none}});
  const sbx::Options options = options_of(arguments, folder);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);

  const Index3 nodes{arguments.whole("nx"), arguments.whole("ny"), arguments.whole("nz")};
  const Grid grid{nodes,
                  sbx::decompose(MPI_COMM_WORLD, nodes, options, {.method = method}).home(rank),
                  arguments.whole("air"), arguments.whole("sea"), arguments.whole("width")};
  const Medium medium(grid, basin_vp, edge == Edge::sponge);
  const auto weights = arguments.whole("rounded") > 0
                           ? weights_by_hand(medium, arguments.whole("rounded") > 1)
                           : std::vector<Values>();
  const Index3 hypocentre{std::int64_t(arguments.number("sx") * nodes[0]), nodes[1] / 2,
                          grid.air + grid.sea + 22};

  sbx::Run run(MPI_COMM_WORLD, options);
  const sbx::Domain domain{nodes, {kSpacing_m, kSpacing_m, kSpacing_m}, grid.box};
  Waves waves(grid, medium, arguments.number("q"), edge == Edge::pml, hypocentre,
              method == fft ? derive_by_fft(run, domain) : derive_by_lines(run, domain, method));
  declare(run, grid, medium, waves, weights);
  run.describe(geometry_of(grid, hypocentre));
  run.independent();  // Its output uses nothing of an inversion's earlier runs.

  std::vector<sbx::Series<Real>> movie;
  for (const char* name : {"movie_vx", "movie_vy", "movie_vz"})
    movie.emplace_back(
        run, sbx::SeriesOptions{.name = name, .grid = nodes, .box = grid.box, .bound = 1e-3});
  run.output_steps({.every = arguments.whole("snap")});

  const bool masks = arguments.whole("mask") != 0;
  const bool is_exact = arguments.whole("exact") != 0;
  std::int64_t calls = 0;  // Of real steps and test steps.
  const double began = MPI_Wtime();
  run.solve({.sources = [](std::int64_t n) { return std::vector{Waves::wavelet(n)}; },
             .advance = [&](auto amplitudes) { ++calls, waves.advance(amplitudes[0], masks); },
             .energy = [&] { return waves.energy(is_exact); },
             .traces = seismograms(grid, waves),
             .after_step =
                 [&](std::int64_t n) {
                   for (int c = 0; c < 3; ++c) movie[c].append(n, waves.v[c]);
                 }});
  const sbx::Statistics stats = run.statistics();
  if (rank == 0) print_result(stats, MPI_Wtime() - began, calls, options.steps);
  return run.traces();
}

}  // namespace elastic
