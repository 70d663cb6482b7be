#include "verify/passed_stages.hpp"

#include <algorithm>
#include <bit>
#include <memory>
#include <utility>

#include "pulse/pulse.hpp"
#include "record/nodes.hpp"

namespace sbx::run {

std::uint64_t share_of_digest(State& state) {
  std::uint64_t digest = 0;
  for (std::size_t array = 0; array < state.size(); ++array) {
    state.visit(array, [&](auto values) {
      // A sum that is taken in another order may give a zero of the other sign.
      for_each_node(values, state[array], array,
                    [&](double value, std::uint64_t bits, auto /*node*/) {
                      digest ^= scramble(bits + std::bit_cast<std::uint64_t>(value + 0.0));
                    });
    });
  }
  return digest;
}

void PassedStages::open(std::uint64_t answer, std::uint64_t traits, std::uint64_t layout) {
  const auto key = certificates_->key_on_any_ranks(answer, {std::exchange(run_, 0), traits});
  boxes_ = certificates_->whole_key("stages", layout);
  last_key_ = key_ = key;
  if (const auto bytes = certificates_->read(Scope::job, key))
    stages_ = Serial::from_bytes<std::vector<Stage>>(*bytes, "stages of the checks");
  goes_on_ = !stages_.empty();
}

void PassedStages::on_any_boxes(const std::function<void()>& work) {
  const auto restore = [was = std::exchange(boxes_, 0)](std::uint64_t* boxes) { *boxes = was; };
  const std::unique_ptr<std::uint64_t, decltype(restore)> scope(&boxes_, restore);
  work();
}

void PassedStages::close() {
  run_ = 0;
  key_.reset();
  stages_ = {};
}

void PassedStages::discard() {
  close();
  if (const auto key = std::exchange(last_key_, {}))
    certificates_->write(Scope::job, *key, Serial::to_bytes(stages_));
}

const std::vector<std::byte>* PassedStages::find(std::uint64_t id) const {
  const auto found = std::ranges::find(stages_, id, &Stage::id);
  return found != stages_.end() ? &found->results : nullptr;
}

// A start that skips the stage does not count the turns of its parts, so no other stage may.
void PassedStages::work_within(std::uint64_t id, const std::function<void()>& work) {
  const auto outer = std::exchange(outer_, id);
  auto turns = std::exchange(turns_, {});
  try {
    work();
  } catch (...) {
    close();
    throw;
  }
  outer_ = outer;
  turns_ = std::move(turns);
}

void PassedStages::keep(std::uint64_t id, std::vector<std::byte> results) {
  if (!key_) return;
  stages_.push_back({id, std::move(results)});
  certificates_->write(Scope::job, *key_, Serial::to_bytes(stages_));
  // A job whose starts never find their stages again must run out of tries.
  if (goes_on_) pulse::kept_work();
}

}  // namespace sbx::run
