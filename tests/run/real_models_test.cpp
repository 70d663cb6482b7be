// Checkpoints of solvers that give no weights, with water, vacuum and memories. They take finite
// differences, so all of a run's error comes from its restarts.
#include <gmock/gmock.h>
#include <mpi.h>

#include <cmath>
#include <map>

#include "membrane.hpp"
#include "starts.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;

constexpr std::int64_t kSteps = 620;

/// Arrays on a periodic plane, which is cut along x. Most have just enough values to be rounded.
template <class T>
class Plane {
 public:
  using Values = std::vector<T>;

  Plane(const Plane&) = delete;
  Plane& operator=(const Plane&) = delete;
  virtual ~Plane() = default;

  virtual void advance(double amplitude) = 0;
  [[nodiscard]] virtual double energy() const = 0;

  /// The run has no traces, so the tolerance alone sets its budget.
  Solver declare(Run& run) {
    for (auto& [name, values] : arrays) {
      Field<T> field{name, values, grid_, box_};
      if (weights_.contains(name)) field.norm = Norm::energy, field.weights = weights_[name];
      run.protect(field);
    }
    run.no_inputs();
    return {.sources =
                [](std::int64_t n) {
                  const double x = std::pow((static_cast<double>(n) - 45) / 11, 2);
                  return std::vector{(1 - 2 * x) * std::exp(-x)};
                },
            .advance = [this](auto amplitudes) { advance(amplitudes[0]); },
            .energy = [this] { return energy(); }};
  }

  std::map<std::string, Values> arrays;

 protected:
  explicit Plane(std::int64_t side) : side_(side), grid_{side, 1, side} {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks_);
    const std::int64_t first = side * rank_ / ranks_;
    box_ = {{first, 0, 0}, {side * (rank_ + 1) / ranks_ - first, 1, side}};
    size_ = volume(box_.extent);
  }

  Values& add(const std::string& name) { return arrays[name] = Values(size_); }
  /// Of x and z, from 0 to 1.
  Values table(const auto& function) const {
    Values values(size_);
    const auto side = static_cast<double>(side_);
    for (std::int64_t n = 0; n < size_; ++n) {
      const std::int64_t x = box_.origin[0] + n / side_;
      values[n] = function(x / side, n % side_ / side);
    }
    return values;
  }
  /// Sources all over the plane fill it in a short run.
  Values sources() const {
    return table([](double x, double z) {
      const double r2 = std::pow(std::fmod(x, 0.25) - 0.13, 2) + std::pow(z - 0.62, 2);
      return r2 < 1e-3 ? std::exp(-r2 / 1e-4) * (1 + x) : 0;
    });
  }

  /// Forward if `ahead`, and else backward.
  Values along_x(const Values& in, bool ahead) const {
    Values out(size_);
    const int next = (rank_ + 1) % ranks_;
    const int last = (rank_ + ranks_ - 1) % ranks_;
    const std::int64_t end = size_ - side_;
    const auto bytes = static_cast<int>(side_ * sizeof(T));
    MPI_Sendrecv(&in[ahead ? 0 : end], bytes, MPI_BYTE, ahead ? last : next, 0,
                 &out[ahead ? end : 0], bytes, MPI_BYTE, ahead ? next : last, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    std::copy_n(&in[ahead ? side_ : 0], end, &out[ahead ? 0 : side_]);
    for (std::int64_t n = 0; n < size_; ++n) out[n] = ahead ? out[n] - in[n] : in[n] - out[n];
    return out;
  }
  Values along_z(const Values& in, bool ahead) const {
    Values out(size_);
    const int shift = ahead ? 0 : 1;
    for (std::int64_t row = 0; row < size_; row += side_) {
      for (std::int64_t n = row; n + 1 < row + side_; ++n) out[n + shift] = in[n + 1] - in[n];
      out[ahead ? row + side_ - 1 : row] = in[row] - in[row + side_ - 1];
    }
    return out;
  }

  std::int64_t side_;
  std::int64_t size_ = 0;
  std::map<std::string, Values> weights_;

 private:
  Index3 grid_;
  Box box_;
  int rank_ = 0;
  int ranks_ = 1;
};

