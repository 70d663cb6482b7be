#pragma once

namespace sbx::spectral::fft {

/// Lowers one of many values `by` an amount that may be far under its last digit. What rounding
/// loses is `owed` by the next, so that their sum falls as it should.
template <class R>
void lower(R& value, R by, R& owed) {
  const R due = by + owed;
  const R lowered = value - due;
  owed = due - (value - lowered);
  value = lowered;
}

}  // namespace sbx::spectral::fft
