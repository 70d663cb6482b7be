#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace wave {

/// One value of a run file. Whatever is wrong with it is reported with its key and its line.
class Entry {
 public:
  Entry(const toml::node& node, std::string key) : node_(&node), key_(std::move(key)) {}

  /// The file, the line and the key, to begin a message with.
  [[nodiscard]] std::string label() const;
  [[noreturn]] void refuse(std::string_view problem) const;

  /// Numbers are finite, unless the name says otherwise.
  [[nodiscard]] double number() const;
  [[nodiscard]] double positive() const;
  [[nodiscard]] double at_least(double low) const;
  [[nodiscard]] double at_least_or_infinite(double low) const;
  [[nodiscard]] std::int64_t integer(std::int64_t low, std::int64_t high) const;
  [[nodiscard]] std::string text() const;
  [[nodiscard]] bool flag() const;

  /// The value that goes with this entry's text.
  template <class T>
  [[nodiscard]] T choice(std::initializer_list<std::pair<std::string_view, T>> choices) const {
    std::vector<std::string_view> names;
    for (const auto& [name, value] : choices) {
      if (name == text()) return value;
      names.push_back(name);
    }
    refuse_choice(names);
  }

  /// The items of a list, which must have `count` of them if that is given.
  [[nodiscard]] std::vector<Entry> items(std::optional<std::size_t> count = {}) const;

  /// Refuses a table with any other key.
  void allow(std::initializer_list<std::string_view> keys) const;
  [[nodiscard]] std::optional<Entry> find(std::string_view key) const;
  /// Refuses a table without the key.
  Entry operator[](std::string_view key) const;

 private:
  [[noreturn]] void refuse_type(std::string_view expected) const;
  [[noreturn]] void refuse_choice(const std::vector<std::string_view>& names) const;
  [[nodiscard]] const toml::table& table() const;
  [[nodiscard]] double any_number() const;

  const toml::node* node_;
  std::string key_;
};

/// Parses a run file, and applies `KEY=VALUE` overrides in order. A key may have dots, and a value
/// that is not TOML is taken as text.
toml::table parse_with_overrides(std::string_view text, const std::filesystem::path& path,
                                 const std::vector<std::string>& overrides);

}  // namespace wave
