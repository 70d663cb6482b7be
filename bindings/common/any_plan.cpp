#include "common/any_plan.hpp"

#include <utility>

#include "exchange/layout/chunks.hpp"
#include "record/for_bindings.hpp"

namespace sbx::bindings {
namespace {

Layout in_reals(Layout layout, Type type) {
  for (auto* blocks : {&layout.send, &layout.receive}) {
    for (auto& block : *blocks) {
      block.offset *= reals_in(type);
      block.extent = bindings::in_reals(block.extent, type);
      block.stride[0] *= reals_in(type);
      block.stride[1] *= reals_in(type);
    }
  }
  for (auto* extent : {&layout.from_extent, &layout.to_extent}) {
    if (*extent) *extent = bindings::in_reals(**extent, type);
  }
  return layout;
}

/// Along the fastest axis real and imaginary parts alternate, and real taps never mix them.
LineOperator in_reals(const LineOperator& line, Type type) {
  if (!is_complex(type) || line.axis != 2) return line;
  LineOperator spread{.axis = 2, .taps = std::vector<double>(2 * line.taps.size())};
  for (std::size_t i = 0; i < line.taps.size(); ++i) spread.taps[2 * i] = line.taps[i];
  return spread;
}

std::variant<Plan<float>, Plan<double>> make_plan(Run& run, Type type, const Layout& layout,
                                                  const PlanOptions& options) {
  require_floating_point(type);
  if (is_single(type)) return run.plan<float>(in_reals(layout, type), options);
  return run.plan<double>(in_reals(layout, type), options);
}

}  // namespace

AnyPlan::AnyPlan(Run& run, Type type, Layout layout, double sensitivity)
    : errors_(run::plan_errors(run)),
      type_(type),
      layout_(std::move(layout)),
      sensitivity_(sensitivity),
      from_size_(exchange::array_size(layout_.send, layout_.from_extent)),
      to_size_(exchange::array_size(layout_.receive, layout_.to_extent)),
      plan_(make_plan(run, type, layout_, {.sensitivity = sensitivity})) {}

void AnyPlan::check(const Array& from, const Array& to) const {
  const auto require = [this](const Array& array, std::string_view role, std::int64_t size,
                              const std::optional<Index3>& extent) {
    extent ? array.require_box(role, type_, {.extent = *extent}) : array.require(role, type_, size);
  };
  require(from, "the array to send", from_size_, layout_.from_extent);
  require(to, "the array to receive into", to_size_, layout_.to_extent);
}

void AnyPlan::exchange(const Array& from, const Array& to) {
  const auto listening = listen();
  check(from, to);
  std::visit(
      [&]<class T>(Plan<T>& plan) {
        plan.exchange(from.reals<T>(from_size_), to.reals<T>(to_size_));
      },
      plan_);
}

void AnyPlan::start(const Array& from, const Array& to) {
  const auto listening = listen();
  check(from, to);
  std::visit(
      [&]<class T>(Plan<T>& plan) { plan.start(from.reals<T>(from_size_), to.reals<T>(to_size_)); },
      plan_);
}

void AnyPlan::finish() {
  std::visit([](auto& plan) { plan.finish(); }, plan_);
}

void AnyPlan::pair_with(Run& run, AnyPlan& back, const LineOperator& between) {
  if (back.type_ != type_) throw Error(Exit::bad_input, "paired plans must have the same type");
  std::visit(
      [&]<class T>(Plan<T>& out) {
        run.pair(out, std::get<Plan<T>>(back.plan_), in_reals(between, type_));
      },
      plan_);
}

}  // namespace sbx::bindings
