#pragma once

#include <mutex>

namespace sbx::base {

/// Holds the lock of the process's one `T`. That is never destroyed, since a client's static `Run`,
/// or MPI, may end after any destructor.
template <class T>
class ProcessWide {
 public:
  T* operator->() const { return &shared().value; }

 private:
  struct Shared {
    std::recursive_mutex mutex;
    T value{};
  };
  static Shared& shared() {
    static Shared& one = *new Shared;
    return one;
  }

  std::scoped_lock<std::recursive_mutex> lock_{shared().mutex};
};

}  // namespace sbx::base
