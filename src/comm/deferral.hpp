// Most collectives of a start only show that no rank has a complaint, and each takes 30 ms or more
// on hundreds of machines. Within `deferring`, such checks travel with the next collective that
// must happen anyway. If any rank is in doubt, they are then made one by one, in their order, so a
// refusal has the same words and reaches the same ranks. See journal/deferred-checks.md.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "comm/communicator.hpp"

namespace sbx::comm {

/// Collective. Runs `work`, and returns once all that it deferred has been done. Within another
/// such call, it leaves that to the outer one.
///
/// A rank with a complaint stops at once, and the others at their next collective. So between the
/// two, `work` must not wait for a single peer, call the client, or write anything lasting, unless
/// it calls `settle` first.
void deferring(const Communicator& comm, const std::function<void()>& work);

/// Collective. Does all that this thread has deferred.
void settle();

// Outside `deferring`, each of these is done at once, in one reduction.

/// `check` is collective, and is left out if all ranks are sound and give one `digest`. It must
/// throw if any is not sound. It may run after the caller has returned.
void check_soon(const Communicator& comm, bool is_sound, std::uint64_t digest,
                std::function<void(const Communicator&)> check);
/// See `Communicator::refuse_together`.
void refuse_soon(const Communicator& comm, std::string complaint);
/// See `Communicator::require_same`.
void require_same_soon(const Communicator& comm, std::int64_t value, std::string rule);
/// Refuses unless all ranks give rank 0's `text`. `complain` says how this rank's differs from it.
void require_same_soon(const Communicator& comm, std::string text,
                       std::function<std::string(const std::string& first)> complain);

/// The link between deferred work and `Communicator`.
class Deferral {
 public:
  /// `then` must keep the reduction's values alive.
  static void add(const Reduction& reduction, std::function<void()> then);
  /// Does what is deferred. Returns whether `all` were done with it.
  static bool carry(std::span<const Reduction> all);
  /// The same for a broadcast. Returns the root's bytes, if they came along.
  static std::optional<std::vector<std::byte>> carry(const Communicator& comm,
                                                     std::span<const std::byte> bytes, int root);
  /// The same, with a rank's word that it cannot go on.
  static bool pass(std::span<const Reduction> all, bool is_in_trouble);
};

/// A reduction whose result only `then` needs. That must not be collective, and what it uses must
/// outlive the call of `deferring`.
template <class T>
void reduce_soon(const Communicator& comm, std::vector<T> values, MPI_Op op,
                 std::type_identity_t<std::function<void(std::vector<T>&)>> then) {
  const auto kept = std::make_shared<std::vector<T>>(std::move(values));
  Deferral::add(comm.start_all_reduce(std::span(*kept), op),
                [kept, then = std::move(then)] { then(*kept); });
}

/// The same for `Communicator::any`.
inline void any_soon(const Communicator& comm, bool holds, bool& on_any_rank) {
  reduce_soon(comm, std::vector{holds ? 1 : 0}, MPI_MAX,
              [&on_any_rank](const auto& any) { on_any_rank = any[0] > 0; });
}

}  // namespace sbx::comm