/// Elastic waves under a vacuum and a sea, around a pond of four nodes. One of two relaxations is
/// far slower than the checks' steps. A PML's memories cover the plane.
class Lagoon : public Plane<float> {
 public:
  /// If it `is_uneven`, the stresses in water differ by round-off.
  explicit Lagoon(std::int64_t side = 192, bool is_uneven = true)
      : Plane(side), is_uneven_(is_uneven) {
    for (const char* name : {"r0", "r1", "r2", "slow0", "slow1", "slow2"}) r_.push_back(&add(name));
    for (const char* name : {"psi0", "psi1", "psi2", "psi3"}) psi_.push_back(&add(name));
  }

  void advance(double amplitude) override {
    const Values xx = stretched(0, along_x(xx_, true));
    const Values xz = along_z(xz_, false);
    const Values zx = stretched(1, along_x(xz_, false));
    const Values zz = along_z(zz_, true);
    for (std::int64_t n = 0; n < size_; ++n) {
      vx_[n] += kDt * buoyancy_[n] * (xx[n] + xz[n]) + static_cast<float>(amplitude) * force_[n];
      vz_[n] += kDt * buoyancy_[n] * (zx[n] + zz[n]);
    }
    const Values exx = stretched(2, along_x(vx_, false));
    const Values ezz = along_z(vz_, false);
    const Values ezx = stretched(3, along_x(vz_, true));
    const Values exz = along_z(vx_, true);
    const auto update = [&](int c, Values& stress, const auto& rate_at) {
      Values& quick = *r_[c];
      Values& slow = *r_[3 + c];
      for (std::int64_t n = 0; n < size_; ++n) {
        const float rate = rate_at(n);
        quick[n] = 0.9F * quick[n] - 1e-3F * rate;
        slow[n] = 0.998F * slow[n] - 2e-5F * rate;
        stress[n] += kDt * (rate + quick[n] + slow[n]);
      }
    };
    update(0, xx_,
           [&](auto n) { return (lambda_[n] + 2 * mu_[n]) * exx[n] + lambda_[n] * ezz[n]; });
    update(1, zz_, [&](auto n) {
      return is_uneven_ ? lambda_[n] * (exx[n] + ezz[n]) + 2 * mu_[n] * ezz[n]
                        : lambda_[n] * exx[n] + (lambda_[n] + 2 * mu_[n]) * ezz[n];
    });
    update(2, xz_, [&](auto n) { return mu_[n] * (exz[n] + ezx[n]); });
  }

  [[nodiscard]] double energy() const override {
    double sum = 0;
    for (std::int64_t n = 0; n < size_; ++n) {
      const double mean = (double{xx_[n]} + zz_[n]) / 2;
      const double shear = std::pow(xx_[n] - mean, 2) + std::pow(double{xz_[n]}, 2);
      if (buoyancy_[n] > 0) sum += (std::pow(vx_[n], 2.0) + std::pow(vz_[n], 2.0)) / buoyancy_[n];
      if (lambda_[n] > 0) sum += mean * mean / (lambda_[n] + mu_[n]);
      if (mu_[n] > 0) sum += shear / mu_[n];
    }
    return sum;
  }

 private:
  static constexpr float kDt = 1e-4;  // Over the spacing.

  static double by_medium(double x, double z, double water, double rock) {
    const bool is_pond = std::abs(x - 0.502) < 0.005 && std::abs(z - 0.502) < 0.005;
    return z < 0.05 ? 0 : z < 0.2 || is_pond ? water : rock * (1 + z / 2);
  }

  Values stretched(int which, Values derivative) {
    Values& psi = *psi_[which];
    for (std::int64_t n = 0; n < size_; ++n) {
      psi[n] = (0.97F - damping_[n]) * psi[n] - damping_[n] * derivative[n];
      derivative[n] += psi[n];
    }
    return derivative;
  }

  bool is_uneven_;
  Values& vx_ = add("vx");
  Values& vz_ = add("vz");
  Values& xx_ = add("xx");
  Values& zz_ = add("zz");
  Values& xz_ = add("xz");
  std::vector<Values*> r_;
  std::vector<Values*> psi_;
  Values buoyancy_ = table([](double x, double z) { return by_medium(x, z, 1e-3, 3e-4); });
  Values lambda_ = table([](double x, double z) { return by_medium(x, z, 2.25e9, 1e10); });
  Values mu_ = table([](double x, double z) { return by_medium(x, z, 0, 8e9); });
  Values damping_ = table([](double x, double /*z*/) {
    return 0.1 * std::pow(std::max(1 - std::min(x, 1 - x) / 0.08, 0.0), 2);
  });
  Values force_ = sources();
};

