#pragma once

#include <array>

#include "calculus.hpp"
#include "pencil_fft.hpp"

namespace elastic {

/// Derivatives by nine forward and nine backward 3D FFTs, which make 36 transposes a step.
class Fourier : public Calculus {
 public:
  static constexpr std::size_t kTransforms = 9;

  Fourier(MPI_Comm comm, sbx::Run& run, const Pencils& pencils, double spacing_m,
          std::size_t routes);

  void divergence(const Tensor& stress, const Sink& sink) override;
  void strain(const Vector& velocity, const Sink& sink) override;

 private:
  enum class Shift { on, back };

  /// `sum += derivative of spectrum along axis`, half a cell on or back.
  void add_derivative(const Spectrum& spectrum, std::size_t axis, Shift shift, Spectrum& sum) const;

  sbx::Index3 extent_;
  PencilFft fft_;
  std::array<Spectrum, 3> symbols_;  ///< Of the derivative half a cell on, along this rank's box.
  std::array<Spectrum, 3> vector_;
  Spectrum part_;
  Values result_;
};

}  // namespace elastic
