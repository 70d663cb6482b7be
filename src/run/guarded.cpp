#include "sbx/run.hpp"

namespace sbx {

void Run::input(std::string /*name*/, Array<const std::byte> /*bytes*/) {}
void Run::no_inputs() {}

}  // namespace sbx
