// A sum of terms in a lossy step, by a star with arrays of its own.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "spectral/fft/star/star.hpp"

namespace sbx::spectral::fft {

template <class R>
class StarSum {
 public:
  /// Collective. Null unless the mesh suits the star. The fields are over its pencils.
  static std::unique_ptr<StarSum> make(Run& run, const Domain& domain, const Mesh& mesh,
                                       std::span<const FftTerm> terms, bool real, Waits& waits);
  StarSum(Run& run, const Domain& domain, const Mesh& mesh, std::span<const FftTerm> terms,
          bool real, Waits& waits);

  /// Collective, before any use. It stands in for the `exact` plans.
  void plan(std::span<const std::size_t> exact, Method method);

  /// Whether the coming use gets noise. The same on every rank.
  [[nodiscard]] bool wanted() const { return star_.value().wanted(); }
  /// `T` is `R` or `float`.
  template <class T>
  void apply(std::span<const std::span<const T>> in, const Results<R>& results);
  /// Frees the large arrays until the next `apply`.
  void rest() { arrays_.rest(); }

 private:
  Run* run_;
  Domain domain_;
  std::vector<FftTerm> terms_;
  bool real_;
  Waits* waits_;
  HomeArrays arrays_;
  const Blocks* blocks_;
  std::optional<star::Star<R>> star_;
  ZLines<R> along_z_;
};

}  // namespace sbx::spectral::fft