/// Its velocities have weights, in another unit than the energy's, and of 0 in the vacuum. Such a
/// state is measured at any size.
class WeighedLagoon : public Lagoon {
 public:
  WeighedLagoon() : Lagoon(64, false) {
    weights_["vx"] = weights_["vz"] = table([](double /*x*/, double z) {
      return z < 0.05 ? 0 : z < 0.2 ? 1 : 3 / (1 + z / 2);
    });
  }
};

/// Radio waves in SI units, around a conductor. The ground's polarisation has no energy here, and
/// the step gathers each node's peak field.
class Radar : public Plane<double> {
 public:
  Radar() : Plane(328) {}

  void advance(double amplitude) override {
    const Values dx = along_x(e_, true);
    const Values dz = along_z(e_, true);
    for (std::int64_t n = 0; n < size_; ++n) {
      hx_[n] -= kDt / kMu * dz[n];
      hz_[n] += kDt / kMu * dx[n];
    }
    const Values curl_x = along_x(hz_, false);
    const Values curl_z = along_z(hx_, false);
    for (std::int64_t n = 0; n < size_; ++n) {
      const double curl = curl_x[n] - curl_z[n];
      current_[n] = 0.95 * current_[n] + 1e-3 * curl;
      e_[n] += kDt * elastance_[n] * (curl - current_[n]) + amplitude * antennas_[n];
      peak_[n] = std::max(peak_[n], std::abs(e_[n]));
    }
  }

  [[nodiscard]] double energy() const override {
    double sum = 0;
    for (std::int64_t n = 0; n < size_; ++n) {
      sum += kMu * (hx_[n] * hx_[n] + hz_[n] * hz_[n]);
      if (elastance_[n] > 0) sum += e_[n] * e_[n] / elastance_[n];
    }
    return sum;
  }

 private:
  static constexpr double kDt = 1e-9;
  static constexpr double kMu = 1.26e-6;

  Values& e_ = add("e");
  Values& hx_ = add("hx");
  Values& hz_ = add("hz");
  Values& current_ = add("current");
  Values& peak_ = add("peak");
  Values elastance_ = table([](double x, double z) {
    return std::hypot(x - 0.4, z - 0.4) < 0.05 ? 0 : 1 / (8.85e-12 * (z < 0.3 ? 1 : 3));
  });
  Values antennas_ = sources();
};

/// Sound whose pressure has two parts, of which one is always twice the other. Any other pair has
/// no energy, but pushes for ever. No two values are equal, so nothing shows where that is.
class SplitSound : public Plane<double> {
 public:
  SplitSound() : Plane(364) {}

  void advance(double amplitude) override {
    const Values dx = along_x(large_, true);
    const Values dz = along_z(small_, true);
    for (std::int64_t n = 0; n < size_; ++n) {
      vx_[n] += 0.4 * 1.5 * dx[n] + amplitude * force_[n];
      vz_[n] += 0.4 * 3 * dz[n];
    }
    const Values ex = along_x(vx_, false);
    const Values ez = along_z(vz_, false);
    for (std::int64_t n = 0; n < size_; ++n) {
      large_[n] += 0.4 * 2 / 3 * (ex[n] + ez[n]);
      small_[n] += 0.4 / 3 * (ex[n] + ez[n]);
    }
  }

  [[nodiscard]] double energy() const override {
    double sum = 0;
    for (std::int64_t n = 0; n < size_; ++n)
      sum += vx_[n] * vx_[n] + vz_[n] * vz_[n] + std::pow(large_[n] + small_[n], 2);
    return sum;
  }

 private:
  Values& vx_ = add("vx");
  Values& vz_ = add("vz");
  Values& large_ = add("large");
  Values& small_ = add("small");
  Values force_ = sources();
};

