// A failed FTNAT_ASSERT ends only the run of its seed. See --wrap in CMakeLists.txt.
#include <fmt/format.h>

#include "tests/simulation/scheduler.h"

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" void __wrap__ZN5ftnat23report_failed_assertionEPKcS1_i(const char* condition, const char* file,
                                                                  int line) {
  throw ftnat::simulation::Violation(fmt::format("assertion failed at {}:{}: {}", file, line, condition));
}
