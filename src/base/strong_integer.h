// StrongInteger: an integer type that mixes with no other instance of the template.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <concepts>
#include <iosfwd>
#include <limits>
#include <type_traits>

namespace ftnat {

template <class Type>
concept PlainInteger = std::integral<Type> && !std::same_as<Type, bool>;

template <class Type>
concept PlainNumber = std::is_arithmetic_v<Type>;

// Has the layout of `Value`; each `Tag` gives a distinct type. Arithmetic and comparison work within one type
// and with plain integers. Only a constant `int` converts implicitly, and nothing converts back but
// get_value(). As with `Value`, default initialization leaves the value indeterminate.
template <class Tag, PlainInteger Value>
class StrongInteger {
  using Self = StrongInteger;

 public:
  StrongInteger() = default;
  constexpr explicit StrongInteger(PlainNumber auto value) : value_(static_cast<Value>(value)) {}
  // Takes precedence over the implicit constructor in an explicit conversion.
  constexpr explicit StrongInteger(int value) : value_(static_cast<Value>(value)) {}
#ifdef __clang__
  // The attribute replaces consteval, which clang 14 implements only in part.
  template <class Int, std::enable_if_t<std::is_same_v<Int, int>, bool> = true>
  constexpr StrongInteger(Int value)  // NOLINT(google-explicit-constructor)
      __attribute__((enable_if(value != 0 || true, "value must be a constant")))
      : value_(static_cast<Value>(value)) {}
#else
  consteval StrongInteger(std::same_as<int> auto value) : value_(static_cast<Value>(value)) {}
#endif

  [[nodiscard]] constexpr Value get_value() const { return value_; }

  friend constexpr Self operator+(Self left, Self right) { return Self(left.value_ + right.value_); }
  friend constexpr Self operator+(Self left, PlainInteger auto right) { return left + Self(right); }
  friend constexpr Self operator+(PlainInteger auto left, Self right) { return Self(left) + right; }
  friend constexpr Self operator-(Self left, Self right) { return Self(left.value_ - right.value_); }
  friend constexpr Self operator-(Self left, PlainInteger auto right) { return left - Self(right); }
  friend constexpr Self operator-(PlainInteger auto left, Self right) { return Self(left) - right; }
  friend constexpr Self operator-(Self operand) { return Self(-operand.value_); }
  friend constexpr Self operator*(Self left, PlainInteger auto right) { return Self(left.value_ * right); }
  friend constexpr Self operator*(PlainInteger auto left, Self right) { return right * left; }
  friend constexpr Self operator/(Self left, PlainInteger auto right) { return Self(left.value_ / right); }
  friend constexpr Value operator/(Self left, Self right) { return left.value_ / right.value_; }
  friend constexpr Self operator%(Self left, std::same_as<Self> auto right) {
    return Self(left.value_ % right.value_);
  }

  constexpr Self& operator+=(Self right) { return *this = *this + right; }
  constexpr Self& operator+=(PlainInteger auto right) { return *this = *this + right; }
  constexpr Self& operator-=(Self right) { return *this = *this - right; }
  constexpr Self& operator-=(PlainInteger auto right) { return *this = *this - right; }
  constexpr Self& operator++() { return *this += 1; }
  constexpr Self& operator--() { return *this -= 1; }
  constexpr Self operator++(int) { return Self(value_++); }

  friend constexpr bool operator==(Self left, Self right) { return left.value_ == right.value_; }
  friend constexpr bool operator==(Self left, PlainInteger auto right) { return left == Self(right); }
  friend constexpr std::strong_ordering operator<=>(Self left, Self right) {
    return left.value_ <=> right.value_;
  }
  friend constexpr std::strong_ordering operator<=>(Self left, PlainInteger auto right) {
    return left <=> Self(right);
  }

  // GoogleTest prints values with this operator.
  template <class Char>
  friend std::basic_ostream<Char>& operator<<(std::basic_ostream<Char>& stream, Self self) {
    return stream << self.value_;
  }

  // For nlohmann::json, as templates so that this header need not include it.
  template <class Json>
  friend void to_json(Json& json, std::same_as<Self> auto self) {
    json = self.value_;
  }
  template <class Json>
  friend void from_json(const Json& json, Self& self) {
    json.get_to(self.value_);
  }

 private:
  Value value_;
};

}  // namespace ftnat

template <class Tag, class Value>
struct fmt::formatter<ftnat::StrongInteger<Tag, Value>> : fmt::formatter<Value> {
  auto format(ftnat::StrongInteger<Tag, Value> value, auto& context) const {
    return fmt::formatter<Value>::format(value.get_value(), context);
  }
};

// The primary template would compile too, and return 0 for each limit.
template <class Tag, class Value>
struct std::numeric_limits<ftnat::StrongInteger<Tag, Value>> {
  static constexpr bool is_integer = false;  // NOLINT(readability-identifier-naming)
  static constexpr auto min() { return ftnat::StrongInteger<Tag, Value>(numeric_limits<Value>::min()); }
  static constexpr auto max() { return ftnat::StrongInteger<Tag, Value>(numeric_limits<Value>::max()); }
};
