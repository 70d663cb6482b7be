#include "spectral/derivatives/mode_return.hpp"

namespace sbx::spectral::by_axis {
namespace {

Dense lacking_modes(const BlockModel& block) {
  Dense matrix = block.modes * block.own_share();
  for (std::int64_t mode = 0; mode < matrix.rows(); ++mode) {
    for (double& entry : matrix[mode]) entry = -entry;
  }
  return matrix;
}

template <class T>
BlockKernel<T> kernel_for(LineModel& model, std::int64_t size) {
  const BlockModel& block = model.block(size);
  return {model.symbol(), block, model.shift(size, lacking_modes(block) * ones(size))};
}

}  // namespace

template <class T>
ModeReturn<T>::ModeReturn(Context& context, const Term& term, const Trip& trip, std::span<T> lines)
    : ModeReturn(context, term.axis, trip, lines, {context.symbol(term), context.cut}) {}

template <class T>
ModeReturn<T>::ModeReturn(Context& context, int axis, const Trip& trip, std::span<T> lines,
                          LineModel model)
    : context_(context),
      axis_(axis),
      kernel_(kernel_for<T>(model, context.home().extent[axis])),
      own_array_(axis == 2 ? lines.size() : 0),
      from_(axis == 2 ? own_array_ : lines),
      sent_{face_of(trip.lines, axis)},
      home_{face_of(context.home(), axis)},
      received_(home_.size(kernel_.modes())),
      block_(kernel_.room()),
      modes_(context.grid[axis]),
      folded_(context.grid[axis]) {
  if (axis != 2) sent_.stride = along(axis, dense_view(lines.data(), trip.lines.extent)).stride;
  for (const Block& block : trip.out.receive) {
    const Box box{block.origin, block.extent};
    const BlockModel& theirs = model.block(box.extent[axis]);
    if (!analyses_.contains(theirs.size())) {
      analyses_[theirs.size()] = {Matrix<T>(for_folded_input(theirs.modes)),
                                  Matrix<T>(for_folded_input(lacking_modes(theirs)))};
    }
    layout_.send.push_back(
        sent_.block(block.peer, {box.origin[axis], theirs.modes.rows()}, face_of(box, axis)));
  }
  for (const Block& block : trip.out.send) {
    layout_.receive.push_back(
        home_.block(block.peer, {0, kernel_.modes()}, face_of({block.origin, block.extent}, axis)));
  }
  context.charge_cut();
}

template <class T>
void ModeReturn<T>::round() {
  kernel_.round();
  for (auto& [size, analysis] : analyses_) {
    analysis.of_values.round();
    analysis.of_own_share.round();
  }
}

template <class T>
void ModeReturn<T>::own_share(View<const T> in, View<T> out, Write how) {
  sweep(
      along(axis_, in), block_, [&](std::int64_t i) { kernel_.own_share(block_[i]); },
      context_.putting(block_, how), along(axis_, out));
}

template <class T>
void ModeReturn<T>::find_modes(const Sheaf& sheaf, View<const T> lines, WholeLines<T>& whole) {
  const auto analyse = [&](std::int64_t bundle, Matrix<T> Analysis::*matrix, Write how) {
    for (const auto& [start, size] : sheaf.segments) {
      fold(whole.batch[bundle] + start, folded_.data(), size);
      (analyses_[size].*matrix).apply(folded_.data(), modes_[bundle] + start, how);
    }
  };
  const auto work = [&](std::int64_t i) {
    analyse(i, &Analysis::of_own_share, Write::replace);
    whole.filter.filter(as_points(whole.batch[i]));
    analyse(i, &Analysis::of_values, Write::add);
  };
  const auto put = [&](View<T> to) {
    for (const auto& [start, size] : sheaf.segments) {
      const auto count = analyses_[size].of_values.rows();
      modes_.scatter(to.part({{start, 0, 0}, {count, 1, to.extent[2]}}), Write::replace, start);
    }
    context_.worked_on(volume(to.extent));
  };
  sweep(along(axis_, lines), whole.batch, work, put,
        sent_.view(from_.data(), {0, lines.extent[axis_]}, face_of(sheaf.box, axis_)));
}

template <class T>
void ModeReturn<T>::add_modes(View<T> out) {
  sweep(
      home_.view<const T>(received_.data(), {0, kernel_.modes()}), modes_,
      [&](std::int64_t i) { kernel_.expand(modes_[i], block_[i]); },
      context_.putting(block_, Write::add), along(axis_, out));
}

template class ModeReturn<float>;
template class ModeReturn<double>;

}  // namespace sbx::spectral::by_axis
