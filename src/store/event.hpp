#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <tuple>

namespace sbx::checkpoint {

/// One line of `events.jsonl`. docs/formats/checkpoint.md lists the events.
class Event {
 public:
  Event() = default;
  Event(std::string name, std::int64_t step) : name_(std::move(name)), step_(step) {}

  Event& with(const std::string& key, const std::string& text);
  Event& with(const std::string& key, std::int64_t count);
  Event& with(const std::string& key, double value);
  Event& with(const std::string& key, std::span<const double> values);
  Event& with(const std::string& key, std::span<const std::string> texts);

  std::string line(double unix_time_s, std::int64_t incarnation) const;

  static auto fields(auto& s) { return std::tie(s.name_, s.step_, s.details_); }

 private:
  std::string name_;
  std::int64_t step_ = 0;
  std::string details_;
};

/// A power cut can leave zeros in place of some lines, and the next event then follows them.
inline std::string_view after_zeros(std::string_view line) {
  return line.substr(line.rfind('\0') + 1);
}

}  // namespace sbx::checkpoint
