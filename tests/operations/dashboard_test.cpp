// The queries of packaging/dashboard.json, against a Prometheus that scrapes a running group.
#include <fmt/format.h>

#include <regex>

#include "base/files.h"
#include "tests/base/free_port.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

// With Grafana's variables replaced.
std::vector<std::string> read_dashboard_queries() {
  const nlohmann::json dashboard = nlohmann::json::parse(read_input_file(FTNAT_DASHBOARD_FILE, 1 << 20));
  std::vector<std::string> queries;
  for (const nlohmann::json& panel : dashboard.at("panels")) {
    for (const nlohmann::json& target : panel.at("targets")) {
      std::string query =
          std::regex_replace(target.at("expr").get<std::string>(), std::regex(R"(\$job)"), "ftnat");
      query = std::regex_replace(query, std::regex(R"(\$shard)"), "");  // A group has no such label.
      queries.push_back(std::regex_replace(query, std::regex(R"(\$__rate_interval)"), "1m"));
    }
  }
  return queries;
}

bool has_query_result(const std::string& prometheus_address, const std::string& query) {
  const CommandResult result =
      run_program({"curl", "--silent", "--fail", "--noproxy", "*", "--data-urlencode", "query=" + query,
                   prometheus_address + "/api/v1/query"});
  return result.exit_code == 0 && !nlohmann::json::parse(result.output).at("data").at("result").empty();
}

using OperationsDashboard = RunningGroup;

TEST_F(OperationsDashboard, EveryQueryReturnsASeriesFromPrometheus) {
  config_.nat.firewall_rules = {{.destinations = {{kServer.address, 32}}}};
  config_.telemetry.ipfix_collectors = config_.telemetry.syslog_collectors = {to_string(find_free_address())};
  const std::filesystem::path& directory = directory_.get_path();
  replace_file(directory / "prometheus.yml",
               fmt::format(R"(
scrape_configs:
  - job_name: ftnat
    scrape_interval: 1s
    static_configs:
      - targets: ["{}", "{}", "{}"]
)",
                           config_.nodes[0].metrics_address, config_.nodes[1].metrics_address,
                           config_.nodes[2].metrics_address));
  const std::string address = to_string(find_free_address());
  const ChildProcess prometheus({"prometheus", "--config.file", directory / "prometheus.yml",
                                 "--storage.tsdb.path", directory / "tsdb", "--web.listen-address", address},
                                directory / "nodes.log");
  start_group();
  std::vector<std::string> unanswered_queries = read_dashboard_queries();
  ASSERT_FALSE(unanswered_queries.empty());
  const auto run_queries = [&] {
    send_datagrams(make_requests(0, 1), Side::kInside, 200);  // Creates the series of a drop and of a rule.
    while (!unanswered_queries.empty() && has_query_result(address, unanswered_queries.back()))
      unanswered_queries.pop_back();
    return unanswered_queries.empty();
  };
  EXPECT_TRUE(wait_until(run_queries)) << "no result for " << unanswered_queries.back();
}

}  // namespace
}  // namespace ftnat
