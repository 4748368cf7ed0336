// Divides 32-bit numbers by a fixed one with a multiplication, which takes a quarter of a division's time.
#pragma once

#include "base/hash.h"

namespace ftnat {

class Divisor {
 public:
  // `divisor` is not 0.
  explicit Divisor(std::uint32_t divisor) : reciprocal_(UINT64_MAX / divisor) {}

  // The product is less than (dividend + 1) / divisor, by at most 2^-32, so its whole part is the quotient.
  [[nodiscard]] std::uint32_t divide(std::uint32_t dividend) const {
    return reduce_hash(reciprocal_, std::uint64_t{dividend} + 1);
  }

 private:
  std::uint64_t reciprocal_;
};

}  // namespace ftnat
