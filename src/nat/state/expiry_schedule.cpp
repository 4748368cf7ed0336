#include "nat/state/expiry_schedule.h"

#include <xmmintrin.h>

#include <array>
#include <bit>

namespace ftnat::nat {

namespace {

using TickVector [[gnu::vector_size(16)]] = Tick;
using SignedVector [[gnu::vector_size(16)]] = std::int32_t;
constexpr std::uint32_t kVectorSlots = sizeof(TickVector) / sizeof(Tick);
constexpr std::uint32_t kMaskSlots = 64;
// SSE2 compares only signed numbers. With this added, kNoTick is the greatest, and the others keep their
// order.
constexpr Tick kSignedOffset = INT32_MAX;

// It races with stores to single ticks by design: each is old or new, as with an atomic load of its own.
[[gnu::no_sanitize_thread]] SignedVector load_signed_ticks(const std::atomic<Tick>* ticks) {
  return std::bit_cast<SignedVector>(*reinterpret_cast<const volatile TickVector*>(ticks) + kSignedOffset);
}

}  // namespace

// No branch depends on a single tick, since the due ones are scattered.
void ExpirySchedule::collect_page(std::size_t page, Tick now, std::vector<DueSlot>& due_slots) {
  if (!is_due(page_ticks_[page], now)) return;
  page_ticks_[page] = kNoTick;
  std::atomic_signal_fence(std::memory_order_seq_cst);  // The vector loads follow that store. See schedule().
  const auto signed_now = static_cast<std::int32_t>(now + kSignedOffset);
  SignedVector earliest = SignedVector{} + INT32_MAX;
  for (std::uint32_t first = page * kPageSlots; first < (page + 1) * kPageSlots; first += kMaskSlots) {
    std::uint64_t later_bits = 0;
    std::array<SignedVector, kMaskSlots / kVectorSlots> vectors;
    for (std::uint32_t index = 0; index < vectors.size(); ++index) {
      const SignedVector ticks = vectors[index] = load_signed_ticks(&ticks_[first + index * kVectorSlots]);
      const SignedVector is_later = ticks > signed_now;
      const SignedVector is_earliest = is_later & (ticks < earliest);
      earliest ^= (earliest ^ ticks) & is_earliest;
      later_bits |= static_cast<std::uint64_t>(_mm_movemask_ps(std::bit_cast<__m128>(is_later)))
                    << index * kVectorSlots;
    }
    for (std::uint64_t due_bits = ~later_bits; due_bits != 0; due_bits &= due_bits - 1) {
      const std::uint32_t offset = std::countr_zero(due_bits);
      due_slots.push_back(
          {first + offset, vectors[offset / kVectorSlots][offset % kVectorSlots] - kSignedOffset});
    }
  }
  lower_page_tick(page, std::min({earliest[0], earliest[1], earliest[2], earliest[3]}) - kSignedOffset);
}

void ExpirySchedule::prefetch_page(std::size_t page, Tick now) const {
  if (!is_due(page_ticks_[page], now)) return;
  for (std::uint32_t slot = 0; slot < kPageSlots; slot += kCacheLineBytes / sizeof(Tick)) {
    prefetch_for_read(&ticks_[page * kPageSlots + slot]);
  }
}

}  // namespace ftnat::nat
