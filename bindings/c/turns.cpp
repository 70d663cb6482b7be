#include "sbx/turns.hpp"

#include "c/handles.hpp"

using sbx::bindings::guarded;
using sbx::bindings::required;
using sbx::bindings::session_of;

namespace {

sbx::Turns& turns_of(sbx_turns* turns) {
  return required(reinterpret_cast<sbx::Turns*>(turns), "the turns");
}

}  // namespace

sbx_status sbx_turns_create(sbx_run* first, sbx_run* second, sbx_turns** turns) {
  return guarded([&] {
    required(turns, "the result") = nullptr;
    auto made = std::make_unique<sbx::Turns>(session_of(first).run);
    if (second != nullptr) made->add(session_of(second).run);
    *turns = reinterpret_cast<sbx_turns*>(made.release());
  });
}

sbx_status sbx_turns_add(sbx_turns* turns, sbx_run* run) {
  return guarded([&] { turns_of(turns).add(session_of(run).run); });
}

sbx_status sbx_turns_next(sbx_turns* turns, int* goes_on) {
  return guarded([&] {
    int& answer = required(goes_on, "the result") = 0;
    answer = turns_of(turns).next() ? 1 : 0;
  });
}

void sbx_turns_destroy(sbx_turns* turns) { delete reinterpret_cast<sbx::Turns*>(turns); }
