// The whole numbers in a chunk of a call that the preload library caught. They may be indices, so
// they follow a lossy payload, and are written over what it decodes to. The rule, and what it
// cannot tell apart, is in journal/bugs/indices-that-follow-the-state.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "sbx/plan.hpp"

namespace sbx::exchange {

/// Noise on a state at rest is what a run's tests measure, so there a long row of zeros must get
/// it.
enum class Padding : std::uint8_t { gets_noise, stays_zero };

/// The list of those in `block` of `array`. It ends with its own length.
std::vector<std::byte> list_whole_numbers(const std::byte* array, const Block& block,
                                          int value_bytes, Padding padding);

/// Takes the list off the end of `payload`, and returns it. Throws `Exit::halted` if there is none.
std::span<const std::byte> take_whole_numbers(std::span<const std::byte>& payload);

/// Throws `Exit::halted` if the list does not fit the block.
void put_whole_numbers(std::span<const std::byte> list, std::byte* array, const Block& block,
                       int value_bytes);

}  // namespace sbx::exchange
