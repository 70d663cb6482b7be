// The Laplacian on a periodic cube of unit spacing, by FFTW-MPI. The port leaves this file alone.
#pragma once

#include <fftw3-mpi.h>

#include <algorithm>
#include <complex>
#include <cstddef>
#include <numbers>
#include <span>
#include <vector>

class FftwLaplacian {
 public:
  explicit FftwLaplacian(std::ptrdiff_t side) : n_(side), modes_(side / 2 + 1) {
    fftw_mpi_init();
    spectrum_.resize(fftw_mpi_local_size_3d_transposed(n_, n_, modes_, MPI_COMM_WORLD, &planes_,
                                                       &first_plane_, &columns_, &first_column_));
    padded_.resize(2 * spectrum_.size());
    auto* modes = reinterpret_cast<fftw_complex*>(spectrum_.data());
    forward_ = fftw_mpi_plan_dft_r2c_3d(n_, n_, n_, padded_.data(), modes, MPI_COMM_WORLD,
                                        FFTW_ESTIMATE | FFTW_MPI_TRANSPOSED_OUT);
    backward_ = fftw_mpi_plan_dft_c2r_3d(n_, n_, n_, modes, padded_.data(), MPI_COMM_WORLD,
                                         FFTW_ESTIMATE | FFTW_MPI_TRANSPOSED_IN);
  }
  FftwLaplacian(const FftwLaplacian&) = delete;
  FftwLaplacian& operator=(const FftwLaplacian&) = delete;
  ~FftwLaplacian() {
    fftw_destroy_plan(forward_);
    fftw_destroy_plan(backward_);
  }

  /// This rank's slab along x.
  [[nodiscard]] std::ptrdiff_t first_plane() const { return first_plane_; }
  [[nodiscard]] std::ptrdiff_t planes() const { return planes_; }

  void apply(std::span<const double> field, std::span<double> result) {
    for (std::ptrdiff_t line = 0; line < planes_ * n_; ++line)
      std::copy_n(&field[line * n_], n_, &padded_[line * 2 * modes_]);
    fftw_execute(forward_);
    for (std::ptrdiff_t i = 0; i < columns_ * n_ * modes_; ++i) {
      const double k2 = squared_wavenumber(first_column_ + i / (n_ * modes_)) +
                        squared_wavenumber(i / modes_ % n_) + squared_wavenumber(i % modes_);
      spectrum_[i] *= -k2 / static_cast<double>(n_ * n_ * n_);
    }
    fftw_execute(backward_);
    for (std::ptrdiff_t line = 0; line < planes_ * n_; ++line)
      std::copy_n(&padded_[line * 2 * modes_], n_, &result[line * n_]);
  }

 private:
  [[nodiscard]] double squared_wavenumber(std::ptrdiff_t index) const {
    const double k = 2 * std::numbers::pi * std::min(index, n_ - index) / n_;
    return k * k;
  }

  std::ptrdiff_t n_, modes_;
  std::ptrdiff_t planes_ = 0, first_plane_ = 0, columns_ = 0, first_column_ = 0;
  std::vector<double> padded_;
  std::vector<std::complex<double>> spectrum_;
  fftw_plan forward_, backward_;
};
