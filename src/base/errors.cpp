#include "base/errors.h"

#include <fmt/format.h>

#include <cstdlib>

namespace ftnat {

void report_failed_assertion(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: assertion failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace ftnat
