// A derivative by transposes: whole blocks go out to whole lines, which are differentiated there.
// Where the return would be lossy, it carries only edge modes.
#include <algorithm>
#include <optional>
#include <utility>

#include "exchange/stream.hpp"
#include "run/access.hpp"
#include "spectral/derivatives/mode_return.hpp"

namespace sbx::spectral::by_axis {
namespace {

template <class T>
class TransposedRoute final : public Route<T> {
 public:
  TransposedRoute(Context& context, const Term& term, bool shares_result)
      : context_(context),
        axis_(term.axis),
        adds_(shares_result),
        trip_(plan_trip(context, term.axis, !run::is_exact(context.run))),
        whole_(context.symbol(term)),
        lines_(volume(trip_.lines.extent)),
        out_(context.exchanger.plan<T>(trip_.out,
                                       in_stages(context.coding<T>(axis_, Cargo::blocks)))),
        back_(context.exchanger.plan<T>(reverse(trip_.out), in_stages({.adds = adds_}))) {
    const auto& shares = context.exchanger.census(number(out_)).lossy_shares;
    const bool all_raw = run::options_of(context.run).time_budget_s == 0.0;
    if (run::is_exact(context.run) || all_raw || std::ranges::max(shares) == 0) return;
    modes_.emplace(context, term, trip_, lines_);
    modes_back_ = context.exchanger.plan<T>(modes_->layout(),
                                            in_stages(context.coding<T>(axis_, Cargo::modes)));
    context.exchanger.stand_in(number(*modes_back_), number(back_));
  }

  /// Noise on the way out is priced for a return of modes, so it must never meet whole blocks.
  [[nodiscard]] Travel travel() const override {
    const auto noisy = [&](const Plan<T>& plan) { return context_.exchanger.noisy(number(plan)); };
    return modes_back_ && (noisy(out_) || noisy(*modes_back_)) ? Travel::modes : Travel::blocks;
  }

  void start(View<const T> in) override {
    returns_modes_ = travel() == Travel::modes;
    context_.exchanging([&] {
      arrivals_.emplace(out_, std::span(in.data, volume(in.extent)), std::span(lines_));
      for (std::size_t block = 0; block < trip_.out.send.size(); ++block) arrivals_->release(block);
    });
  }

  void work(View<const T> in, View<T> out, Write how) override {
    if (returns_modes_) {
      modes_->round();
      return modes_->own_share(in, out, how);
    }
    const std::span result(out.data, volume(out.extent));
    if (adds_ && how == Write::replace) std::ranges::fill(result, 0);
    answer(back_, lines_, result, [&](const Stage& stage, View<T> all) {
      for (const Sheaf& sheaf : stage.sheaves) {
        const auto lines = part_of(all, trip_.lines, sheaf.box);
        whole_.differentiate(context_, axis_, read_only(lines), lines, Write::replace);
      }
    });
    blocks_awaited_ = true;
  }

  void settle() override {
    if (std::exchange(blocks_awaited_, false)) context_.exchanging([&] { back_.finish(); });
  }

  void relay() override {
    if (!returns_modes_) return;
    answer(*modes_back_, modes_->from(), modes_->to(), [&](const Stage& stage, View<T> lines) {
      modes_->find_modes(stage, read_only(lines), whole_);
    });
  }

  void finish(View<T> out) override {
    if (!returns_modes_) return;
    context_.exchanging([&] { modes_back_->finish(); });
    modes_->add_modes(out);
  }

 private:
  /// The blocks are cut into chunks already.
  static exchange::Coding<T> in_stages(exchange::Coding<T> coding) {
    coding.whole_blocks = true;
    return coding;
  }
  static std::size_t number(const Plan<T>& plan) { return exchange::Exchanger::number(plan); }
  static View<const T> read_only(View<T> view) { return {view.data, view.extent, view.stride}; }

  /// Starts `back`, and releases each stage's blocks once they have arrived and been worked on.
  template <class Work>
  void answer(Plan<T>& back, std::span<const T> from, std::span<T> to, const Work& work) {
    const auto lines = dense_view(lines_.data(), trip_.lines.extent);
    exchange::Stream answers(back, from, to);
    for (const Stage& stage : trip_.stages) {
      context_.exchanging([&] {
        for (auto block = stage.first_block; block < stage.end_block; ++block)
          arrivals_->wait_for(block);
      });
      work(stage, lines);
      context_.exchanging([&] {
        for (auto block = stage.first_block; block < stage.end_block; ++block)
          answers.release(block);
      });
    }
    context_.exchanging([&] { out_.finish(); });
  }

  Context& context_;
  int axis_;
  bool adds_;
  Trip trip_;
  WholeLines<T> whole_;
  std::vector<T> lines_;
  std::optional<ModeReturn<T>> modes_;
  Plan<T> out_;
  Plan<T> back_;
  std::optional<Plan<T>> modes_back_;

  std::optional<exchange::Stream> arrivals_;
  bool returns_modes_ = false;
  bool blocks_awaited_ = false;
};

}  // namespace

template <class T>
std::unique_ptr<Route<T>> transposed_route(Context& context, const Term& term, bool shares_result) {
  return std::make_unique<TransposedRoute<T>>(context, term, shares_result);
}

template std::unique_ptr<Route<float>> transposed_route(Context&, const Term&, bool);
template std::unique_ptr<Route<double>> transposed_route(Context&, const Term&, bool);

}  // namespace sbx::spectral::by_axis
