// sbx's own work counts as life, with no call in any loop. Each thread notes whose code it runs,
// and a watch looks at those notes and at the threads' CPU clocks. See journal/own-work-is-life.md.
//
// A call into sbx is *long* once it has lasted a few looks. A long call gets on if it computes,
// if a wait or a callback of its own ends, or by `note_progress`. Short calls count for nothing,
// since a client's endless loop may make them.
//
// The names are exported for sbx-wave, and are no part of the public interface.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <utility>

#include "sbx/export.h"

namespace sbx {

enum class Work : std::uint8_t {
  clients,
  own,
  /// For another rank, thread or disk. Polling is no work, and neither are the waits and callbacks
  /// that end within this.
  wait,
  /// The client's too. A call into sbx from here is long only once it has outlasted the last step.
  step,
};

/// Says whose work this thread does, for as long as it lives.
class SBX_EXPORT WorkScope {
 public:
  explicit WorkScope(Work work);
  WorkScope(const WorkScope&) = delete;
  WorkScope& operator=(const WorkScope&) = delete;
  ~WorkScope();

  /// Of this thread. In a step it is `Work::clients`.
  static Work current();

  struct Frame {
    Work work = Work::clients;
    bool is_in_wait = false;
    std::int64_t long_from = INT64_MAX;  ///< The look from which the call into sbx is long.
  };

 private:
  Frame outer_;
  Work work_;
  std::int64_t began_;
};

/// `call`, which then runs as `work`. An empty one stays empty.
template <class Result, class... Arguments>
std::function<Result(Arguments...)> run_as(Work work, std::function<Result(Arguments...)> call) {
  if (!call) return {};
  return [work, call = std::move(call)](Arguments... arguments) -> Result {
    const WorkScope scope(work);
    return call(std::forward<Arguments>(arguments)...);
  };
}

/// A disk or a link has served this thread. It counts in a long call.
SBX_EXPORT void note_progress();
/// Counts on any thread and in any call. It is for work that no loop would repeat by mistake.
SBX_EXPORT void give_sign_of_life();

inline constexpr std::chrono::milliseconds kBetweenLooksForLife{100};
/// Whether sbx's work has got on since the last look, on any thread. Only one thread may look.
/// `has_read` decides for a long call that has run only a little, as one in a library's slow reads.
SBX_EXPORT bool look_for_life(const std::function<bool()>& has_read = {});

}  // namespace sbx
