// The admin commands over HTTPS, with curl as the client.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>
#include <future>
#include <list>

#include "api/https_server.h"
#include "base/files.h"
#include "base/socket.h"
#include "peer/shared_key.h"
#include "tests/base/free_port.h"
#include "tests/operations/stop_deadline.h"

namespace ftnat {
namespace {

using nlohmann::json;
using testing::HasSubstr;

struct ApiReply {
  int status = 0;  // 0: no response.
  json body;
};

class OperationsApi : public RunningGroup {
 protected:
  OperationsApi() {
    issue_certificate("ca");
    issue_certificate("other-ca");
    issue_certificate("server", "ca");
    issue_certificate("client", "ca");
    issue_certificate("stranger", "other-ca");
    std::uint16_t port = 9480;
    for (config::NodeConfig& node : config_.nodes) node.api_address = to_string(HostPort{api_host_, port++});
    config_.api = {config_.nodes[0].api_address, get_path("ca.pem"), get_path("server.pem"),
                   get_path("server.key")};
  }

  [[nodiscard]] std::string get_path(const std::string& name) const { return directory_.get_path() / name; }

  // Self-signed without an issuer.
  void issue_certificate(const std::string& name, const std::string& issuer = "") const {
    std::vector<std::string> arguments = {"openssl", "req",
                                          "-x509",   "-newkey",
                                          "ed25519", "-noenc",
                                          "-subj",   "/CN=" + name,
                                          "-keyout", get_path(name + ".key"),
                                          "-out",    get_path(name + ".pem")};
    if (!issuer.empty()) {
      arguments.insert(arguments.end(),
                       {"-CA", get_path(issuer + ".pem"), "-CAkey", get_path(issuer + ".key"), "-addext",
                        "subjectAltName=IP:" + api_host_});
    }
    const CommandResult result = run_program(arguments);
    ASSERT_EQ(result.exit_code, 0) << result.output;
  }

  [[nodiscard]] ApiReply run_curl(NodeIndex node, const std::string& path, std::vector<std::string> arguments,
                                  const std::string& client = "client") const {
    arguments.insert(arguments.begin(),
                     {"curl", "--silent", "--noproxy", "*", "--write-out", "%{http_code}", "--cacert",
                      get_path("ca.pem"), "https://" + config_.nodes[node].api_address + path});
    if (!client.empty())
      arguments.insert(arguments.end(),
                       {"--cert", get_path(client + ".pem"), "--key", get_path(client + ".key")});
    const std::string output = run_program(arguments).output;
    return {std::stoi(output.substr(output.size() - 3)),
            json::parse(output.substr(0, output.size() - 3), nullptr, false)};
  }
  // The body of a reply that must succeed.
  [[nodiscard]] json post_command(NodeIndex node, const std::string& command,
                                  const json& members = json::object()) const {
    const ApiReply reply = run_curl(node, "/v1/" + command, {"--json", members.dump()});
    EXPECT_EQ(reply.status, 200) << command << ": " << reply.body;
    return reply.body;
  }
  void wait_for_api(NodeIndex node) const {
    ASSERT_TRUE(wait_until([&] { return run_curl(node, "/openapi.json", {}).status == 200; }));
  }

