// What the tests of the ends of runs in turn share.
#pragma once

#include "turn_job.hpp"

namespace sbx::test {

constexpr std::int64_t kShort = 20;
constexpr std::int64_t kLong = 30;

inline Bytes bytes_of(const char* name, double& value) {
  const auto save = [&value] {
    const auto bytes = std::as_bytes(std::span(&value, 1));
    return std::vector(bytes.begin(), bytes.end());
  };
  return {name, save, [&value](auto bytes) { std::memcpy(&value, bytes.data(), sizeof value); }};
}

inline void expect_the_same_after_drops(Program program,
                                        std::initializer_list<std::int64_t> moments) {
  const double right = resumed(program, Folder())();
  for (const std::int64_t moment : moments) {
    const Folder folder;
    drop(program, folder, moment);
    EXPECT_EQ(resumed(program, folder)(), right) << "at moment " << moment;
  }
}

inline Options lossy_in(const std::filesystem::path& folder, Compress compress = Compress::always) {
  return {.steps = kLong,
          .compress = compress,
          .checkpoint = {.folder = folder, .fingerprint = "lossy", .every_steps = 5},
          .progress = nullptr};
}

inline Exit exit_of(const std::function<void()>& call) {
  try {
    call();
  } catch (const Error& error) {
    return error.exit();
  }
  return {};
}

inline std::string refusal_of(const std::function<void()>& call) {
  try {
    call();
  } catch (const Error& error) {
    if (error.exit() != Exit::bad_input) throw;
    return error.what();
  }
  return "no refusal";
}

}  // namespace sbx::test
