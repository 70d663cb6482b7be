// A real-to-complex 3D FFT in pencils, as a lab would write it: FFTW along each axis, and blocking
// transposes between. It knows nothing of sbx but the plans.
#pragma once

#include <fftw3.h>
#include <mpi.h>

#include <array>
#include <complex>
#include <memory>
#include <sbx/sbx.hpp>
#include <span>
#include <type_traits>
#include <vector>

namespace elastic {

using Spectrum = std::vector<std::complex<float>>;

/// This rank's boxes of a cube. `x` and `y` are of the half spectrum, and whole along that axis.
struct Pencils {
  Pencils(MPI_Comm comm, std::int64_t nodes);

  std::int64_t side;
  sbx::Box real;  ///< Whole along z.
  sbx::Box z;
  sbx::Box y;
  sbx::Box x;
};

class PencilFft {
 public:
  /// With `routes` of 1 every transform shares four plans. Otherwise each has its own.
  PencilFft(MPI_Comm comm, sbx::Run& run, const Pencils& pencils, std::size_t routes);

  /// `route` counts the transforms of one direction in a step. The spectrum is dense over `x`.
  void forward(std::size_t route, std::span<const float> field, Spectrum& spectrum);
  /// Spoils `spectrum`, and does not divide by the number of nodes.
  void backward(std::size_t route, Spectrum& spectrum, std::span<float> field);

 private:
  struct Destroy {
    void operator()(fftwf_plan plan) const { fftwf_destroy_plan(plan); }
  };
  using Lines = std::unique_ptr<std::remove_pointer_t<fftwf_plan>, Destroy>;

  struct Route {
    sbx::Plan<float> z_to_y;
    sbx::Plan<float> y_to_x;
    sbx::Plan<float> x_to_y;
    sbx::Plan<float> y_to_z;
  };

  Spectrum z_;
  Spectrum y_;
  Lines to_kz_;
  Lines from_kz_;
  std::array<Lines, 2> along_y_;  ///< Forward, and backward.
  std::array<Lines, 2> along_x_;
  std::vector<Route> routes_;
};

}  // namespace elastic
