#include "bench/trace/trace_file.h"

#include <gmock/gmock.h>

#include <regex>
#include <sstream>

#include "base/errors.h"

namespace ftnat::bench {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const std::string kHeader =
    "start_s,duration_s,protocol,subscriber,server,server_port,outbound_packets,inbound_packets,"
    "outbound_bytes,inbound_bytes\n";
const std::string kRows =
    "-1.000000,9.500000,tcp,100.64.0.0,198.19.0.0,443,10,20,900,25000\n"
    "0.250000,0.020000,udp,100.64.0.1,198.19.0.1,53,1,1,60,120\n"
    "2.000000,1.000000,icmp,100.64.0.0,198.19.0.1,0,2,2,168,168\n";

// The rows that write_trace gives.
std::string format_rows(const Trace& trace) {
  std::ostringstream output;
  write_trace(output, trace.flows, {});
  return output.str().substr(output.str().find(kHeader) + kHeader.size());
}

std::string normalize_trace(const std::string& text) { return format_rows(parse_trace(text, "t.csv")); }

std::string replace_all(const std::string& text, const char* pattern, const char* replacement) {
  return std::regex_replace(text, std::regex(pattern), replacement);
}

TEST(TraceFile, ReadsFilesAsPeopleSaveThem) {
  const std::string text = kHeader + kRows;
  const std::string titled_text = "Flows of Monday\n# ftnat trace version 1\n" + text + kHeader;
  for (const std::string& variant :
       {text, "\xEF\xBB\xBF" + replace_all(text, "\n", "\r\n"), replace_all(text, "\n", "\r"),
        replace_all(text, ",", ";"), replace_all(text, ",", "\t"), replace_all(text, ",", " , "),
        replace_all(text, "[^,\n]+", "\"$&\""), replace_all(text, "\n", ",,\n\n,,,\n"), titled_text,
        text.substr(0, text.size() - 1),
        replace_all(replace_all(text, "server_port", "Server Port"), "tcp", "TCP"),
        replace_all(text, "100\\.64\\.0\\.", "192.168.7.1")}) {
    EXPECT_EQ(normalize_trace(variant), kRows) << variant;
  }
}

TEST(TraceFile, JoinsAndOrientsTheRecordsOfNfdump) {
  const Trace trace = parse_trace(
      "ts,te,td,sa,da,sp,dp,pr,flg,ipkt,ibyt,opkt,obyt\n"
      "2024-06-28 23:59:59,,3.000,203.0.113.9,10.0.0.5,443,50000,TCP,...AP.S.,20,25000,0,0\n"
      "2024-06-28 23:59:59,,3.000,10.0.0.5,203.0.113.9,50000,443,TCP,...AP.S.,6,500,0,0\n"
      "2024-06-29 00:00:04,,1.500,10.0.0.5,203.0.113.9,50000,443,TCP,...A...F,4,400,0,0\n"
      "2024-06-29 00:00:00,,0.000,192.0.2.53,198.51.100.2,53,40000,UDP,........,1,120,1,60\n"
      "2024-06-29 00:00:01,,1.000,10.0.0.5,192.0.2.53,0,2048,ICMP,........,2,168,0,0\n"
      "2024-06-29 00:00:01,,1.000,192.0.2.53,10.0.0.5,0,0.0,ICMP,........,2,168,0,0\n"
      "2024-06-29 00:00:01,,0.000,192.0.2.53,10.0.0.5,0,771,ICMP,........,1,56,0,0\n"
      "2024-06-29 00:00:01,,0.000,192.0.2.66,10.0.0.5,4444,22,TCP,......S.,1,40,0,0\n"
      "2024-06-29 00:00:01,,0.000,2001:db8::1,2001:db8::2,4444,22,TCP,......S.,1,60,0,0\n"
      "2024-06-29 00:00:01,,0.000,10.0.0.5,192.0.2.66,0,0,GRE,........,1,60,0,0\n"
      "Summary\nflows,bytes,packets,avg_bps,avg_pps,avg_bpp\n10,26632,40,0,0,0\n",
      "t.csv");
  EXPECT_EQ(format_rows(trace),
            "0.000000,6.500000,tcp,100.64.0.0,198.19.0.0,443,10,20,900,25000\n"
            "1.000000,0.000000,udp,100.64.0.1,198.19.0.1,53,1,1,60,120\n"
            "2.000000,1.000000,icmp,100.64.0.0,198.19.0.1,0,2,2,168,168\n");
  EXPECT_EQ(trace.skipped_row_count, 4);
  EXPECT_EQ(normalize_trace("firstSeen,duration,proto,srcAddr,srcPort,dstAddr,dstPort,packets,bytes,flows\n"
                            "2024-06-28 23:59:59.500,0.1,17,10.0.0.5,5000,192.0.2.1,123,1,76,1\n"
                            "2024-06-28 23:59:59.750,0.1,17,192.0.2.1,123,10.0.0.5,5000,1,76,1\n"),
            "0.000000,0.350000,udp,100.64.0.0,198.19.0.0,123,1,1,76,76\n");
}

TEST(TraceFile, ErrorsNameTheLineAndTheColumn) {
  const std::string text = kHeader + kRows;
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "t.csv:1: no header row"},
      {"ts,td,sa,da,sp,dp,pr,ipkt,ibyt,opkt,obyt\n2024-06-28 23:59:  "
       "9,3,10.0.0.5,192.0.2.1,5,4,TCP,6,500,0,0",
       "t.csv:2: ts: expected a time"},
      {kHeader, "no IPv4 flow"},
      {std::string("\xFF\xFEs\0t\0", 6), "UTF-16"},
      {"# ftnat trace version 2\n" + text, "t.csv:1: this program reads only trace version 1"},
      {replace_all(text, "server_port", "port"), "t.csv:1: the header lacks server_port"},
      {replace_all(text, ",53,", ",65536,"), "t.csv:3: server_port: expected an integer from 0 to 65535"},
      {replace_all(text, "25000", "25.000"), "t.csv:2: inbound_bytes: expected an integer"},
      {replace_all(text, "25000", "25,000"), "t.csv:2: expected 10 fields"},
      {replace_all(text, "9.500000", "\"9,5\""), "t.csv:2: duration_s: expected a number"},
      {replace_all(text, "0.250000", "#N/A"), "t.csv:3: start_s: expected a number"},
      {replace_all(kHeader, "\n", ",note\n\n") + replace_all(kRows, "25000", "25000,\"open"),
       "t.csv:3: a quoted field has no closing quote"},
      {replace_all(text, "icmp", "gre"), "t.csv:4: protocol: expected tcp, udp or icmp"},
      {replace_all(text, "100.64.0.1", "alice"), "t.csv:3: subscriber: expected an IP address"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { normalize_trace(test_case.first); },
                ThrowsMessage<InputError>(HasSubstr(test_case.second)));
  }
}

TEST(TraceFile, ScalingDropsOrRepeatsSubscribers) {
  const Trace trace = parse_trace(kHeader + kRows, "t.csv");
  EXPECT_EQ(scale_trace(trace, 0.5).flows.size(), 2);
  const Trace doubled = scale_trace(trace, 2);
  EXPECT_EQ(doubled.subscriber_count, 4);
  EXPECT_EQ(doubled.flows.size(), 6);
  EXPECT_THROW(scale_trace(trace, 1e7), InputError);
}

}  // namespace
}  // namespace ftnat::bench
