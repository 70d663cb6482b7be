// A table of numbers in a text file, as a person or a spreadsheet saves it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace wave {

struct TableFile {
  std::filesystem::path path;
  std::optional<char> decimal{};  ///< Without it, a number must have only one reading.
  /// The file as the job first read it. `RunFile` gives it to the root alone.
  std::shared_ptr<const std::string> bytes{};
};

class Table {
 public:
  using Names = std::vector<std::string_view>;

  /// The header is the first line that names the `required` columns. Throws `Exit::bad_input`.
  Table(TableFile file, std::string text, const Names& required, const Names& optional = {});
  static Table read(const TableFile& file, const Names& required, const Names& optional = {});

  [[nodiscard]] std::size_t rows() const { return lines_.size(); }
  /// Nothing if the table lacks that optional column, or the cell is blank.
  [[nodiscard]] std::optional<double> find(std::size_t row, std::string_view name) const;
  [[nodiscard]] double at(std::size_t row, std::string_view name) const;
  /// The names of the columns that were not read.
  [[nodiscard]] const std::vector<std::string>& others() const { return others_; }
  [[nodiscard]] std::int64_t line(std::size_t row) const { return lines_[row]; }
  [[noreturn]] void refuse(std::size_t row, std::string_view problem) const;

 private:
  struct Column {
    std::string_view name;
    std::size_t place = 0;
    bool is_required = true;
    std::vector<double> values{};  ///< NaN for a blank.
  };
  using Cells = std::vector<std::string>;

  [[noreturn]] void refuse_line(std::int64_t line, std::string_view problem) const;
  /// Each takes its lines from the front of `text`.
  Cells take_header(std::string_view& text, const Names& required);
  void take_rows(std::string_view text, const Cells& header);
  void find_columns(const Cells& header, const Names& required, const Names& optional);
  void refuse_split_numbers(const Cells& header) const;
  double number(std::string_view name, const std::string& cell);

  TableFile file_;
  char separator_ = ',';
  std::size_t header_width_ = 0;  ///< With the blank cells at its end.
  std::int64_t line_ = 1;         ///< The one that is being read.
  std::optional<char> mark_;      ///< The decimal mark of the numbers so far.
  bool is_mark_sure_ = false;
  std::string doubt_;  ///< On the first number whose mark might separate thousands.
  std::vector<Column> columns_;
  std::vector<std::int64_t> lines_;
  std::vector<std::string> others_;
};

}  // namespace wave
