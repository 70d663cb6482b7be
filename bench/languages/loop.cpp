#include <sbx/derivatives.hpp>
#include <sbx/fft.hpp>
#include <sbx/sbx.hpp>

namespace {

double seconds_for(int count, const auto& call) {
  call();
  const double begin = MPI_Wtime();
  for (int i = 0; i < count; ++i) call();
  return MPI_Wtime() - begin;
}

}  // namespace

/// `work` is 0 for a transpose, and 1 or 2 for a Laplacian by the FFT or axis by axis.
extern "C" double loop_cpp(int work, int rank, int ranks, int side, int count, float* from,
                           float* to) {
  const std::int64_t whole = side * ranks;
  const std::span<const float> in(from, whole * side * side);
  const std::span out(to, in.size());
  const sbx::Box rows{{side * rank, 0, 0}, {side, whole, side}};
  const sbx::Domain domain{{whole, whole, side}, {1, 1, 1}, rows};
  sbx::Run run(MPI_COMM_WORLD, {.steps = count, .compress = sbx::Compress::off});
  if (work == 0) {
    auto plan = run.plan<float>(
        sbx::transpose(MPI_COMM_WORLD, rows, {{0, side * rank, 0}, {whole, side, side}}));
    return seconds_for(count, [&] { plan.exchange(in, out); });
  }
  if (work == 1) {
    auto laplacian = sbx::Fft<float>(run, domain).plan(sbx::symbols::laplacian());
    return seconds_for(count, [&] { laplacian.apply(in, out); });
  }
  sbx::Derivatives<float> laplacian(run, domain, sbx::laplacian());
  return seconds_for(count, [&] { laplacian.apply({in}, {out}); });
}
