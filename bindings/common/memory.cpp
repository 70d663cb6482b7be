#include "common/memory.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "sbx/error.hpp"

namespace sbx::bindings {

Bytes Memory::as_bytes() const {
  return {.name = name,
          .save = [this] { return save(); },
          .load = [this](std::span<const std::byte> saved) { load(saved); }};
}

std::string Memory::header(bool of_note) const {
  return of_note ? fmt::format("note of rank {}\n", rank) : fmt::format("{} ranks\n", ranks);
}

std::vector<std::byte> Memory::save() const {
  const std::string text = header(is_note);
  std::vector<std::byte> bytes(text.size() + values.size());
  std::ranges::copy(values, std::ranges::copy(std::as_bytes(std::span(text)), bytes.begin()).out);
  return bytes;
}

void Memory::load(std::span<const std::byte> saved) const {
  const auto has = [&](const std::string& text) {
    return saved.size() == text.size() + values.size() &&
           std::ranges::equal(saved.first(text.size()), std::as_bytes(std::span(text)));
  };
  if (has(header(false)) || (is_note && has(header(true)))) {
    std::ranges::copy(saved.last(values.size()), values.begin());
  } else if (!is_note) {
    throw Error(Exit::bad_input,
                fmt::format("'{}' was saved with another size or number of ranks, or as a note: "
                            "restart as it was saved, or protect it as a field",
                            name));
  }
}

}  // namespace sbx::bindings
