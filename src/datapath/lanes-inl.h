// Vectors of 32-bit lanes with the operations of a rule (base/rule_words.h), on Highway. It is compiled once
// for each instruction set, in a namespace of its own.
//
// A *quad* is 16 bytes of one packet or row. Transposed, the quads of all lanes are four vectors.

// Highway's guard, which lets each target include the file once.
#if defined(FTNAT_DATAPATH_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef FTNAT_DATAPATH_LANES_INL_H
#undef FTNAT_DATAPATH_LANES_INL_H
#else
#define FTNAT_DATAPATH_LANES_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <type_traits>

#include "base/types.h"

#if HWY_TARGET != HWY_SCALAR
HWY_BEFORE_NAMESPACE();
namespace ftnat::datapath::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using LaneTag = hn::ScalableTag<std::uint32_t>;
constexpr LaneTag kLaneTag;
constexpr hn::RebindToSigned<LaneTag> kSignedLaneTag;
constexpr std::size_t kLaneCount = hn::MaxLanes(kLaneTag);
constexpr std::size_t kQuadBytes = 16;

// These functions are not always-inline, since a rule is compiled for no instruction set until it is inlined.
struct LaneMask {
  // Bit i is lane i.
  [[nodiscard]] std::uint64_t get_bits() const {
    std::conditional_t<(kLaneCount > 8), std::uint16_t, std::uint8_t> bits = 0;
    hn::StoreMaskBits(kLaneTag, mask, reinterpret_cast<std::uint8_t*>(&bits));
    return bits;
  }

  hn::Mask<LaneTag> mask;
};

struct Lanes {
  Lanes() = default;
  explicit Lanes(hn::Vec<LaneTag> lanes) : vector(lanes) {}
  // A rule's constants convert to vectors.
  template <class Value>
  requires std::is_integral_v<Value> || std::is_enum_v<Value> Lanes(Value value)
      : vector(hn::Set(kLaneTag, static_cast<std::uint32_t>(value))) {}  // NOLINT(*-explicit-*)

  hn::Vec<LaneTag> vector;
};
using QuadLanes = std::array<Lanes, 4>;

inline LaneMask operator&(const LaneMask& left, const LaneMask& right) {
  return {hn::And(left.mask, right.mask)};
}
inline LaneMask operator|(const LaneMask& left, const LaneMask& right) {
  return {hn::Or(left.mask, right.mask)};
}
inline LaneMask operator!(const LaneMask& operand) { return {hn::Not(operand.mask)}; }

inline Lanes operator+(const Lanes& left, const Lanes& right) {
  return Lanes(hn::Add(left.vector, right.vector));
}
inline Lanes operator-(const Lanes& left, const Lanes& right) {
  return Lanes(hn::Sub(left.vector, right.vector));
}
inline Lanes operator*(const Lanes& left, const Lanes& right) {
  return Lanes(hn::Mul(left.vector, right.vector));
}
inline Lanes operator&(const Lanes& left, const Lanes& right) {
  return Lanes(hn::And(left.vector, right.vector));
}
inline Lanes operator|(const Lanes& left, const Lanes& right) {
  return Lanes(hn::Or(left.vector, right.vector));
}
inline Lanes operator^(const Lanes& left, const Lanes& right) {
  return Lanes(hn::Xor(left.vector, right.vector));
}
inline Lanes operator<<(const Lanes& value, int bit_count) {
  return Lanes(hn::ShiftLeftSame(value.vector, bit_count));
}
inline Lanes operator>>(const Lanes& value, int bit_count) {
  return Lanes(hn::ShiftRightSame(value.vector, bit_count));
}
inline LaneMask operator==(const Lanes& left, const Lanes& right) {
  return {hn::Eq(left.vector, right.vector)};
}
inline LaneMask operator!=(const Lanes& left, const Lanes& right) { return !(left == right); }
inline LaneMask operator<(const Lanes& left, const Lanes& right) {
  return {hn::Lt(left.vector, right.vector)};
}
inline LaneMask operator<=(const Lanes& left, const Lanes& right) {
  return {hn::Eq(hn::Min(left.vector, right.vector), left.vector)};
}

inline Lanes keep_if(const LaneMask& condition, const Lanes& value) {
  return Lanes(hn::IfThenElseZero(condition.mask, value.vector));
}
inline Lanes select_word(const LaneMask& condition, const Lanes& if_true, const Lanes& if_false) {
  return Lanes(hn::IfThenElse(condition.mask, if_true.vector, if_false.vector));
}
inline Lanes shift_signed_right(const Lanes& value, const Lanes& bit_counts) {
  return Lanes(hn::BitCast(kLaneTag, hn::Shr(hn::BitCast(kSignedLaneTag, value.vector),
                                             hn::BitCast(kSignedLaneTag, bit_counts.vector))));
}

// A Side in each lane.
struct SideLanes {
  LaneMask is_outside;
};
inline SideLanes get_opposite(const SideLanes& side) { return {!side.is_outside}; }
inline LaneMask operator==(const SideLanes& side, Side value) {
  return value == Side::kOutside ? side.is_outside : !side.is_outside;
}
inline Lanes select_by_side(const std::array<Lanes, 2>& values, const SideLanes& side) {
  return select_word(side.is_outside, values[1], values[0]);
}

