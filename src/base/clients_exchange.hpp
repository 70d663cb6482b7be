// The calls into sbx that show no life, however long they take. See life.hpp.
#pragma once

namespace sbx {

/// If `holds`, no call that this thread begins while this lives ever becomes long.
class Unwatched {
 public:
  explicit Unwatched(bool holds = true);
  Unwatched(const Unwatched&) = delete;
  Unwatched& operator=(const Unwatched&) = delete;
  ~Unwatched();

 private:
  bool held_;
};

/// Comes first in each exchange, sum or operator that a client may call in an endless loop. Such a
/// call on `object` may show life only the first time since a step last began or ended.
class ClientsExchange {
 public:
  /// `line` tells an object's kinds of call apart. Clang 14 has no `std::source_location`.
  explicit ClientsExchange(const void* object, int line = __builtin_LINE());

 private:
  Unwatched repeat_;
};

}  // namespace sbx
