#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <vector>

#include "launch/membership/knowledge.hpp"
#include "launch/membership/seating.hpp"

namespace sbx::launch {

using Blob = std::vector<std::byte>;

/// On its way up, what a subtree brings to a fence. On its way down, what all have brought.
struct PmixPart {
  std::uint64_t view = 0;   ///< `View::id`.
  std::int64_t number = 0;  ///< Fences are counted from 0 in each incarnation.
  Blob data{};

  static auto fields(auto& self) { return std::tie(self.view, self.number, self.data); }
};

/// The PMIx fences of one incarnation: an all-gather over a tree of the active members. It does no
/// I/O. A death ends the incarnation, so the tree needs no repair, only resending.
class PmixExchange {
 public:
  struct Output {
    std::vector<std::pair<MemberId, PmixPart>> sends;
    std::optional<Blob> result;  ///< For the local ranks.
  };

  PmixExchange(std::uint64_t view, const Seating& seating, MemberId self);

  /// The local ranks have all entered the next fence.
  Output enter(Blob data);
  Output receive(MemberId from, PmixPart part);
  /// Call it now and then. A repeated part also asks for a result that was lost.
  [[nodiscard]] Output resend() const;
  /// The members that the open fence is waiting for.
  [[nodiscard]] std::vector<MemberId> awaited() const;
  /// The first fence is in MPI_Init, so no rank that uses MPI finishes while it is open.
  [[nodiscard]] bool is_first() const { return number_ == 0; }

 private:
  Output climb();
  Output complete(Blob result);

  std::uint64_t view_;
  MemberId self_;
  std::optional<MemberId> parent_;
  std::vector<MemberId> children_;
  std::int64_t number_ = 0;
  std::map<MemberId, Blob> parts_;
  std::optional<Blob> sent_up_;
  Blob last_result_;
};

}  // namespace sbx::launch