// `words` is aligned to a vector.
inline Lanes load_lanes(const std::uint32_t* words) { return Lanes(hn::Load(kLaneTag, words)); }
inline void store_lanes(const Lanes& value, std::uint32_t* words) {
  hn::Store(value.vector, kLaneTag, words);
}
inline Lanes gather_lanes(const std::uint32_t* words, const Lanes& indexes) {
  return Lanes(hn::GatherIndex(kLaneTag, words, hn::BitCast(kSignedLaneTag, indexes.vector)));
}

inline Lanes swap_bytes(const Lanes& value) {
  alignas(kQuadBytes) static constexpr std::array<std::uint32_t, 4> kOrder = {0x00010203, 0x04050607,
                                                                              0x08090A0B, 0x0C0D0E0F};
  return Lanes(hn::TableLookupBytes(value.vector, hn::LoadDup128(kLaneTag, kOrder.data())));
}
inline Lanes swap_halves(const Lanes& value) { return Lanes(hn::RotateRight<16>(value.vector)); }

// Within each 128 bits.
inline QuadLanes transpose_quads(const QuadLanes& rows) {
  const hn::Repartition<std::uint64_t, LaneTag> wide_tag;
  const auto low_first = hn::BitCast(wide_tag, hn::InterleaveLower(kLaneTag, rows[0].vector, rows[1].vector));
  const auto high_first =
      hn::BitCast(wide_tag, hn::InterleaveUpper(kLaneTag, rows[0].vector, rows[1].vector));
  const auto low_second =
      hn::BitCast(wide_tag, hn::InterleaveLower(kLaneTag, rows[2].vector, rows[3].vector));
  const auto high_second =
      hn::BitCast(wide_tag, hn::InterleaveUpper(kLaneTag, rows[2].vector, rows[3].vector));
  return {Lanes(hn::BitCast(kLaneTag, hn::InterleaveLower(wide_tag, low_first, low_second))),
          Lanes(hn::BitCast(kLaneTag, hn::InterleaveUpper(wide_tag, low_first, low_second))),
          Lanes(hn::BitCast(kLaneTag, hn::InterleaveLower(wide_tag, high_first, high_second))),
          Lanes(hn::BitCast(kLaneTag, hn::InterleaveUpper(wide_tag, high_first, high_second)))};
}

// The quads at `offset` from every fourth of `sources`. A row's quad may race with a writer by design.
template <class Tag>
[[gnu::no_sanitize_thread]] inline hn::Vec<Tag> load_spaced_quads(Tag tag, const std::uint8_t* const* sources,
                                                                  std::ptrdiff_t offset) {
  if constexpr (hn::MaxLanes(Tag()) == 4) {
    return hn::BitCast(tag, hn::LoadU(hn::Repartition<std::uint8_t, Tag>(), *sources + offset));
  } else {
    const hn::Half<Tag> half_tag;
    return hn::Combine(tag, load_spaced_quads(half_tag, sources + hn::MaxLanes(half_tag), offset),
                       load_spaced_quads(half_tag, sources, offset));
  }
}

// Lane i has the quad at `offset` from sources[i].
inline QuadLanes load_quads(const std::uint8_t* const* sources, std::ptrdiff_t offset) {
  return transpose_quads({Lanes(load_spaced_quads(kLaneTag, sources, offset)),
                          Lanes(load_spaced_quads(kLaneTag, sources + 1, offset)),
                          Lanes(load_spaced_quads(kLaneTag, sources + 2, offset)),
                          Lanes(load_spaced_quads(kLaneTag, sources + 3, offset))});
}

template <class Tag>
inline void store_spaced_quads(Tag /*tag*/, hn::Vec<Tag> quads, std::uint8_t* destination,
                               std::size_t stride_bytes) {
  if constexpr (hn::MaxLanes(Tag()) == 4) {
    const hn::Repartition<std::uint8_t, Tag> byte_tag;
    hn::StoreU(hn::BitCast(byte_tag, quads), byte_tag, destination);
  } else {
    const hn::Half<Tag> half_tag;
    store_spaced_quads(half_tag, hn::LowerHalf(half_tag, quads), destination, stride_bytes);
    store_spaced_quads(half_tag, hn::UpperHalf(half_tag, quads),
                       destination + hn::MaxLanes(half_tag) * stride_bytes, stride_bytes);
  }
}

// Writes lane i's quad to i * stride_bytes after `destination`.
inline void store_quads(const QuadLanes& words, void* destination, std::size_t stride_bytes) {
  const QuadLanes rows = transpose_quads(words);
#pragma GCC unroll 4
  for (std::size_t index = 0; index < rows.size(); ++index)
    store_spaced_quads(kLaneTag, rows[index].vector,
                       static_cast<std::uint8_t*>(destination) + index * stride_bytes, stride_bytes);
}

}  // namespace ftnat::datapath::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif

#endif
