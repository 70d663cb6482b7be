#include "pencil_fft.hpp"

namespace elastic {
namespace {

/// Part `index` of `parts` along `axis`.
sbx::Box cut(sbx::Box box, std::size_t axis, int index, int parts) {
  const auto length = box.extent[axis];
  box.origin[axis] = length * index / parts;
  box.extent[axis] = length * (index + 1) / parts - box.origin[axis];
  return box;
}

fftwf_complex* data(Spectrum& values) { return reinterpret_cast<fftwf_complex*>(values.data()); }

/// Transforms a dense box in place along `axis`. Plans are estimated, so that two runs round alike.
fftwf_plan plan_lines(const sbx::Box& box, std::size_t axis, Spectrum& values, int sign) {
  const auto [x, y, z] = box.extent;
  const std::array<fftwf_iodim64, 3> dims{{{x, y * z, y * z}, {y, z, z}, {z, 1, 1}}};
  const std::array others{dims[1 - axis], dims[2]};
  return fftwf_plan_guru64_dft(1, &dims[axis], 2, others.data(), data(values), data(values), sign,
                               FFTW_ESTIMATE);
}

}  // namespace

Pencils::Pencils(MPI_Comm comm, std::int64_t nodes) : side(nodes) {
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &ranks);
  std::array<int, 2> parts{};
  MPI_Dims_create(ranks, 2, parts.data());
  if (parts[0] > side / 2) throw sbx::Error(sbx::Exit::bad_input, "too many ranks for this grid");
  const auto pencil = [&](std::int64_t depth, std::size_t first, std::size_t second) {
    const auto slab = cut({{}, {side, side, depth}}, first, rank / parts[1], parts[0]);
    return cut(slab, second, rank % parts[1], parts[1]);
  };
  real = pencil(side, 0, 1);
  z = pencil(side / 2 + 1, 0, 1);
  y = pencil(side / 2 + 1, 0, 2);
  x = pencil(side / 2 + 1, 1, 2);
}

PencilFft::PencilFft(MPI_Comm comm, sbx::Run& run, const Pencils& pencils, std::size_t routes)
    : z_(sbx::volume(pencils.z.extent)), y_(sbx::volume(pencils.y.extent)) {
  std::vector<float> field(sbx::volume(pencils.real.extent));
  Spectrum x(sbx::volume(pencils.x.extent));
  const int side = static_cast<int>(pencils.side);
  const int lines = static_cast<int>(field.size()) / side;
  to_kz_.reset(fftwf_plan_many_dft_r2c(1, &side, lines, field.data(), nullptr, 1, side, data(z_),
                                       nullptr, 1, side / 2 + 1, FFTW_ESTIMATE));
  from_kz_.reset(fftwf_plan_many_dft_c2r(1, &side, lines, data(z_), nullptr, 1, side / 2 + 1,
                                         field.data(), nullptr, 1, side, FFTW_ESTIMATE));
  for (const int way : {0, 1}) {
    const int sign = way == 0 ? FFTW_FORWARD : FFTW_BACKWARD;
    along_y_[way].reset(plan_lines(pencils.y, 1, y_, sign));
    along_x_[way].reset(plan_lines(pencils.x, 0, x, sign));
  }
  const auto first = sbx::transpose(comm, sbx::as_reals(pencils.z), sbx::as_reals(pencils.y));
  const auto second = sbx::transpose(comm, sbx::as_reals(pencils.y), sbx::as_reals(pencils.x));
  for (std::size_t route = 0; route < routes; ++route) {
    routes_.push_back({run.plan<float>(first), run.plan<float>(second),
                       run.plan<float>(sbx::reverse(second)),
                       run.plan<float>(sbx::reverse(first))});
  }
}

void PencilFft::forward(std::size_t route, std::span<const float> field, Spectrum& spectrum) {
  Route& plans = routes_[route % routes_.size()];
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): FFTW only reads it.
  fftwf_execute_dft_r2c(to_kz_.get(), const_cast<float*>(field.data()), data(z_));
  plans.z_to_y.exchange(sbx::as_reals(z_), sbx::as_reals(y_));
  fftwf_execute(along_y_[0].get());
  plans.y_to_x.exchange(sbx::as_reals(y_), sbx::as_reals(spectrum));
  fftwf_execute_dft(along_x_[0].get(), data(spectrum), data(spectrum));
}

void PencilFft::backward(std::size_t route, Spectrum& spectrum, std::span<float> field) {
  Route& plans = routes_[route % routes_.size()];
  fftwf_execute_dft(along_x_[1].get(), data(spectrum), data(spectrum));
  plans.x_to_y.exchange(sbx::as_reals(spectrum), sbx::as_reals(y_));
  fftwf_execute(along_y_[1].get());
  plans.y_to_z.exchange(sbx::as_reals(y_), sbx::as_reals(z_));
  fftwf_execute_dft_c2r(from_kz_.get(), data(z_), field.data());
}

}  // namespace elastic
