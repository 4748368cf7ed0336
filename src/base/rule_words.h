// The operations of a *rule*: an always-inline function template that is written once, and runs on one
// packet's fields or on vectors with a packet in each lane (datapath/lanes-inl.h).
//
// A rule has no branch on its arguments. It combines conditions with &, | and !, and uses +, -, *, &, |, ^,
// shifts by constants, ==, !=, < and <=, and the functions below. A lane has 32 bits, and compares as
// unsigned.
//
//   template <class Word> [[gnu::always_inline]] inline auto is_dns(const Word& protocol, const Word& port) {
//     return (protocol == Protocol::kUdp) & (port == 53);
//   }
#pragma once

#include <array>

#include "base/types.h"

namespace ftnat {

// These multiply, since a compiler may turn a conditional expression into a branch.
constexpr std::uint32_t keep_if(bool condition, std::uint32_t value) {
  return value * static_cast<std::uint32_t>(condition);
}
constexpr int select_word(bool condition, int if_true, int if_false) {
  return if_false ^ ((if_true ^ if_false) & -static_cast<int>(condition));
}

template <class Value>
constexpr Value select_by_side(const std::array<Value, 2>& values, Side side) {
  return values[to_index(side)];
}

// bit_count is below 32.
constexpr std::uint32_t shift_signed_right(std::uint32_t value, std::uint32_t bit_count) {
  return static_cast<std::int32_t>(value) >> bit_count;
}

}  // namespace ftnat
