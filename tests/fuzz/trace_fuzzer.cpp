// A trace is either rejected with an InputError, or survives being written and read again.
#include <sstream>

#include "base/errors.h"
#include "bench/trace/trace_file.h"

namespace {

// The first byte selects a prefix, so that most inputs reach the rows.
constexpr std::array<std::string_view, 4> kPrefixes = {
    "",
    "start_s,duration_s,protocol,subscriber,server,server_port,outbound_packets,inbound_packets,"
    "outbound_bytes,inbound_bytes\n0,1,tcp,10.0.0.1,192.0.2.1,443,9,9,900,9",
    "ts,td,sa,da,sp,dp,pr,ipkt,ibyt,opkt,obyt\n2024-06-28 "
    "23:59:59,3,10.0.0.5,192.0.2.1,5000,443,TCP,6,500,0,0",
    "td;sa;da;sp;dp;pr;ipkt;ibyt;opkt;obyt;ts\n3;10.0.0.5;192.0.2.1;0;8.0;ICMP;6;500;0;0;"};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ftnat::bench;
  if (size == 0) return 0;
  try {
    const std::string text = std::string(kPrefixes[data[0] % kPrefixes.size()]).append(data + 1, data + size);
    const Trace trace = parse_trace(text, "fuzz.csv");
    for (const TraceFlow& flow : trace.flows) {
      FTNAT_ASSERT(flow.subscriber_index < trace.subscriber_count && flow.server_index < trace.server_count);
      FTNAT_ASSERT(flow.duration_s >= 0 && flow.outbound_packets > 0);
    }
    std::ostringstream output;
    write_trace(output, trace.flows, {});
    FTNAT_ASSERT(parse_trace(output.str(), "written.csv").flows.size() == trace.flows.size());
  } catch (const ftnat::InputError&) {
    return 0;
  }
  return 0;
}
