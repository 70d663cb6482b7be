#pragma once

#include <string_view>

namespace sbx::run {

/// Sends the calls of a shared library's function to `replacement`, from every object that is now
/// loaded but the one that has `replacement`. To define the function would do so only for some
/// orders of linking, and never for a library that Python loads.
void divert_calls(std::string_view function, void* replacement);

}  // namespace sbx::run