double total(double own) {
  MPI_Allreduce(MPI_IN_PLACE, &own, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return own;
}

Options options_in(const Folder& folder, std::int64_t every) {
  return {.steps = kSteps,
          .compress = Compress::always,
          .checkpoint = {.folder = folder.path, .every_s = 0, .every_steps = every},
          .progress = nullptr};
}

struct Outcome {
  double worst_error = 0;  ///< In the energy norm, against the peak energy so far.
  double worst_jump = 0;   ///< Of the energy at a restart, against that before it.
  int restarts = 0;
  Statistics last{};
  std::string said;
};

/// Each start but the last crashes just after a save. The exact solver goes along, unbroken.
template <class Model>
Outcome with_restarts(int restarts, std::int64_t every,
                      const std::function<void(Model&, Model&)>& at_each_restart = {}) {
  const Folder folder;
  Outcome outcome;
  Model exact;
  Model difference;
  std::int64_t exact_steps = 0;
  double peak = 0;
  double saved_energy = 0;
  testing::internal::CaptureStderr();
  for (int start = 0; start <= restarts; ++start) {
    const std::int64_t crash_step = start < restarts ? (start + 1) * every : kSteps;
    Model model;
    Run run(MPI_COMM_WORLD, options_in(folder, every));
    Solver solver = model.declare(run);
    const auto compare = [&](std::int64_t done) {
      for (; exact_steps < done; ++exact_steps) {
        exact.advance(solver.sources(exact_steps)[0]);
        peak = std::max(peak, total(exact.energy()));
      }
      for (auto& [name, values] : difference.arrays)
        std::ranges::transform(model.arrays[name], exact.arrays[name], values.begin(),
                               std::minus{});
      outcome.worst_error =
          std::max(outcome.worst_error, std::sqrt(total(difference.energy()) / peak));
    };
    solver.before_steps = [&](std::int64_t done) {
      ASSERT_EQ(done, exact_steps) << testing::internal::GetCapturedStderr();
      if (done == 0) return;
      ++outcome.restarts;
      compare(done);
      outcome.worst_jump =
          std::max(outcome.worst_jump, std::abs(total(model.energy()) / saved_energy - 1));
      if (at_each_restart) at_each_restart(model, exact);
    };
    solver.after_step = [&](std::int64_t done) {
      if (done > crash_step) crash(run);
      if (done % 5 == 0) compare(done);
      if (done == crash_step) saved_energy = total(model.energy());
      // A save that is under way would put the next one off.
      if (done == crash_step - 3) await_saves(run);
    };
    try {
      run.solve(solver);
    } catch (const Crash&) {
      continue;
    }
    outcome.last = run.statistics();
  }
  outcome.said = testing::internal::GetCapturedStderr() + outcome.last.why_exact;
  if (world_rank() == 0) {
    std::printf("%d restarts: error %.2g, estimate %.2g, jump %.2g, last ratio %.2f\n",
                outcome.restarts, outcome.worst_error, outcome.last.error_estimate,
                outcome.worst_jump, outcome.last.checkpoint_ratio);
  }
  return outcome;
}

void expect_promises(const Outcome& outcome, int restarts) {
  EXPECT_EQ(outcome.restarts, restarts);
  EXPECT_EQ(outcome.last.steps_given_up, 0);
  EXPECT_GT(outcome.worst_error, 1e-6);
  EXPECT_LT(outcome.worst_error, outcome.last.error_estimate);
  EXPECT_LT(outcome.last.error_estimate, 1e-3);
  EXPECT_LT(outcome.worst_jump, 1e-3);
}

TEST(RealModels, WaterAndMemoriesKeepThePromisesThroughThirtyRestarts) {
  expect_promises(with_restarts<WeighedLagoon>(30, 20), 30);
}

TEST(RealModels, AFullPlaneShrinksFourTimesAndItsErrorStaysSmall) {
  const Outcome outcome = with_restarts<Lagoon>(1, 200);
  expect_promises(outcome, 1);
  EXPECT_GT(outcome.last.checkpoint_ratio, 4);
}

TEST(RealModels, AResultOfTheStepsStaysLossless) {
  const Outcome outcome = with_restarts<Radar>(1, 200, [](Radar& restored, Radar& exact) {
    EXPECT_EQ(restored.arrays["peak"], exact.arrays["peak"]);
    EXPECT_NE(restored.arrays["current"], exact.arrays["current"]);
  });
  expect_promises(outcome, 1);
  EXPECT_GT(outcome.last.checkpoint_ratio, 4);
  if (world_rank() != 0) return;
  EXPECT_THAT(outcome.said, HasSubstr("values of peak losslessly, since they have no energy"));
}

TEST(RealModels, AnErrorThatPushesForEverIsNeverMade) {
  const Outcome outcome = with_restarts<SplitSound>(1, 200);
  EXPECT_EQ(outcome.restarts, 1);
  EXPECT_EQ(outcome.worst_error, 0);
  if (world_rank() != 0) return;
  EXPECT_THAT(outcome.said, HasSubstr("losslessly, since sbx could not show"));
}

}  // namespace
}  // namespace sbx::test
