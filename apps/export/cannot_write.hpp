#pragma once

#include <filesystem>

#include "sbx/error.hpp"

namespace sbx::cli {

/// Unlike an error of reading, it is no reason to try an older checkpoint.
struct CannotWrite : Error {
  explicit CannotWrite(const std::filesystem::path& path)
      : Error(Exit::halted, "cannot write in " + absolute(path).parent_path().string()) {}
};

/// Does `work` on the file `path`, and makes any of its errors that one.
template <class Work>
auto writing(const std::filesystem::path& path, const Work& work) try {
  return work();
} catch (const Error&) {
  throw CannotWrite(path);
}

}  // namespace sbx::cli
