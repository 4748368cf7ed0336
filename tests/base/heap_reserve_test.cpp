#include "base/heap_reserve.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <thread>

namespace ftnat {
namespace {

long count_page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

TEST(HeapReserve, AGrowingVectorFaultsNoNewPages) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizer replaces malloc";
#elif defined(__has_feature)
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  GTEST_SKIP() << "the sanitizer replaces malloc";
#endif
#endif
  const std::jthread thread([] {
    const HeapReserve reserve(std::size_t{2} << 20);
    const long start_count = count_page_faults();
    std::vector<std::uint64_t> values;
    for (std::uint64_t value = 0; value < 65'536; ++value) values.push_back(value);
    EXPECT_LT(count_page_faults() - start_count, 32);  // The vector alone has 128 pages.
    EXPECT_EQ(values.back(), 65'535);
  });
}

}  // namespace
}  // namespace ftnat
