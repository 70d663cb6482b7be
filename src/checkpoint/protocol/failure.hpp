// An error with its kind, which the protocol acts on. Its text is only for people.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "sbx/error.hpp"

namespace sbx::checkpoint {

enum class Fault : std::uint8_t {
  other,  ///< Such as a file that is missing or damaged, which no later start will find otherwise.
  disk_full,
  disk_failing,
  not_a_folder,
  silence,  ///< A rank has not answered, which says nothing about its disk.
  last = silence,
};

class Failure : public Error {
 public:
  /// With `Exit::halted`.
  explicit Failure(const std::string& text = "", Fault kind = Fault::other)
      : Failure(Exit::halted, text, kind) {}
  /// It keeps the exit code and the kind of an error that has them.
  static Failure of(const std::exception& error);

  Fault kind() const { return kind_; }
  /// Whether no other machine can make up for it: a successor, a later format, or a silent rank.
  bool is_final() const { return kind_ == Fault::silence || exit() != Exit::halted; }

  struct Stored {
    int exit = 0;
    std::string text;
    Fault kind = Fault::other;
    static auto fields(auto& s) { return std::tie(s.exit, s.text, s.kind); }
  };
  Stored stored() const { return {static_cast<int>(exit()), what(), kind_}; }
  static Failure from_stored(const Stored& s) { return {Exit{s.exit}, s.text, s.kind}; }

 private:
  Failure(Exit exit, const std::string& text, Fault kind) : Error(exit, text), kind_(kind) {}

  Fault kind_;
};

/// For each order or file, what went wrong, or nothing.
using Failures = std::vector<std::optional<Failure>>;

}  // namespace sbx::checkpoint
