#include "output/receipts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "file.hpp"

namespace wave {
namespace {

constexpr const char* kFile = ".receipts";

std::string line_of(const std::string& name, const std::string& origin, std::uint64_t stamp) {
  return fmt::format("{} {} {:016x}", name, origin, stamp);
}

}  // namespace

Receipts::Receipts(std::filesystem::path folder) : folder_(std::move(folder)) {
  std::ifstream file(folder_ / kFile);
  for (std::string line; std::getline(file, line);) earlier_[line.substr(0, line.find(' '))] = line;
}

void Receipts::add(const std::string& name, const std::string& origin, std::uint64_t stamp) const {
  std::ofstream(folder_ / kFile, std::ios::app) << line_of(name, origin, stamp) + '\n';
}

bool Receipts::has(const std::string& name, const std::string& origin) const try {
  const auto found = earlier_.find(name);
  return found != earlier_.end() &&
         found->second == line_of(name, origin, File::open(folder_ / name).stamp());
} catch (const sbx::Error&) {
  return false;
}

bool Receipts::are_untouched() const {
  return std::ranges::all_of(earlier_, [&](const auto& receipt) {
    const auto& [name, line] = receipt;
    const auto first = name.size() + 1;
    return line == name || has(name, line.substr(first, line.rfind(' ') - first));
  });
}

void Receipts::withdraw(const std::string& name) const {
  if (exists(folder_ / kFile)) std::ofstream(folder_ / kFile, std::ios::app) << name + '\n';
}

}  // namespace wave
