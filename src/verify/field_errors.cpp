#include "verify/field_errors.hpp"

#include <algorithm>
#include <cfloat>
#include <cmath>

#include "codec/field/field_codec.hpp"

namespace sbx::run {
namespace {

template <class Work>
void with_field(State& state, const std::string& name, const Work& work) {
  for (std::size_t array = 0; array < state.size(); ++array) {
    if (state[array].item == name)
      state.visit(array, [&](auto values) { work(values, state[array]); });
  }
}

double shrinkage(double before, double now) {
  return before == 0 ? 0 : std::fmin(std::abs(before / now), DBL_MAX);
}

}  // namespace

bool goes_by_size(const FieldBound& field) {
  const auto norm = static_cast<Norm>(field.norm);
  return norm == Norm::l2 || norm == Norm::gradient || norm == Norm::relative;
}

FieldErrors::FieldErrors(const Subject& subject, const std::vector<FieldBound>& rounded)
    : comm_(subject.comm), state_(subject.state) {
  for (const FieldBound& field : rounded) {
    if (static_cast<Norm>(field.norm) == Norm::relative) {
      with_field(*state_, field.name, [&](auto values, const Part& /*part*/) {
        restored_[field.name].values.emplace(
            subject.checkpointer->scratch_copy(std::as_bytes(values)));
      });
    } else if (goes_by_size(field)) {
      restored_[field.name].norm = norm_of(field);
    }
  }
}

double FieldErrors::norm_of(const FieldBound& field) const {
  double squares = 0;
  with_field(*state_, field.name, [&]<class T>(std::span<T> values, const Part& part) {
    if (values.empty()) return;
    const auto norm = static_cast<Norm>(field.norm);
    squares = codec::survey(Field<T>{{}, values, part.grid, part.box, norm, field.bound}).floor;
  });
  return std::sqrt(comm_->all_reduce(squares, MPI_SUM));
}

double FieldErrors::most_shrinkage(const std::string& name,
                                   const checkpoint::ScratchCopy& restored) const {
  double most = 0;
  with_field(*state_, name, [&]<class T>(std::span<T> values, const Part& /*part*/) {
    std::vector<T> before(values.size());
    if (!restored.try_read(std::as_writable_bytes(std::span(before)))) most = DBL_MAX;
    for (std::size_t i = 0; i < values.size(); ++i)
      most = std::max(most, shrinkage(before[i], values[i]));
  });
  return comm_->all_reduce(most, MPI_MAX);
}

std::vector<FieldBound> FieldErrors::now(std::vector<FieldBound> rounded) const {
  for (FieldBound& field : rounded) {
    const auto found = restored_.find(field.name);
    if (found == restored_.end()) continue;
    const auto& [norm, values] = found->second;
    const double factor =
        values ? most_shrinkage(field.name, *values) : shrinkage(norm, norm_of(field));
    field.error = std::min(field.error * factor, DBL_MAX);
  }
  return rounded;
}

bool is_overwritten(Trial& trial, const std::string& name, std::int64_t n) {
  const auto result = [&](float factor) {
    trial.load_real_state();
    with_field(trial.state(), name, [=](auto values, const Part& /*part*/) {
      for (auto& value : values) value *= factor;
    });
    trial.step(n);
    return trial.state().digest();
  };
  const auto plain = result(1);
  return trial.subject().comm->all(result(2) == plain);
}

}  // namespace sbx::run
