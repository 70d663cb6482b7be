#include "input/table.hpp"

#include <fmt/ranges.h>
#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <boost/spirit/home/x3.hpp>
#include <charconv>
#include <cmath>
#include <regex>
#include <utility>

#include "problem.hpp"

namespace wave {
namespace {

namespace x3 = boost::spirit::x3;

constexpr std::string_view kSeparators = ",;\t| ";
constexpr std::int64_t kMostTitleLines = 1000;

/// To UTF-8, given a byte order mark. The C library's converter may not be installed.
std::string from_utf16(std::string_view bytes, const std::filesystem::path& path) {
  const std::size_t high = bytes.starts_with('\xff') ? 1 : 0;
  std::u16string units;
  for (std::size_t i = 0; i + 1 < bytes.size(); i += 2) {
    units.push_back(static_cast<char16_t>(static_cast<unsigned char>(bytes[i + high]) << 8 |
                                          static_cast<unsigned char>(bytes[i + 1 - high])));
  }
  // By default, the conversion leaves out what is not valid.
  using boost::locale::conv::utf_to_utf;
  auto text = utf_to_utf<char>(units);
  if (bytes.size() % 2 != 0 || utf_to_utf<char16_t>(text) != units)
    throw bad_input("{} is damaged UTF-16; save it as UTF-8", path.string());
  return text;
}

/// Names and numbers are ASCII, so any encoding that extends ASCII is left as it is.
std::string plain_text(std::string bytes, const std::filesystem::path& path) {
  if (bytes.starts_with("\xff\xfe") || bytes.starts_with("\xfe\xff"))
    bytes = from_utf16(bytes, path);
  if (bytes.find('\0') != std::string::npos)
    throw bad_input("{} is not a text file; save it as CSV in UTF-8", path.string());
  for (const auto& [from, to] : {std::pair{"\xef\xbb\xbf", ""},
                                 {"\r\r\n", "\n"},
                                 {"\r\n", "\n"},
                                 {"\r", "\n"},
                                 {"\u00a0", " "},
                                 {"\u2212", "-"}}) {
    if (bytes.find(from) != std::string::npos) boost::replace_all(bytes, from, to);
  }
  return bytes;
}

/// Takes one record of RFC 4180 from the front of `text`, or nothing if its quotes are unpaired.
std::optional<std::vector<std::string>> take_record(std::string_view& text, char separator) {
  const auto padding = x3::omit[*(x3::char_(" \t") - separator)];
  const auto quoted =
      padding >> '"' >> *(('"' >> x3::char_('"')) | ~x3::char_('"')) >> '"' >> padding;
  const auto bare = !(padding >> '"') >> *(~x3::char_('\n') - separator);
  const auto cell = x3::rule<class Cell, std::string>{} = x3::raw[quoted | bare];
  std::vector<std::string> cells;
  const auto* next = text.begin();
  if (!x3::parse(next, text.end(), cell % separator >> (x3::eol | x3::eoi), cells)) return {};
  text = {next, text.end()};
  const auto is_blank = [](char c) { return c == ' ' || c == '\t'; };
  for (auto& each : cells) {
    boost::trim_if(each, is_blank);
    if (each.starts_with('"'))
      each = boost::trim_copy_if(each.substr(1, each.size() - 2), is_blank);
  }
  if (separator == ' ') std::erase(cells, "");
  return cells;
}

/// Returns how many cells there were.
std::size_t drop_last_blanks(std::vector<std::string>& cells) {
  const auto width = cells.size();
  while (!cells.empty() && cells.back().empty()) cells.pop_back();
  return width;
}

void skip_line(std::string_view& text) {
  text.remove_prefix(std::min(text.find('\n'), text.size() - 1) + 1);
}

/// Of the first row that is neither blank nor a comment, between spaces.
std::size_t first_width(std::string_view text) {
  for (; !text.empty(); skip_line(text)) {
    auto rest = text;
    const auto cells = take_record(rest, ' ');
    if (cells && !cells->empty() && !text.starts_with('#')) return cells->size();
  }
  return 0;
}

/// "X (m)" and "x_m" are the same name.
std::string bare_name(std::string_view name) {
  auto bare = boost::to_lower_copy(std::string(name), std::locale::classic());
  std::erase_if(bare, boost::is_any_of(" \t\n_-.#()[]/"));
  return bare;
}

bool has_name(const std::vector<std::string>& header, std::string_view name) {
  return std::ranges::count(header, bare_name(name), bare_name) > 0;
}

}  // namespace

Table Table::read(const TableFile& file, const Names& required, const Names& optional) {
  return {file, *file.bytes, required, optional};
}

Table::Table(TableFile file, std::string text, const Names& required, const Names& optional)
    : file_(std::move(file)), mark_(file_.decimal), is_mark_sure_(mark_.has_value()) {
  text = plain_text(std::move(text), file_.path);
  std::string_view rest = text;
  const auto header = take_header(rest, required);
  find_columns(header, required, optional);
  line_ = 1 + std::count(std::as_const(text).data(), rest.data(), '\n');
  take_rows(rest, header);
  if (lines_.empty()) throw bad_input("{} has no row below its header", file_.path.string());
  if (!is_mark_sure_ && !doubt_.empty()) throw bad_input("{}", doubt_);
  refuse_split_numbers(header);
}

// A spreadsheet saves a lone column with no quotes, so its header may be "Amplitude, bar".
void Table::refuse_split_numbers(const Cells& header) const {
  if (separator_ != ',' || mark_ == '.' || columns_.size() > 1 || columns_[0].place > 0) return;
  throw bad_input(
      R"({}: its commas could part columns or be decimal marks. If it has one column, head it "{}" )"
      R"(alone. If not, give decimal = "." beside the file's name in the run file)",
      file_.path.string(), header.front());
}

Table::Cells Table::take_header(std::string_view& text, const Names& required) {
  auto missing = required;
  std::int64_t nearest_line = 1;
  for (; !text.empty() && line_ <= kMostTitleLines; skip_line(text), ++line_) {
    for (const char separator : kSeparators) {
      auto rest = text;
      auto cells = take_record(rest, separator).value_or(Cells());
      auto lacking = required;
      std::erase_if(lacking, [&](auto name) { return has_name(cells, name); });
      if (lacking.empty()) {
        std::tie(text, separator_) = std::pair(rest, separator);
        // NumPy writes its header as a comment.
        if (separator == ' ' && cells.front() == "#" && first_width(text) < cells.size())
          cells.erase(cells.begin());
        header_width_ = drop_last_blanks(cells);
        // A lone column has no separator, so a comma in it is a decimal mark.
        if (header_width_ == 1 && separator == ',' && mark_ != '.' &&
            text.find('.') == std::string_view::npos)
          separator_ = ';';
        return cells;
      }
      if (lacking.size() < missing.size())
        std::tie(missing, nearest_line) = std::tie(lacking, line_);
    }
  }
  refuse_line(nearest_line, fmt::format("no column is named {}; the table needs a header with {}",
                                        missing.front(), fmt::join(required, ", ")));
}

void Table::find_columns(const Cells& header, const Names& required, const Names& optional) {
  Names names = required;
  names.insert(names.end(), optional.begin(), optional.end());
  for (std::size_t place = 0; place < header.size(); ++place) {
    const auto name = std::ranges::find(names, bare_name(header[place]), bare_name);
    if (name == names.end()) {
      if (!header[place].empty()) others_.push_back(header[place]);
    } else if (std::ranges::count(columns_, *name, &Column::name) > 0) {
      refuse_line(line_, fmt::format("two columns are named {}", *name));
    } else {
      columns_.push_back({*name, place, name < names.begin() + std::ssize(required)});
    }
  }
  // To pass over "shot_id" or "delay_ms" would be to model another survey than was meant.
  for (const auto name : names) {
    for (const auto& other : others_) {
      if (has_name(header, name) || !bare_name(other).starts_with(name.substr(0, name.find('_'))))
        continue;
      refuse_line(line_, fmt::format(R"(the column "{:.60}" is not read, but looks like {}; )"
                                     "name it so, or quite otherwise",
                                     other, name));
    }
  }
}

void Table::take_rows(std::string_view text, const Cells& header) {
  // A separator within a number pushes a blank last cell beyond the header.
  std::size_t most_width = header_width_;
  std::int64_t widest_line = 0;
  std::optional<std::int64_t> blank_line;
  auto least_width_of_blank_end = std::string::npos;
  for (const char* start = text.data(); !text.empty();
       line_ += std::count(std::exchange(start, text.data()), text.data(), '\n')) {
    auto rest = text;
    auto cells = take_record(rest, separator_);
    // A row may begin with a name such as "#12", or with a spreadsheet's "#DIV/0!".
    if (text.starts_with('#') && columns_.front().place > 0 && cells &&
        cells->size() > columns_.back().place)
      refuse_line(line_, "it could be a comment or a row; remove it, or its #");
    if (text.starts_with("# ") || text.starts_with("#\n")) {
      skip_line(text);
      continue;
    }
    if (!cells) refuse_line(line_, "a quote is not closed at the end of its cell");
    text = rest;
    const auto width = drop_last_blanks(*cells);
    if (cells->empty() && header.size() == 1 && (!lines_.empty() || *start == '"'))
      blank_line = line_;
    if (cells->empty() || cells == header) continue;
    // To skip it would move all later samples.
    if (blank_line) refuse_line(*blank_line, fmt::format("{} is empty", columns_[0].name));
    if (cells->size() > header.size() || (separator_ == ' ' && cells->size() < header.size())) {
      refuse_line(line_, fmt::format("it has {} cells, but the header has {}", cells->size(),
                                     header.size()));
    }
    if (cells->size() < header.size()) {
      least_width_of_blank_end = std::min(least_width_of_blank_end, width);
    } else if (width > most_width) {
      std::tie(most_width, widest_line) = std::pair(width, line_);
    }
    cells->resize(header.size());
    for (auto& [name, place, is_required, values] : columns_) {
      const bool is_blank = !is_required && place < width && (*cells)[place].empty();
      values.push_back(is_blank ? NAN : number(name, (*cells)[place]));
    }
    lines_.push_back(line_);
  }
  if (widest_line > 0 && least_width_of_blank_end < most_width) {
    refuse_line(widest_line,
                fmt::format("it has {} cells, but the header has {}", most_width, header_width_));
  }
}

double Table::number(std::string_view name, const std::string& cell) {
  if (cell.empty()) refuse_line(line_, fmt::format("{} is empty", name));
  const auto quote = [&](std::string_view problem) {
    return fmt::format(R"({}, line {}: {} is "{:.60}", {})", file_.path.string(), line_, name, cell,
                       problem);
  };
  auto digits = cell.substr(cell.starts_with('+') && !cell.starts_with("+-") ? 1 : 0);
  std::ranges::replace(digits, ',', '.');
  double value = 0;
  const auto [end, error] = std::from_chars(digits.data(), std::to_address(digits.end()), value);
  if (error != std::errc() || end != std::to_address(digits.end()) || !std::isfinite(value)) {
    throw bad_input("{}", quote("which is no plain number; leave out units and separators of "
                                "thousands"));
  }
  const auto at = cell.find_first_of(".,");
  if (at == std::string::npos) return value;
  if (mark_.value_or(cell[at]) != cell[at])
    throw bad_input("{}", quote(fmt::format(R"(but the table's decimal mark is "{}")", *mark_)));
  mark_ = cell[at];
  static const std::regex thousands(R"([+-]?[1-9]\d{0,2}[.,]\d{3})");
  is_mark_sure_ =
      is_mark_sure_ || (separator_ == ',' && mark_ == '.') || !std::regex_match(cell, thousands);
  if (doubt_.empty()) {
    doubt_ = quote(fmt::format(R"(where "{0}" may separate thousands; save it without those, or )"
                               R"(give decimal = "{0}" beside the file's name in the run file)",
                               *mark_));
  }
  return value;
}

std::optional<double> Table::find(std::size_t row, std::string_view name) const {
  const auto column = std::ranges::find(columns_, name, &Column::name);
  if (column == columns_.end() || std::isnan(column->values[row])) return std::nullopt;
  return column->values[row];
}

double Table::at(std::size_t row, std::string_view name) const { return find(row, name).value(); }

void Table::refuse(std::size_t row, std::string_view problem) const {
  refuse_line(lines_[row], problem);
}

void Table::refuse_line(std::int64_t line, std::string_view problem) const {
  throw bad_input("{}, line {}: {}", file_.path.string(), line, problem);
}

}  // namespace wave
