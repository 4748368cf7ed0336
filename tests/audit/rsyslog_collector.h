// An rsyslogd on a loopback address, for TCP and UDP, that has only its RFC 5424 parser.
#pragma once

#include <fmt/format.h>

#include <fstream>
#include <set>

#include "base/child_process.h"
#include "base/files.h"
#include "tests/base/free_port.h"
#include "tests/base/test_support.h"

namespace ftnat {

class RsyslogCollector {
 public:
  explicit RsyslogCollector(HostPort address = find_free_address()) : address_(std::move(address)) {
    const std::filesystem::path& directory = directory_.get_path();
    replace_file(directory / "rsyslog.conf", fmt::format(R"(
global(net.enableDNS="off" localHostname="collector")
module(load="imtcp")
module(load="imudp")
template(name="fields" type="string" string="%pri-text% %timereported:::date-rfc3339% %app-name% %msgid% %msg%\n")
ruleset(name="nat" parser="rsyslog.rfc5424") {{ action(type="omfile" file="{2}/records" template="fields") }}
input(type="imtcp" address="{0}" port="{1}" ruleset="nat")
input(type="imudp" address="{0}" port="{1}" ruleset="nat")
)",
                                                         address_.host, address_.port, directory.string()));
    process_.emplace(std::vector<std::string>{"/usr/sbin/rsyslogd", "-n", "-f", directory / "rsyslog.conf",
                                              "-i", directory / "pid"},
                     directory / "log");
    // rsyslogd writes this file after it has bound its sockets.
    if (!wait_until([&] { return std::filesystem::exists(directory / "pid"); }))
      throw std::runtime_error("rsyslogd did not start: " + read_input_file(directory / "log", 1 << 20));
  }

  [[nodiscard]] std::string get_address() const { return to_string(address_); }

  // Each is "FACILITY.SEVERITY TIMESTAMP APP-NAME MSGID MSG".
  [[nodiscard]] std::set<std::string> read_records() const {
    std::set<std::string> records;
    std::ifstream file(directory_.get_path() / "records");
    for (std::string line; std::getline(file, line) && !file.eof();) records.insert(line);
    return records;
  }

 private:
  TemporaryDirectory directory_;
  HostPort address_;
  std::optional<ChildProcess> process_;
};

}  // namespace ftnat
