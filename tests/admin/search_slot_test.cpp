#include "admin/search_slot.h"

#include <gmock/gmock.h>

#include <future>
#include <thread>

namespace ftnat::admin {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(SearchSlot, AnAbandonedSearchStopsAndFreesTheSlot) {
  static SearchSlot slot(120 * kSecondNs);
  const auto has_started = std::make_shared<std::atomic<bool>>();
  const auto search_until_stop = [has_started](const std::stop_token& stop_token) {
    for (*has_started = true; !stop_token.stop_requested();) std::this_thread::yield();
  };
  const auto check_request = [&] {
    if (*has_started) throw std::runtime_error("the client is gone");
  };
  EXPECT_THAT([&] { slot.run_search(search_until_stop, check_request); },
              ThrowsMessage<std::runtime_error>("the client is gone"));
  EXPECT_THAT(
      [&] { slot.run_search([](const std::stop_token&) { throw std::runtime_error("it ran"); }, [] {}); },
      ThrowsMessage<std::runtime_error>("it ran"));
}

TEST(SearchSlot, NoCallerWaitsForAReadThatHangs) {
  static SearchSlot slot(100 * kMillisecondNs);
  std::promise<void> disk_return;
  const auto read_hanging_disk = [read = disk_return.get_future().share()](const std::stop_token&) {
    read.wait();
  };
  // The first caller has the slot, and the second waits for it.
  for (int caller = 0; caller < 2; ++caller) {
    EXPECT_THAT([&] { slot.run_search(read_hanging_disk, [] {}); },
                ThrowsMessage<std::runtime_error>(HasSubstr("no progress for 100 ms")));
  }
  disk_return.set_value();
}

}  // namespace
}  // namespace ftnat::admin
