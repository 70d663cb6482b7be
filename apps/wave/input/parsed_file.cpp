#include "input/parsed_file.hpp"

#include <cstdint>
#include <new>
#include <span>

namespace wave {
namespace {

template <class Items>
void append(std::string& bytes, const Items& items) {
  const std::uint64_t count = items.size();
  for (const auto part : {std::as_bytes(std::span(&count, 1)), std::as_bytes(std::span(items))})
    bytes.append(reinterpret_cast<const char*>(part.data()), part.size());
}

template <class Items>
void take(std::string_view& bytes, Items& items) {
  const auto fill = [&](std::span<std::byte> place) {
    bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(place.data()), place.size()));
  };
  std::uint64_t count = 0;
  fill(std::as_writable_bytes(std::span(&count, 1)));
  items.resize(count);
  fill(std::as_writable_bytes(std::span(items)));
}

}  // namespace

std::string parse_whole(std::string_view text, const std::filesystem::path& path,
                        const std::vector<std::string>& overrides, Settings& settings) try {
  std::string rest;
  settings = parse_settings(text, path, overrides, &rest);
  std::string parsed;
  append(parsed, rest);
  append(parsed, settings.dt_label);
  append(parsed, settings.problem.sources);
  append(parsed, settings.problem.receivers);
  return parsed;
} catch (const std::bad_alloc&) {
  throw bad_input("{} is too large to parse in the memory of rank 0; give it fewer receivers",
                  path.string());
}

Settings settings_of(std::string_view parsed, const std::filesystem::path& path) {
  std::string rest;
  take(parsed, rest);
  Settings settings = parse_settings(rest, path, {});
  take(parsed, settings.dt_label);
  take(parsed, settings.problem.sources);
  take(parsed, settings.problem.receivers);
  return settings;
}

}  // namespace wave
