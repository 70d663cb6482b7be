// What a run knows of the partners that it has gone on without.
// See journal/memory-outside-the-group.md and journal/where-a-resume-comes-back.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "checkpoint/turn.hpp"
#include "comm/communicator.hpp"
#include "run/record.hpp"
#include "sbx/state.hpp"

namespace sbx::run {

/// The `Bytes` that a run was finished with. That run owns this, so nothing calls their `save` once
/// it is closed.
struct FinishedBytes {
  struct Item {
    const Bytes* bytes = nullptr;
    std::uint64_t checksum = 0;
    bool is_taken_over = false;  ///< On this rank, by a run that was open when they changed.
  };
  const checkpoint::Turn* turn = nullptr;
  std::string folder{};
  std::vector<Item> items{};
};

class FormerPartners {
 public:
  /// A sum on this rank that a finished partner has added to, and that no other protects.
  struct Sum {
    std::uint64_t checksum = 0;
    std::string folder{};
  };

  void resume(std::vector<EndedPartner> passed) { passed_ = std::move(passed); }
  /// This run passes it with its next step, unless it `is_passed` in this turn already.
  void note_end(EndedPartner partner, bool is_passed) {
    const auto has_it = [&](const auto& list) { return std::ranges::count(list, partner) > 0; };
    auto& list = is_passed ? newly_passed_ : ended_;
    if (!has_it(newly_passed_) && !has_it(list)) list.push_back(partner);
  }
  void note_step() {
    newly_passed_.insert(newly_passed_.end(), ended_.begin(), ended_.end());
    ended_.clear();
    has_stepped_since_finish_ = true;
  }
  /// Ranks outside a partner do not see its end. Collective.
  const std::vector<EndedPartner>& agree_on_passed(const comm::Communicator& comm);
  /// As of the restore or the last save.
  [[nodiscard]] const std::vector<EndedPartner>& passed() const { return passed_; }

  /// `is_news` only if all ranks of this run hear of it.
  void note_finish(const std::shared_ptr<FinishedBytes>& bytes, bool is_news) {
    std::erase_if(finished_, [](const auto& one) { return one.expired(); });
    finished_.push_back(bytes);
    has_news_ |= is_news;
    has_stepped_since_finish_ = false;
  }
  bool take_news() { return std::exchange(has_news_, false); }
  [[nodiscard]] bool has_stepped_since_finish() const { return has_stepped_since_finish_; }
  [[nodiscard]] const std::vector<std::weak_ptr<FinishedBytes>>& finished() const {
    return finished_;
  }
  void add_sum(Sum sum) { sums_.push_back(std::move(sum)); }
  [[nodiscard]] const std::vector<Sum>& sums() const { return sums_; }
  /// The loop is over, and a resume repeats what follows it.
  void forget_bytes() {
    finished_.clear();
    sums_.clear();
  }

 private:
  std::vector<EndedPartner> ended_;
  std::vector<EndedPartner> newly_passed_;
  std::vector<EndedPartner> passed_;
  std::vector<std::weak_ptr<FinishedBytes>> finished_;
  std::vector<Sum> sums_;
  bool has_news_ = false;
  bool has_stepped_since_finish_ = false;
};

}  // namespace sbx::run
