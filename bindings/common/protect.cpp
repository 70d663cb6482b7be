#include "common/protect.hpp"

#include <fmt/format.h>

namespace sbx::bindings {
namespace {

template <class T>
Field<T> typed(const AnyField& field) {
  const Type type = field.values.type;
  return {
      .name = field.name,
      .values = followed(field.values.reals<T>(volume(field.box.extent)), field.locate, field.name),
      .grid = in_reals(field.grid, type),
      .box = in_reals(field.box, type),
      .norm = field.norm,
      .bound = field.bound,
      .preserve_sum = field.preserve_sum,
      .weights = field.weights.reals<T>(field.weights.size),
      .is_complex = is_complex(type),
      .in_space = field.in_space};
}

template <class T>
WavePair<T> typed(const AnyWavePair& pair) {
  const auto size = volume(pair.box.extent);
  return {.name = pair.name,
          .u = followed(pair.u.reals<T>(size), pair.locate_u, pair.name),
          .u_previous = followed(pair.u_previous.reals<T>(size), pair.locate_u_previous, pair.name),
          .grid = pair.grid,
          .box = pair.box,
          .spacing_m = pair.spacing_m,
          .dt_s = pair.dt_s,
          .c2_dt2 = pair.c2_dt2.reals<T>(size)};
}

template <class Item, class Use>
void with_typed(Type type, const Item& item, const Use& use) {
  if (is_single(type)) {
    use(typed<float>(item));
  } else {
    use(typed<double>(item));
  }
}

template <class Use>
void with_checked(const AnyField& field, const Use& use) {
  const Type type = field.values.type;
  require_floating_point(type);
  field.values.require_box(fmt::format("the field '{}'", field.name), type, field.box);
  if (const Box reals = in_reals(field.box, type);
      field.weights.size > 0 && field.weights.size == volume(reals.extent)) {
    field.weights.require_box("the array of weights", real_part(type), reals);
  } else if (field.weights.size > 1 && field.weights.size == volume(field.box.extent)) {
    field.weights.require_box("the array of weights", real_part(type), field.box);
  } else if (field.weights.size > 0) {
    field.weights.require("the array of weights", real_part(type), field.weights.size);
  }
  if (is_complex(type) && (field.norm == Norm::gradient || field.preserve_sum)) {
    throw Error(Exit::bad_input,
                fmt::format("the field '{}' is complex, but the gradient norm and preserve_sum "
                            "need a real one",
                            field.name));
  }
  with_typed(type, field, use);
}

}  // namespace

void protect(Run& run, const AnyField& field) {
  with_checked(field, [&](const auto& reals) { run.protect(reals); });
}

void keep(Run& run, const AnyField& field) {
  with_checked(field, [&](const auto& reals) { run.keep(reals); });
}

void recall(Run& run, const AnyField& field) {
  with_checked(field, [&](const auto& reals) { run.recall(reals); });
}

void protect(Run& run, const AnyWavePair& pair) {
  require_floating_point(pair.u.type);
  const Type type = real_part(pair.u.type);
  pair.u.require_box("u", type, pair.box);
  pair.u_previous.require_box("u_previous", type, pair.box);
  pair.c2_dt2.require_box("c2_dt2", type, pair.box);
  with_typed(type, pair, [&](const auto& reals) { run.protect(reals); });
}

}  // namespace sbx::bindings
