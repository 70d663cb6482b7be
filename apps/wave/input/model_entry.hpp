#pragma once

#include <filesystem>

#include "input/entry.hpp"
#include "model/model.hpp"

namespace wave {

/// The run file's `model`. A file's path starts at `folder`.
Model read_model(const Entry& model, const std::filesystem::path& folder);

}  // namespace wave
