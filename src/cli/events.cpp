#include "cli/events.hpp"

#include <fstream>

#include "store/event.hpp"
#include "store/store.hpp"

namespace sbx::cli {

std::vector<Json> events_of(const std::filesystem::path& store, std::streamoff bytes) {
  std::ifstream log(store / checkpoint::kEventsName, std::ios::ate);
  log.seekg(std::max<std::streamoff>(std::streamoff(log.tellg()) - bytes, 0));
  std::vector<Json> events;
  for (std::string line; std::getline(log, line);) {
    Json event = Json::parse(checkpoint::after_zeros(line), nullptr, /*allow_exceptions=*/false);
    if (event.contains("event") && event.contains("step")) events.push_back(std::move(event));
  }
  return events;
}

std::int64_t count_of(const Json& event, const char* key) {
  const auto value = event.find(key);
  return value != event.end() && value->is_number_integer() ? value->get<std::int64_t>() : 0;
}

}  // namespace sbx::cli
