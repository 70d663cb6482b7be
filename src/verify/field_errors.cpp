#include "verify/field_errors.hpp"

#include <algorithm>
#include <cfloat>
#include <cmath>

#include "codec/field/field_codec.hpp"
#include "verify/local_steps.hpp"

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

/// The most that step `n` leaves of an `error` in any of the field's values.
double share_left_by(const LocalSteps& local, const std::string& name, std::int64_t n,
                     double error) {
  Trial& trial = local.trial();
  const auto step_with = [&](double added) {
    const auto load = [&] {
      trial.load_real_state();
      with_field(trial.state(), name, [=]<class T>(std::span<T> values, const Part& /*part*/) {
        for (T& value : values) value += static_cast<T>(added);
      });
    };
    local.call(n, load, 0);
  };
  double most = 0;
  step_with(0);
  with_field(trial.state(), name, [&]<class T>(std::span<T> result, const Part& /*part*/) {
    const std::vector<T> plain(result.begin(), result.end());
    // What a local step adds may be far larger than the field, and must not drown the error.
    for (const double value : plain) error = std::max(error, std::abs(value));
    step_with(error);
    with_field(trial.state(), name, [&](auto values, const Part& /*part*/) {
      for (std::size_t i = 0; i < values.size(); ++i)
        most = std::max(most, std::fmin(std::abs(values[i] - plain[i]) / error, 1.0));
    });
  });
  return trial.subject().comm->all_reduce(most, MPI_MAX);
}

}  // namespace

bool goes_by_size(const FieldBound& field) {
  const auto norm = static_cast<Norm>(field.norm);
  return norm == Norm::l2 || norm == Norm::gradient || norm == Norm::relative;
}

FieldErrors::FieldErrors(const Subject& subject, const std::vector<FieldBound>& rounded,
                         std::int64_t steps_done)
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
  for (auto& [name, size] : restored_) size.followed_steps = steps_done;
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
    const auto& [followed_steps, share_left, norm, values] = found->second;
    const double factor =
        values ? most_shrinkage(field.name, *values) : shrinkage(norm, norm_of(field));
    field.error = std::min(field.error * share_left * factor, DBL_MAX);
  }
  return rounded;
}

void FieldErrors::follow(Trial& trial, const Identity& identity, const std::string& name,
                         std::int64_t steps_done, std::int64_t most_steps, double enough) {
  const auto found = restored_.find(name);
  if (found == restored_.end()) return;
  const auto first =
      std::max(std::exchange(found->second.followed_steps, steps_done), steps_done - most_steps);
  double error = 0;
  with_field(*state_, name, [&](auto values, const Part& /*part*/) {
    for (const double value : values) error = std::max(error, std::abs(value));
  });
  error = comm_->all_reduce(error, MPI_MAX);
  const Findings findings;
  const LocalSteps local(trial, identity, findings);
  double left = 1;
  for (auto n = steps_done - 1; n >= first && left > enough; --n)
    left *= share_left_by(local, name, n, error > 0 ? std::max(error, 1e-30) : 1);
  found->second.share_left *= left;
}

}  // namespace sbx::run
