#include <gtest/gtest.h>

#include <atomic>
#include <nlohmann/json.hpp>

#include "base/types.h"

namespace ftnat {
namespace {

// clang-format off
template <class Left, class Right>
constexpr bool kCanMix =
    std::is_convertible_v<Right, Left> || std::is_constructible_v<Left, Right> ||
    std::is_assignable_v<Left&, Right> ||
    requires(Left left, Right right) { left + right; } || requires(Left left, Right right) { left += right; } ||
    requires(Left left, Right right) { left - right; } || requires(Left left, Right right) { left -= right; } ||
    requires(Left left, Right right) { left * right; } || requires(Left left, Right right) { left / right; } ||
    requires(Left left, Right right) { left % right; } || requires(Left left, Right right) { left == right; } ||
    requires(Left left, Right right) { left < right; };

template <class Type>
constexpr bool kActsAsPlainNumber =
    std::is_constructible_v<std::uint64_t, Type> || std::is_constructible_v<std::int64_t, Type> ||
    std::is_constructible_v<double, Type> || std::is_constructible_v<bool, Type> ||
    std::is_convertible_v<std::uint64_t, Type> || std::is_convertible_v<std::int64_t, Type> ||
    std::is_convertible_v<std::uint32_t, Type> || std::is_convertible_v<double, Type> ||
    requires(Type value) { value * value; } || requires(Type value) { value / 1e9; } ||
    requires(Type value) { value % 3; } || requires(Type value) { value << 1; };
// clang-format on

template <class Type, class... Others>
constexpr bool check_type() {
  static_assert(!(kCanMix<Type, Others> || ...));
  static_assert(!kActsAsPlainNumber<Type>);
  static_assert(std::is_trivial_v<Type> && std::has_unique_object_representations_v<Type>);
  static_assert(sizeof(Type) == sizeof(std::uint64_t));
  static_assert(alignof(Type) == alignof(std::uint64_t));
  static_assert(std::atomic<Type>::is_always_lock_free);
  return kCanMix<Type, Type>;
}

static_assert(check_type<Epoch, BatchIndex, GroupTimeMs, MonotonicNs, WallTimeMs>());
static_assert(check_type<BatchIndex, Epoch, GroupTimeMs, MonotonicNs, WallTimeMs>());
static_assert(check_type<GroupTimeMs, Epoch, BatchIndex, MonotonicNs, WallTimeMs>());
static_assert(check_type<MonotonicNs, Epoch, BatchIndex, GroupTimeMs, WallTimeMs>());
static_assert(check_type<WallTimeMs, Epoch, BatchIndex, GroupTimeMs, MonotonicNs>());

TEST(StrongInteger, ComputesLikeItsValueType) {
  BatchIndex batch = 7;
  EXPECT_EQ(batch++, 7);
  EXPECT_EQ(++batch, 9);
  EXPECT_EQ(--batch + 1, 9);
  EXPECT_EQ(batch - 9, std::numeric_limits<BatchIndex>::max());
  EXPECT_GT(batch - 9, batch);
  EXPECT_LT(1 - kSecondNs, 0);
  EXPECT_EQ(MonotonicNs{-7} / 2, -3);
  EXPECT_EQ(kSecondNs / kMillisecondNs, 1000);
  EXPECT_EQ((kSecondNs + 5) % kMillisecondNs, 5);
}

TEST(StrongInteger, ConvertsTimeUnits) {
  EXPECT_EQ(convert_us_to_ns(3), 3000);
  EXPECT_EQ(convert_ms_to_ns(UINT32_MAX), 4'294'967'295'000'000);
  EXPECT_EQ(convert_s_to_ns(-3), -3'000'000'000);
  EXPECT_EQ(convert_s_to_ns(0.25), 250'000'000);
  EXPECT_EQ(convert_to_whole_us(1999), 1);
  EXPECT_EQ(convert_to_whole_ms(-1'999'999), -1);
  EXPECT_EQ(convert_to_s(1'500'000'000), 1.5);
}

TEST(StrongInteger, PrintsAsItsValue) {
  EXPECT_EQ(fmt::format("{:04x} {}", Epoch{255}, -kMicrosecondNs), "00ff -1000");
  EXPECT_EQ(testing::PrintToString(Epoch{255}), "255");
  const nlohmann::json json = BatchIndex{UINT64_MAX};
  EXPECT_EQ(json.dump(), "18446744073709551615");
  EXPECT_EQ(json.get<BatchIndex>(), UINT64_MAX);
}

}  // namespace
}  // namespace ftnat
