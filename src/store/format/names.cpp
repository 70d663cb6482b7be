#include "store/format/names.hpp"

#include <fmt/format.h>

#include <charconv>
#include <filesystem>
#include <string_view>

#include "base/checksum.hpp"

namespace sbx::checkpoint {
namespace {

/// Takes `prefix` and a number off the front of `rest`.
template <class T>
bool take(std::string_view& rest, std::string_view prefix, T& number, int base = 10) {
  if (!rest.starts_with(prefix)) return false;
  rest.remove_prefix(prefix.size());
  if (rest.starts_with('-')) return false;
  const auto [end, error] = std::from_chars(rest.data(), rest.data() + rest.size(), number, base);
  rest.remove_prefix(end - rest.data());
  return error == std::errc{};
}

bool take(std::string_view& rest, Incarnation& incarnation) {
  constexpr std::int64_t kMostStarts = 1'000'000'000'000;
  return take(rest, "i", incarnation.number) && incarnation.number < kMostStarts &&
         take(rest, "-", incarnation.id, 16);
}

bool take(std::string_view& rest, SetId& set) {
  return take(rest, set.incarnation) && take(rest, "-n", set.serial) &&
         take(rest, "-step", set.step);
}

std::optional<SetId> parse_as(std::string (*name_of)(const SetId&), const std::string& name) {
  const auto set = parse_set_prefix(name);
  return set && name_of(*set) == name ? set : std::nullopt;
}

}  // namespace

std::string folder_name(const Incarnation& incarnation) {
  return fmt::format("i{:06}-{:016x}", incarnation.number, incarnation.id);
}

std::string set_name(const SetId& set) {
  return fmt::format("{}-n{:06}-step{}", folder_name(set.incarnation), set.serial, set.step);
}

std::string manifest_name(const SetId& set) { return set_name(set) + ".manifest"; }

std::string list_name(const SetId& set) { return set_name(set) + ".list"; }

std::string veto_name(const SetId& set) { return set_name(set) + ".veto"; }

std::string refusal_name(const SetId& set) { return set_name(set) + ".refused"; }

std::string reread_name(const SetId& set) { return set_name(set) + ".reread"; }

std::string piece_name(const PieceId& piece) {
  return fmt::format("{}-rank{}.piece", set_name(piece.set), piece.rank);
}

std::string draft_name(const std::string& name, std::uint64_t nonce) {
  return fmt::format("{}.{:016x}.draft", name, nonce);
}

std::filesystem::path stream_note_of(const std::filesystem::path& file) {
  const std::string name = file.filename();
  return file.parent_path() / fmt::format("{}-stream-{:016x}", kOutStoreName,
                                          base::checksum(std::as_bytes(std::span(name))));
}

bool is_draft_name(const std::string& name) {
  const std::filesystem::path path(name);
  const std::string nonce = path.stem().extension().string();
  return path.extension() == ".draft" && nonce.size() == 17 &&
         nonce.find_first_not_of("0123456789abcdef", 1) == std::string::npos;
}

std::optional<Incarnation> parse_folder_name(const std::string& name) {
  std::string_view rest = name;
  Incarnation incarnation;
  if (take(rest, incarnation) && folder_name(incarnation) == name) return incarnation;
  return std::nullopt;
}

std::optional<SetId> parse_set_prefix(const std::string& name) {
  std::string_view rest = name;
  SetId set;
  if (take(rest, set) && name.starts_with(set_name(set))) return set;
  return std::nullopt;
}

std::optional<SetId> parse_manifest_name(const std::string& name) {
  return parse_as(manifest_name, name);
}
std::optional<SetId> parse_list_name(const std::string& name) { return parse_as(list_name, name); }
std::optional<SetId> parse_veto_name(const std::string& name) { return parse_as(veto_name, name); }
std::optional<SetId> parse_refusal_name(const std::string& name) {
  return parse_as(refusal_name, name);
}

std::optional<PieceId> parse_piece_name(const std::string& name) {
  std::string_view rest = name;
  PieceId piece;
  if (take(rest, piece.set) && take(rest, "-rank", piece.rank) && piece_name(piece) == name) {
    return piece;
  }
  return std::nullopt;
}

}  // namespace sbx::checkpoint
