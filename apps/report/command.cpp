#include "report/report.hpp"

#include <fmt/format.h>

#include <memory>

#include "cli/command.hpp"
#include "file.hpp"

namespace sbx::cli {
namespace {

struct Arguments : report::Source {
  std::filesystem::path page;
};

int write_report(const Arguments& arguments) {
  const auto page = arguments.page.empty() ? arguments.out / "report.html" : arguments.page;
  const auto text = report::render(report::collect(arguments));
  wave::File::create(page).write(0, std::as_bytes(std::span(text)));
  fmt::print("{}\n", page.string());
  return 0;
}

Action define(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.add_option("out", arguments->out,
                 "The output folder of a run or a survey, or the folder of its stores")
      ->required()
      ->type_name("DIR");
  app.add_option("--store", arguments->stores,
                 "A store, or a folder of stores, whose events to show; those in --out always are")
      ->allow_extra_args(false)
      ->type_name("DIR");
  app.add_option("--folder", arguments->folder,
                 "Of several runs in a folder of stores, the one with this output folder")
      ->type_name("DIR");
  app.add_option("-o,--output", arguments->page, "The page to write; default: report.html in --out")
      ->type_name("FILE");
  return [arguments] { return write_report(*arguments); };
}

const Command kReport("report", "Write one self-contained HTML page about a run or a survey",
                      define);

}  // namespace
}  // namespace sbx::cli
