#include "store/event.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace sbx::checkpoint {
namespace {

/// Paths in messages need not be UTF-8.
std::string quote(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string member(const std::string& key, const nlohmann::json& value) {
  return fmt::format(", {}: {}", quote(key), quote(value));
}

}  // namespace

Event& Event::with(const std::string& key, const std::string& text) {
  details_ += member(key, text);
  return *this;
}

Event& Event::with(const std::string& key, std::int64_t count) {
  details_ += member(key, count);
  return *this;
}

Event& Event::with(const std::string& key, double value) {
  details_ += member(key, value);
  return *this;
}

Event& Event::with(const std::string& key, std::span<const double> values) {
  details_ += member(key, std::vector(values.begin(), values.end()));
  return *this;
}

Event& Event::with(const std::string& key, std::span<const std::string> texts) {
  details_ += member(key, std::vector(texts.begin(), texts.end()));
  return *this;
}

std::string Event::line(double unix_time_s, std::int64_t incarnation) const {
  return fmt::format(R"({{"time": {:.6f}, "event": {}, "step": {}, "incarnation": {}{}}})",
                     unix_time_s, quote(name_), step_, incarnation, details_) +
         '\n';
}

}  // namespace sbx::checkpoint
