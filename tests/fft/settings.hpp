// A process's settings, for as long as an object lives.
#pragma once

#include <sched.h>

#include <cstdlib>
#include <optional>
#include <string>

namespace sbx::test {

// NOLINTBEGIN(concurrency-mt-unsafe)
class Variable {
 public:
  Variable(const char* name, const std::string& value) : name_(name) {
    if (const char* old = std::getenv(name)) old_ = old;
    setenv(name, value.c_str(), 1);
  }
  Variable(const Variable&) = delete;
  Variable& operator=(const Variable&) = delete;
  ~Variable() { old_ ? setenv(name_, old_->c_str(), 1) : unsetenv(name_); }

 private:
  const char* name_;
  std::optional<std::string> old_;
};
// NOLINTEND(concurrency-mt-unsafe)

/// Keeps this thread on the first few of its cores.
class Cores {
 public:
  explicit Cores(int count) {
    sched_getaffinity(0, sizeof old_, &old_);
    cpu_set_t few{};
    for (int core = 0; core < CPU_SETSIZE && CPU_COUNT(&few) < count; ++core) {
      if (CPU_ISSET(core, &old_)) CPU_SET(core, &few);
    }
    sched_setaffinity(0, sizeof few, &few);
  }
  Cores(const Cores&) = delete;
  Cores& operator=(const Cores&) = delete;
  ~Cores() { sched_setaffinity(0, sizeof old_, &old_); }

 private:
  cpu_set_t old_{};
};

}  // namespace sbx::test
