// sbx-wave with a rival's codec in the exchange: the same solver, pacing and overlap.
#include <fmt/format.h>

#include <memory>
#include <string>
#include <string_view>

#include "bench/rivals/fixed_point_rival.hpp"
#include "bench/rivals/zfp_rival.hpp"
#include "exchange/exchanger.hpp"
#include "program.hpp"
#include "sbx/error.hpp"

namespace {

/// Returns whether there is a rival of that name.
template <class T>
bool impose(std::string_view name, double scale) {
  std::shared_ptr<sbx::codec::Codec<T>> rival;
  if (name == "zfp") rival = std::make_shared<sbx::bench::ZfpRival<T>>(3, scale);
  if (name == "zfp_2d") rival = std::make_shared<sbx::bench::ZfpRival<T>>(2, scale);
  if (name == "fixed_point") rival = std::make_shared<sbx::bench::FixedPointRival<T>>(scale);
  sbx::exchange::Exchanger::impose(rival);
  return rival != nullptr;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc > 3) {
    const double scale = std::stod(argv[2]);
    if (impose<float>(argv[1], scale) && impose<double>(argv[1], scale)) {
      return wave::run_program(argc - 2, argv + 2);
    }
  }
  fmt::print(stderr,
             "usage: sbx-wave-rival zfp|zfp_2d|fixed_point SCALE RUN.toml --out DIR ...\n"
             "SCALE multiplies the error that the budget allows.\n");
  return static_cast<int>(sbx::Exit::bad_input);
}