  [[nodiscard]] std::vector<FileDescriptor> open_idle_connections(std::size_t count) const {
    std::vector<FileDescriptor> sockets;
    const sockaddr_in address = to_socket_address(parse_endpoint(config_.nodes[0].api_address).value());
    while (sockets.size() < count) {
      sockets.emplace_back(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
      EXPECT_EQ(connect(sockets.back().get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                0);
    }
    return sockets;
  }
  // Sends all of `request` before it reads, unlike curl. Returns the response.
  // It closes without TLS's close_notify.
  [[nodiscard]] std::string send_raw_request(const std::string& request, int repetition_count = 1) const {
    constexpr const char* kScript = R"(
import socket, ssl, sys
directory, address, count = sys.argv[1:]
context = ssl.create_default_context(cafile=directory + "ca.pem")
context.load_cert_chain(directory + "client.pem", directory + "client.key")
host, port = address.split(":")
for _ in range(int(count)):
    with context.wrap_socket(socket.create_connection((host, port)), server_hostname=host) as connection:
        connection.sendall(open(directory + "request", "rb").read())
        print(connection.makefile().read()))";
    replace_file(get_path("request"), request);
    return run_program({"python3", "-c", kScript, get_path(""), config_.nodes[0].api_address,
                        std::to_string(repetition_count)})
        .output;
  }

  const std::string api_host_ = find_free_address().host;
};

TEST_F(OperationsApi, AnswersOnEveryNodeThroughACrash) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  std::map<std::size_t, Datagram> emitted;
  // The listing exceeds one part of a response.
  for (std::uint32_t first = 800; first > 0;)
    emitted = send_datagrams(make_requests(first -= 200, 200), Side::kInside);
  const auto check_answers = [&](NodeIndex node) {
    wait_for_api(node);
    EXPECT_EQ(post_command(node, "status").at("node"), config_.nodes[node].name);
    EXPECT_EQ(post_command(node, "connections").at("items").size(), 800U);
    EXPECT_EQ(post_command(node, "connections", {{"protocol", "tcp"}}).at("items"), json::array());
    EXPECT_THAT(post_command(node, "subscriber", {{"address", "100.64.0.5"}}).dump(),
                HasSubstr(to_string(emitted.at(5).source.address)));
    EXPECT_EQ(post_command(node, "subscribers").at("items").size(), 20U);
    EXPECT_GT(post_command(node, "pool").at("items").at(0).at("used_ports"), 0);
    const json packet = {{"protocol", "udp"}, {"inside", "100.64.0.5"}, {"remote", "198.19.0.2:53"}};
    EXPECT_EQ(post_command(node, "explain", packet).at("is_allowed"), true);
    json answer;
    EXPECT_TRUE(wait_until([&] {
      answer = post_command(node, "lookup", {{"external", to_string(emitted.at(5).source)}, {"at", "now"}});
      return answer.value("is_certain", true);
    })) << answer;
    EXPECT_EQ(answer.at("holdings").at(0).at("subscriber"), "100.64.0.5");
  };
  for (NodeIndex node = 0; node < kGroupSize; ++node) check_answers(node);
  nodes_[primary].reset();
  const NodeIndex survivor = (primary + 1) % kGroupSize;
  check_answers(survivor);
  EXPECT_EQ(post_command(survivor, "capture", {{"seconds", 1}}).at("nodes").size(), 2U);
  // No class is logged.
  EXPECT_EQ(post_command(survivor, "lookup", {{"remote", "198.19.0.1"}, {"at", "now"}}).at("is_certain"),
            false);
  EXPECT_EQ(post_command(survivor, "connections", {{"inside", "100.64.0.5"}, {"end", true}}).at("count"), 1);
  EXPECT_EQ(post_command(survivor, "connections").at("count"), 799);
}

TEST_F(OperationsApi, AReplicaThatHasNotReplayedTheCountsAnswersWithThoseOfTheGroup) {
  config_.replication.standby = config::Standby::kCold;
  start_group();
  const NodeIndex primary = wait_until_protected();
  for (NodeIndex node = 0; node < kGroupSize; ++node) wait_for_api(node);
  send_datagrams(make_requests(0, 100), Side::kInside);
  const auto count_subscribers = [&](NodeIndex node) {
    return post_command(node, "counters").at("items").size();
  };
  ASSERT_TRUE(wait_until([&] { return count_subscribers(primary) == 100; }));
  for (NodeIndex node = 0; node < kGroupSize; ++node) EXPECT_EQ(count_subscribers(node), 100U);
}

TEST_F(OperationsApi, ReloadsTheTextThatItReturned) {
  config_.nat.max_connections_per_subscriber = 4321;
  start_group();
  const NodeIndex replica = (wait_until_protected() + 1) % kGroupSize;
  wait_for_api(replica);
  const json before = post_command(replica, "config");
  std::string text = before.at("text");
  text.replace(text.find("= 4321"), 6, "= 1234");
  const json request = {{"text", text}, {"expected_settings_digest", before.at("settings_digest")}};
  EXPECT_EQ(post_command(replica, "reload_dry_run", request).at("change_count"), 1);
  EXPECT_EQ(post_command(replica, "reload", request).at("is_applied"), true);
  EXPECT_THAT(post_command(replica, "config").at("text").get<std::string>(), HasSubstr("= 1234"));
}

TEST_F(OperationsApi, Answers503WithoutAPrimary) {
  write_config();
  peer::create_shared_key_file(config_.replication.key_file);
  create_ring();
  start_node(0);
  wait_for_api(0);
  const ApiReply reply = run_curl(0, "/v1/switchover", {"--json", "{}"});
  EXPECT_EQ(reply.status, 503) << reply.body;
  EXPECT_THAT(reply.body.dump(), HasSubstr("no primary is known"));
}

TEST_F(OperationsApi, RefusesInvalidRequestsWithTheirCause) {
  start_group();
  wait_for_api(0);
  ASSERT_EQ(send_datagrams(make_requests(0, 3), Side::kInside).size(), 3U);
  replace_file(get_path("large"), std::string((8U << 20) + 1, ' '));
  const std::vector<std::tuple<std::string, std::vector<std::string>, int, std::string>> cases = {
      {"connections",
       {"--json", R"({"insde": "100.64.0.1", "end": true, "all": true})"},
       400,
       "unknown member"},
      {"connections", {"--json", R"({"end": true, "inside": ""})"}, 400, R"("end" needs)"},
      {"connections", {"--json", R"({"limit": -1})"}, 400, "0 or more"},
      {"connections", {"--json", R"({"protocol": "TCP"})"}, 400, R"(["tcp","udp","icmp","gre","esp"])"},
      {"connections", {"--json", R"({"inside": [[1]]})"}, 400, "without nested values"},
      {"connections", {"--json", "[{},{},"}, 400, "without nested values"},
      {"connections", {"--json", R"({"x": 1, )"}, 400, "unknown member"},
      {"connections", {"--json", "{"}, 400, "not JSON"},
      {"subscriber", {"--json", "{}"}, 400, R"("address" is missing)"},
      {"lookup", {"--json", R"({"external": "203.0.113.0:1", "at": "2027-01-07 09:30"})"}, 400, "zone"},
      {"release_addresses", {"--json", "{}"}, 404, "unknown path"},
      {"status", {}, 405, "POST"},
      {"switchover", {"--data", "{}"}, 415, "application/json"},
      {"reload", {"--json", "@" + get_path("large")}, 413, "8388608 bytes"}};
  for (const auto& [command, arguments, status, message] : cases) {
    const ApiReply reply = run_curl(0, "/v1/" + command, arguments);
    ASSERT_EQ(reply.status, status) << message;
    EXPECT_THAT(reply.body.value("error", ""), HasSubstr(message));
  }
  EXPECT_EQ(post_command(0, "connections").at("count"), 3);
}

TEST_F(OperationsApi, ServesEveryPathThatItLists) {
  start_group();
  wait_for_api(0);
  const json paths = run_curl(0, "/openapi.json", {}).body.at("paths");
  ASSERT_GE(paths.size(), 19U);
  for (const auto& [path, methods] : paths.items()) {
    if (!methods.contains("post")) continue;
    const ApiReply reply = run_curl(0, path, {"--json", R"({"x": 1})"});
    EXPECT_EQ(reply.status, 400) << path;
    EXPECT_EQ(reply.body.value("error", ""), R"(unknown member "x")") << path;
  }
  EXPECT_EQ(post_command(0, "upgrade_status").at("state"), "final");
  EXPECT_EQ(post_command(0, "finalize_upgrade").at("format_level"), nat::get_release_format_level());
}

TEST_F(OperationsApi, AnswersAnOversizedRequestThatIsSentWhole) {
  start_group();
  wait_for_api(0);
  const std::string header = "POST /v1/status HTTP/1.1\r\nContent-Type: application/json\r\n";
  const std::string padding(9 << 20, 'x');
  EXPECT_THAT(
      send_raw_request(fmt::format("{}Content-Length: {}\r\n\r\n{}", header, padding.size(), padding)),
      HasSubstr("HTTP/1.1 413"));
  EXPECT_THAT(
      send_raw_request(header + "Transfer-Encoding: chunked\r\n\r\n2;" + padding + "\r\n{}\r\n0\r\n\r\n"),
      HasSubstr("HTTP/1.1 400"));
}

TEST_F(OperationsApi, AFinishedRequestDoesNotCountTowardTheLimit) {
  start_group();
  wait_for_api(0);
  const std::string responses = send_raw_request("GET /absent HTTP/1.1\r\n\r\n", 100);
  int response_count = 0;
  for (std::size_t offset = 0; (offset = responses.find("HTTP/1.1 404", offset)) != std::string::npos;
       ++offset)
    ++response_count;
  EXPECT_EQ(response_count, 100) << responses;
}

// The response never ends, and the client reads none of it. A stop that waits for the write has no timeout.
TEST_F(OperationsApi, AClientThatDoesNotReadDoesNotDelayTheServersStop) {
  std::atomic<int> part_count = 0;
  const auto write_endless_response = [&](api::HttpsExchange& exchange) {
    try {
      for (;; ++part_count) exchange.write_response(200, std::string(1 << 16, ' '));
    } catch (const std::runtime_error&) {
      exchange.write_response(200, "the error");
    }
  };
  std::optional<api::HttpsServer> server;
  server.emplace(
      config_.api.address,
      api::TlsFiles{config_.api.client_ca_file, config_.api.certificate_file, config_.api.key_file},
      write_endless_response, api::HttpsLimits{.transfer_timeout = std::chrono::hours(1)});
  const ChildProcess client({"curl",
                             "--silent",
                             "--noproxy",
                             "*",
                             "--retry",
                             "100",
                             "--retry-connrefused",
                             "--retry-delay",
                             "1",
                             "--output",
                             "/dev/null",
                             "--limit-rate",
                             "1",
                             "--cacert",
                             get_path("ca.pem"),
                             "--cert",
                             get_path("client.pem"),
                             "--key",
                             get_path("client.key"),
                             "https://" + config_.api.address});
  ASSERT_TRUE(wait_until([&] {
    const int earlier_count = part_count;
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    return earlier_count != 0 && part_count == earlier_count;
  }));
  auto stop = std::async(std::launch::async, [&] { server.reset(); });
  EXPECT_EQ(stop.wait_for(std::chrono::seconds(kHangTimeoutS)), std::future_status::ready);
}

// Every command runs on the nodes a and c, through the API and the admin socket, and no client reads its
// reply. Node c holds back a part of each request that it forwards.
class OperationsApiStop : public OperationsApi {
 protected:
  // `delayed_part` is for the file of delaying_node.
  MonotonicNs measure_stop_beside_commands(NodeIndex stopped, const std::string& delayed_part) {
    const std::string hold_path = config_.path.string() + ".hold";
    std::filesystem::remove(hold_path);
    if (!nodes_[0]->is_running()) start_node(0);
    EXPECT_EQ(nodes_[2]->stop(kHangTimeoutS * 1000), 0);
    std::filesystem::remove(config_.path.string() + ".held");
    nodes_[2] = std::make_unique<ChildProcess>(
        std::vector<std::string>{FTNAT_DELAYING_NODE, config_.path, "c"}, get_path("nodes.log"));
    wait_until_protected();
    EXPECT_TRUE(wait_until([&] { return run_command({"switchover", "--to", "a"}).exit_code == 0; }));
    send_datagrams(make_requests(0, 256), Side::kInside);
    for (const NodeIndex node : {0, 2}) wait_for_api(node);
    const json paths = run_curl(0, "/openapi.json", {}).body.at("paths");
    std::ofstream(hold_path) << "command " << delayed_part;
    std::list<ChildProcess> api_clients;
    std::vector<admin::AdminConnection> admin_clients;
    for (const NodeIndex node : {0, 2}) {
      for (const auto& [path, methods] : paths.items()) {
        if (!methods.contains("post")) continue;
        const std::string command = methods["post"].at("operationId");
        json request = kMembers.at(command);
        api_clients.emplace_back(std::vector<std::string>{
            "curl", "--silent", "--noproxy", "*", "--output", "/dev/null", "--limit-rate", "1", "--cacert",
            get_path("ca.pem"), "--cert", get_path("client.pem"), "--key", get_path("client.key"), "--json",
            request.dump(), "https://" + config_.nodes[node].api_address + path});
        request.update({{"command", command}, {"should_forward", true}});
        admin_clients.push_back(
            admin::AdminConnection::connect(config_.nodes[node].admin_socket, kHangTimeoutS * 1000));
        admin_clients.back().write_line(admin::format_admin_line(request));
        admin_clients.back().flush();
      }
    }
    EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(config_.path.string() + ".held"); }));
    std::this_thread::sleep_for(std::chrono::milliseconds(300));  // For the other requests.
    return measure_stop_ns(config_, nodes_, {stopped});
  }

  inline static const json kMembers = json::parse(R"({
    "status": {"node": "b"}, "connections": {"end": true, "all": true}, "subscriber": {"address": "100.64.0.1"},
    "explain": {"protocol": "udp", "inside": "100.64.0.1:1", "remote": "198.19.0.1:443"},
    "subscribers": {"sort": "bytes_per_s"}, "pool": {}, "capture": {"seconds": 100},
    "add_mapping": {"protocol": "udp", "inside": "100.64.0.1:5000", "end_connections": true},
    "remove_mapping": {"protocol": "udp", "external": "203.0.113.1:500"}, "mappings": {},
    "deterministic": {"address": "100.64.0.1"}, "counters": {}, "lookup": {"remote": "198.19.0.1", "at": "now"},
    "config": {}, "reload": {}, "reload_dry_run": {}, "switchover": {"target": "a"}, "upgrade_status": {},
    "finalize_upgrade": {}, "recover": {}})");
};

