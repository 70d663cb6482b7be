#include "spectral/fft/star_sum.hpp"

#include <algorithm>
#include <utility>

#include "run/access.hpp"

namespace sbx::spectral::fft {
namespace {

std::array<std::int64_t, 2> sides_of_pencil(const Blocks& apart, int rank) {
  const auto place = apart.block_of(rank);
  if (!place) return {};
  const auto block = apart.mesh.block(*place);
  return {block[kX].size, block[kY].size};
}

}  // namespace

template <class R>
auto StarSum<R>::make(Run& run, const Domain& domain, const Mesh& mesh,
                      std::span<const FftTerm> terms, bool real, Waits& waits)
    -> std::unique_ptr<StarSum> {
  // Shorter lines would leave lanes of every vector empty.
  if (domain.grid[kZ] < kBundleLines<R>) return nullptr;
  auto sum = std::make_unique<StarSum>(run, domain, mesh, terms, real, waits);
  return sum->blocks_ != nullptr ? std::move(sum) : nullptr;
}

template <class R>
StarSum<R>::StarSum(Run& run, const Domain& domain, const Mesh& mesh,
                    std::span<const FftTerm> terms, bool real, Waits& waits)
    : run_(&run),
      domain_(domain),
      terms_(terms.begin(), terms.end()),
      real_(real),
      waits_(&waits),
      arrays_(run, mesh, star::Strips<R>{domain.grid[kZ], real}.count(), 0, waits),
      blocks_(run::comm_of(run).all(star::Star<R>::fits(terms_, domain_, arrays_))
                  ? star::Star<R>::blocks_for(terms_, domain_, arrays_)
                  : nullptr),
      along_z_(sides_of_pencil(arrays_.apart(), run::comm_of(run).rank()), domain_.grid[kZ], real) {
}

template <class R>
void StarSum<R>::plan(std::span<const std::size_t> exact, Method method) {
  star_.emplace(*run_, domain_, arrays_, *blocks_, real_, terms_, method, exact, *waits_);
}

template <class R>
template <class T>
void StarSum<R>::apply(std::span<const std::span<const T>> in, const Results<R>& results) {
  const auto array = [&](std::size_t field) {
    return reinterpret_cast<R*>(arrays_.array(field).data());
  };
  const auto forward = [&](const Home& home) {
    for (std::size_t field = 0; field < in.size(); ++field) {
      if constexpr (std::is_same_v<T, R>) {
        along_z_.forward(in[field], array(field), home, *waits_);
      } else {
        along_z_.forward_floats(in[field], array(field), home, *waits_);
      }
    }
  };
  star_.value().apply(forward, [&](const Home& home) {
    std::vector<const R*> outputs(std::ranges::max(terms_, {}, &FftTerm::out).out + 1);
    for (std::size_t field = 0; field < outputs.size(); ++field) outputs[field] = array(field);
    along_z_.backward(outputs, results, home, *waits_);
  });
}

template class StarSum<float>;
template class StarSum<double>;
template void StarSum<float>::apply(std::span<const std::span<const float>>, const Results<float>&);
template void StarSum<double>::apply(std::span<const std::span<const float>>,
                                     const Results<double>&);
template void StarSum<double>::apply(std::span<const std::span<const double>>,
                                     const Results<double>&);

}  // namespace sbx::spectral::fft
