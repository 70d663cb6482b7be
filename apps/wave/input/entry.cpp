#include "input/entry.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "problem.hpp"

namespace wave {
namespace {

constexpr std::string_view kOverride = "--set";

std::string place(const toml::source_region& source) {
  const std::string path = source.path ? *source.path : "the run file";
  return path == kOverride ? path : fmt::format("{}, line {}", path, source.begin.line);
}

/// toml++ recurses once for each part of a dotted key, and sets no limit on them.
toml::table parse(std::string_view text, std::string_view path) {
  constexpr int kMostKeyParts = 100;
  int line = 1;
  int parts = 1;
  char before = 0;
  for (const char c : text) {
    if (c == '\n') ++line;
    if (c == '\n' || c == ',' || c == '=') parts = 1;
    if (c == '.' && before != '.' && ++parts > kMostKeyParts) {
      throw bad_input("{}, line {}: a key has over {} dotted parts", path, line, kMostKeyParts);
    }
    before = c;
  }
  return toml::parse(text, path);
}

toml::table parse_override(const std::string& assignment) {
  const auto equals = assignment.find('=');
  if (equals == std::string::npos) throw bad_input("--set {}: expected KEY=VALUE", assignment);
  try {
    return parse(assignment, kOverride);
  } catch (const toml::parse_error& error) {
    // The shell has taken the quotes off compress="off".
    const auto value = assignment.substr(equals + 1);
    std::ostringstream quoted;
    quoted << assignment.substr(0, equals + 1) << toml::value<std::string>(value);
    try {
      if (!value.starts_with('[') && !value.starts_with('{')) {
        return toml::parse(quoted.str(), kOverride);
      }
    } catch (const toml::parse_error&) {
      // The key is at fault, and the first error says how.
    }
    throw bad_input("--set {}: {}", assignment, error.description());
  }
}

/// `a.b=1` changes one key of the table `a`, and `a={b=1}` replaces all of it.
void merge(toml::table& target, toml::table&& changes) {
  for (auto&& [key, node] : changes) {
    auto* existing = target.get_as<toml::table>(key);
    if (existing != nullptr && node.is_table() && !node.as_table()->is_inline()) {
      merge(*existing, std::move(*node.as_table()));
    } else {
      node.visit(
          [&, &name = key](auto& value) { target.insert_or_assign(name, std::move(value)); });
    }
  }
}

}  // namespace

std::string Entry::label() const { return fmt::format("{}: {}", place(node_->source()), key_); }

void Entry::refuse(std::string_view problem) const { throw bad_input("{} {}", label(), problem); }

void Entry::refuse_type(std::string_view expected) const {
  std::ostringstream found;
  if (node_->is_value()) {
    found << toml::toml_formatter(*node_, toml::format_flags::none);
  } else {
    found << (node_->is_array() ? "a list" : "a table");
  }
  refuse(fmt::format("must be {}, not {:.60}", expected, found.str()));
}

void Entry::refuse_choice(const std::vector<std::string_view>& names) const {
  refuse_type(fmt::format("one of \"{}\"", fmt::join(names, "\", \"")));
}

double Entry::any_number() const {
  if (const auto* integer = node_->as_integer()) return static_cast<double>(integer->get());
  const auto* real = node_->as_floating_point();
  if (real == nullptr || std::isnan(real->get())) refuse_type("a number");
  return real->get();
}

double Entry::number() const {
  const double value = any_number();
  if (std::isinf(value)) refuse_type("finite");
  return value;
}

double Entry::positive() const {
  if (number() <= 0) refuse_type("positive");
  return number();
}

double Entry::at_least(double low) const { return std::min(number(), at_least_or_infinite(low)); }

double Entry::at_least_or_infinite(double low) const {
  if (any_number() < low) refuse_type(fmt::format("at least {}", low));
  return any_number();
}

std::int64_t Entry::integer(std::int64_t low, std::int64_t high) const {
  const double value = node_->is_number() ? any_number() : std::nan("");
  if (!(value == std::floor(value) && value >= low && value <= high)) {
    refuse_type(fmt::format("a whole number from {} to {}", low, high));
  }
  return static_cast<std::int64_t>(value);
}

std::string Entry::text() const {
  if (!node_->is_string()) refuse_type("text in quotes");
  return node_->as_string()->get();
}

bool Entry::flag() const {
  if (!node_->is_boolean()) refuse_type("true or false");
  return node_->as_boolean()->get();
}

std::vector<Entry> Entry::items(std::optional<std::size_t> count) const {
  const auto* list = node_->as_array();
  if (list == nullptr) refuse_type(count ? fmt::format("a list of {} numbers", *count) : "a list");
  if (count && list->size() != *count) {
    refuse(fmt::format("must have {} items, not {}", *count, list->size()));
  }
  std::vector<Entry> entries;
  for (const auto& item : *list) {
    entries.emplace_back(item, fmt::format("{}[{}]", key_, entries.size()));
  }
  return entries;
}

const toml::table& Entry::table() const {
  if (!node_->is_table()) refuse_type("a table, as in { key = value }");
  return *node_->as_table();
}

void Entry::allow(std::initializer_list<std::string_view> keys) const {
  for (const auto& [key, node] : table()) {
    if (std::ranges::find(keys, key.str()) != keys.end()) continue;
    (*this)[key].refuse(fmt::format("is an unknown key; the keys are {}",
                                    fmt::join(keys.begin(), keys.end(), ", ")));
  }
}

std::optional<Entry> Entry::find(std::string_view key) const {
  const auto* node = table().get(key);
  if (node == nullptr) return {};
  return Entry(*node, fmt::format("{}{}{}", key_, key_.empty() ? "" : ".", key));
}

Entry Entry::operator[](std::string_view key) const {
  if (auto entry = find(key)) return *entry;
  if (key_.empty()) throw bad_input("{}: the key {} is missing", *node_->source().path, key);
  refuse(fmt::format("lacks the key {}", key));
}

toml::table parse_with_overrides(std::string_view text, const std::filesystem::path& path,
                                 const std::vector<std::string>& overrides) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    throw bad_input("{} is in UTF-16; save it as UTF-8", path.string());
  }
  toml::table table;
  try {
    table = parse(text, path.string());
  } catch (const toml::parse_error& error) {
    throw bad_input("{}: {}", place(error.source()), error.description());
  }
  for (const auto& assignment : overrides) merge(table, parse_override(assignment));
  return table;
}

}  // namespace wave
