#include "common/protect.hpp"

#include <fmt/format.h>

namespace sbx::bindings {
namespace {

template <class T>
Field<T> typed(const AnyField& field) {
  const Type type = field.values.type;
  const auto size = volume(with_ghosts(field.box, field.halo, field.values).extent);
  return {.name = field.name,
          .values = followed(field.values.reals<T>(size), field.locate, field.name),
          .grid = in_reals(field.grid, type),
          .box = in_reals(field.box, type),
          .norm = field.norm,
          .bound = field.bound,
          .preserve_sum = field.preserve_sum,
          .weights = field.weights.reals<T>(field.weights.size),
          .is_complex = is_complex(type),
          .in_space = field.in_space,
          .halo = {in_reals(field.halo.before, type), in_reals(field.halo.after, type)}};
}

template <class T>
WavePair<T> typed(const AnyWavePair& pair) {
  const auto size = volume(with_ghosts(pair.box, pair.halo, pair.u).extent);
  return {.name = pair.name,
          .u = followed(pair.u.reals<T>(size), pair.locate_u, pair.name),
          .u_previous = followed(pair.u_previous.reals<T>(size), pair.locate_u_previous, pair.name),
          .grid = pair.grid,
          .box = pair.box,
          .spacing_m = pair.spacing_m,
          .dt_s = pair.dt_s,
          .c2_dt2 = pair.c2_dt2.reals<T>(volume(pair.box.extent)),
          .halo = pair.halo};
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
  field.values.require_box(fmt::format("the field '{}'", field.name), type,
                           with_ghosts(field.box, field.halo, field.values));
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

Box with_ghosts(const Box& box, const Halo& halo, const Array& array) {
  if (std::min(std::ranges::min(halo.before), std::ranges::min(halo.after)) < 0)
    throw Error(Exit::bad_input, "a halo's widths must be 0 or more");
  const bool is_absent =
      volume(box.extent) == 0 && (array.size == 0 || array.size == Array::kUnknownSize);
  return is_absent ? box : Box{box.origin, halo.around(box.extent)};
}

void protect(Run& run, const AnyField& field) {
  with_checked(field, [&](const auto& reals) { run.protect(reals); });
}

void protect_image(Run& run, const AnyField& image) {
  with_checked(image, [&]<class T>(const Field<T>& reals) {
    run.protect(Image<T>{reals.name, reals.values, reals.grid, reals.box, reals.is_complex,
                         reals.in_space});
  });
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
  const Box whole = with_ghosts(pair.box, pair.halo, pair.u);
  pair.u.require_box("u", type, whole);
  pair.u_previous.require_box("u_previous", type, whole);
  pair.c2_dt2.require_box(pair.halo == Halo{} ? "c2_dt2" : "c2_dt2, which takes no halo,", type,
                          pair.box);
  with_typed(type, pair, [&](const auto& reals) { run.protect(reals); });
}

}  // namespace sbx::bindings