TEST_F(OperationsApiStop, NoCommandDelaysThePrimary) {
  start_group();
  expect_prompt_stop([&] { return measure_stop_beside_commands(0, "request"); });
}

TEST_F(OperationsApiStop, NoCommandDelaysTheNodeThatHasForwardedIt) {
  start_group();
  expect_prompt_stop([&] { return measure_stop_beside_commands(2, "reply"); });
}

TEST_F(OperationsApiStop, AReloadWhoseReadHangsDoesNotDelayIt) {
  start_group();
  expect_prompt_stop([&] {
    if (!nodes_[0]->is_running()) start_node(0);
    wait_until_protected();
    EXPECT_EQ(mkfifo(get_path("fifo").c_str(), 0600), 0);
    std::filesystem::rename(get_path("fifo"), config_.path);
    auto client = admin::AdminConnection::connect(config_.nodes[0].admin_socket, kHangTimeoutS * 1000);
    client.write_line(R"({"command": "reload"})");
    client.flush();
    FileDescriptor writer;  // It opens only once the node reads.
    EXPECT_TRUE(wait_until([&] {
      writer = FileDescriptor(open(config_.path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
      return writer.is_open();
    }));
    const MonotonicNs stop_ns = measure_stop_ns(config_, nodes_, {0});
    write_config();
    return stop_ns;
  });
}

TEST_F(OperationsApi, ACaptureReportsThatAStopHasCutItShort) {
  start_group();
  auto capture = std::async(std::launch::async, [&] {
    return run_command({"capture", "--node", "a", "--seconds", "100", "--write", get_path("capture.pcap")});
  });
  ASSERT_TRUE(wait_until([&] {
    return read_input_file(get_path("nodes.log"), 1 << 24).find("[a] [info] a packet capture has started") !=
           std::string::npos;
  }));
  wait_for_api(0);  // Its server then delays the close of the admin socket by most of a poll interval.
  EXPECT_EQ(nodes_[0]->stop(kHangTimeoutS * 1000), 0);
  const CommandResult result = capture.get();
  EXPECT_EQ(result.exit_code, 1) << result.output;
}

TEST_F(OperationsApi, LogsEveryLookupWithItsMembers) {
  start_group();
  wait_for_api(0);
  std::vector<std::string> expected_lines;
  for (int port = 2000; port < 2030; ++port) {
    const json members = {{"at", "2020-01-01T00:00:00Z"}, {"external", fmt::format("203.0.113.1:{}", port)}};
    EXPECT_TRUE(post_command(0, "lookup", members).contains("holdings"));
    expected_lines.push_back("API client /CN=client requests /v1/lookup " + members.dump());
  }
  const auto read_log = [&] { return read_input_file(get_path("nodes.log"), 1 << 24); };
  EXPECT_TRUE(wait_until([&] { return read_log().find(expected_lines.back()) != std::string::npos; }));
  for (const std::string& line : expected_lines) ASSERT_THAT(read_log(), HasSubstr(line));
}

TEST_F(OperationsApi, AClientWithoutACertificateTakesNoThread) {
  start_group();
  wait_for_api(0);
  const auto idle_sockets = open_idle_connections(50);
  wait_for_api(0);  // The node has accepted the earlier connections.
  std::size_t thread_count = 0;
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", nodes_[0]->get_pid()))) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    thread_count += name == "api" ? 1 : 0;
  }
  EXPECT_THAT(thread_count,
              testing::AllOf(testing::Ge(1U), testing::Le(3U)));  // The listener, and two requests.
}

TEST_F(OperationsApi, AdmitsTheClientsOfAnIntermediateAuthorityAndNotThoseOfItsRoot) {
  issue_certificate("intermediate", "ca");
  issue_certificate("operator", "intermediate");
  config_.api.client_ca_file = get_path("intermediate.pem");
  start_group();
  ASSERT_TRUE(wait_until([&] { return run_curl(0, "/openapi.json", {}, "operator").status == 200; }));
  EXPECT_EQ(run_curl(0, "/openapi.json", {}, "client").status, 0);
}

TEST_F(OperationsApi, AdmitsOnlyTheClientsOfTheCurrentAuthority) {
  start_group();
  wait_for_api(0);
  // Connections that never authenticate do not keep a client out.
  const auto idle_sockets = open_idle_connections(2 * api::HttpsLimits().max_handshake_count);
  const auto get_status = [&](const std::string& client) {
    return run_curl(0, "/openapi.json", {}, client).status;
  };
  EXPECT_EQ(get_status("client"), 200);
  EXPECT_EQ(get_status("stranger"), 0);
  EXPECT_EQ(get_status(""), 0);
  config_.api.key_file = get_path("client.key");
  write_config();
  EXPECT_THAT(run_command({"check-config"}).output, HasSubstr("api.key_file: " + get_path("client.key")));
  std::filesystem::copy_file(get_path("ca.pem"), get_path("server-ca.pem"));
  replace_file(get_path("ca.pem"), read_input_file(get_path("other-ca.pem"), 1 << 20));
  const auto get_new_status = [&](const std::string& client) {
    return run_curl(0, "/openapi.json", {"--cacert", get_path("server-ca.pem")}, client).status;
  };
  EXPECT_EQ(get_new_status("client"), 0);
  EXPECT_EQ(get_new_status("stranger"), 200);
}

}  // namespace
}  // namespace ftnat
