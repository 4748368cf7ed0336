// Reads the counters of a node that has no read lease for a while.
#include "bench/group/counter_reader.h"

#include <gmock/gmock.h>

#include <atomic>

#include "admin/admin_server.h"
#include "tests/base/test_support.h"

namespace ftnat::bench {
namespace {

// Compares the counters of a node without traffic, which refuses its first refusal_count requests.
bool are_counters_equal_after_refusals(int refusal_count) {
  const TemporaryDirectory directory;
  config::NodeConfig node;
  node.admin_socket = directory.get_path() / "admin.sock";
  std::atomic<int> request_count = 0;
  const admin::AdminServer server(node.admin_socket,
                                  [&](const auto& /*request*/, const auto& /*write_line*/) {
                                    if (request_count++ < refusal_count)
                                      throw admin::UnavailableError("no read lease");
                                    return nlohmann::json::object();
                                  });
  return compare_node_counters(node, {}, {}).is_within({});
}

TEST(CounterReader, ARefusedRequestIsRepeated) { EXPECT_TRUE(are_counters_equal_after_refusals(2)); }

TEST(CounterReader, ANodeThatRefusesEveryRequestFailsTheCheck) {
  EXPECT_THAT([] { are_counters_equal_after_refusals(100); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("no read lease")));
}

}  // namespace
}  // namespace ftnat::bench
