// A DNS server that never answers delays the destruction of none of a node's servers and senders.
#include <dlfcn.h>
#include <netdb.h>

#include <future>

#include "api/https_server.h"
#include "audit/event_exporter.h"
#include "metrics/http_server.h"
#include "tests/operations/running_group.h"

namespace {

constexpr std::string_view kBlockedHostName = "blocked.invalid";
std::atomic<bool> is_dns_blocked = true;
std::atomic<int> blocked_query_count = 0;

}  // namespace

// Replaces the C library's function in this program. kBlockedHostName never reaches a server.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** results) {
  static const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name == nullptr || name != kBlockedHostName) return resolve(name, service, hints, results);
  ++blocked_query_count;
  is_dns_blocked.wait(true);
  --blocked_query_count;
  return EAI_AGAIN;
}

namespace ftnat {
namespace {

void expect_prompt_destruction(
    const std::function<std::shared_ptr<void>(const std::string&)>& create_object) {
  is_dns_blocked = true;
  std::shared_ptr<void> object = create_object(std::string(kBlockedHostName) + ":1");
  EXPECT_TRUE(wait_until([] { return blocked_query_count != 0; }));
  const auto destruction = std::async(std::launch::async, [&] { object.reset(); });
  EXPECT_EQ(destruction.wait_for(std::chrono::seconds(kHangTimeoutS)), std::future_status::ready);
  is_dns_blocked = false;
  is_dns_blocked.notify_all();
  EXPECT_TRUE(wait_until([] { return blocked_query_count == 0; }));
}

TEST(BlockedDns, DoesNotDelayTheExportersStop) {
  expect_prompt_destruction([](const std::string& address) {
    auto exporter =
        std::make_shared<audit::EventExporter>(config::TelemetryConfig{.syslog_collectors = {address}});
    exporter->set_primary(true);
    exporter->append({1, 1}, std::array{nat::NatEvent{.kind = nat::NatEventKind::kPortsAllocated}});
    return exporter;
  });
}

TEST(BlockedDns, DoesNotDelayTheApisStop) {
  expect_prompt_destruction([](const std::string& address) {
    return std::make_shared<api::HttpsServer>(
        address, api::TlsFiles(), [](api::HttpsExchange& /*exchange*/) {}, api::HttpsLimits());
  });
}

TEST(BlockedDns, DoesNotDelayTheMetricsServersStop) {
  expect_prompt_destruction([](const std::string& address) {
    return std::make_shared<metrics::HttpServer>(address, metrics::HttpServer::Handler(),
                                                 metrics::HttpResponse());
  });
}

}  // namespace
}  // namespace ftnat
