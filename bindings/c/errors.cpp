#include <cstdio>

#include "c/handles.hpp"
#include "sbx/version.hpp"

static_assert(SBX_BAD_INPUT == static_cast<int>(sbx::Exit::bad_input) &&
              SBX_PROMISE_LOST == static_cast<int>(sbx::Exit::promise_lost) &&
              SBX_FENCED == static_cast<int>(sbx::Exit::fenced) &&
              SBX_HALTED == static_cast<int>(sbx::Exit::halted) &&
              SBX_RUN_AGAIN == static_cast<int>(sbx::Exit::run_again));

namespace {
thread_local std::string last_message;
}

bool& sbx::bindings::last_call_failed() noexcept {
  thread_local bool failed = false;
  return failed;
}

sbx_status sbx::bindings::status_of_exception() noexcept {
  try {
    throw;
  } catch (const Error& error) {
    last_message = error.what();
    return static_cast<sbx_status>(error.exit());
  } catch (const std::exception& error) {
    last_message = error.what();
    return SBX_HALTED;
  }
}

const char* sbx_version() { return sbx::version(); }

const char* sbx_error_message() { return last_message.c_str(); }

void sbx_check(sbx_status status) {
  if (status == SBX_OK) return;
  std::fprintf(stderr, "sbx: %s\n", sbx_error_message());
  sbx::end_job(static_cast<sbx::Exit>(status));
}
