#pragma once

#include "exchange/coding/frame.hpp"

namespace sbx::exchange::test {

/// Of the frames in golden/.
constexpr Identity kGoldenIdentity{.incarnation = 0x10007,
                                   .plan = 2,
                                   .sequence = 70'000,
                                   .sender = 5,
                                   .receiver = 4095,
                                   .chunk = 3,
                                   .use = 1,
                                   .run = 0x1234'5678'9abc'def0};

}  // namespace sbx::exchange::test
