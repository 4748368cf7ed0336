// Usage: bulk_flows WIRE_INPUT_FD WIRE_OUTPUT_FD QUEUE_COUNT
// Sends large sets of UDP flows through promise_wire. Each line on standard input is a command, and gets one
// line of JSON:
//   define SET FIRST_SUBSCRIBER SUBSCRIBER_COUNT FIRST_PORT PORT_COUNT REMOTE_COUNT REMOTE_PORT
//   send SET IS_INBOUND PACKET_RATE ATTEMPT_COUNT   Sends a packet of each flow, and checks its translation.
//   probe RATE     Subscribers 100.64.2.0/24 send RATE steady packets and RATE first packets a second.
//   statistics     Prints and resets the probes' losses and delays.
#include <arpa/inet.h>
#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstring>
#include <string>
#include <unordered_map>
#include <vector>

namespace {
constexpr uint32_t kInsideBase = 0x64400000, kRemoteBase = 0xC6120001, kSteadySet = 14, kFirstSet = 15;

struct EntryHeader {
  uint64_t time_ns, epoch;
  uint16_t length;
  uint8_t flow_hash, is_pinned, queue_index, node, side, kind;
};
struct Flow {
  uint32_t inside_address, remote_address;
  uint16_t inside_port, remote_port, external_port = 0;
  uint32_t external_address = 0;
  double send_time_s = 0, emit_time_s = 0;
};

std::vector<Flow> flow_sets[16];
std::string output, input;
int wire_input, wire_output, queue_count;
uint64_t changed_count, icmp_count, reported_probe_count;
double probe_rate, next_probe_s;

double get_time_s() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}
void store16(uint8_t* bytes, uint16_t value) { value = htons(value), memcpy(bytes, &value, 2); }
void store32(uint8_t* bytes, uint32_t value) { value = htonl(value), memcpy(bytes, &value, 4); }
uint16_t load16(const uint8_t* bytes) { return bytes[0] << 8 | bytes[1]; }
uint32_t load32(const uint8_t* bytes) { return uint32_t{load16(bytes)} << 16 | load16(bytes + 2); }

void send_packet(uint32_t set, uint32_t index, bool is_inbound) {
  Flow& flow = flow_sets[set][index];
  uint8_t frame[50] = {2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2, 8, 0, 0x45, 0, 0, 36, 0, 0, 0x40, 0, 64, 17};
  store32(frame + (is_inbound ? 30 : 26), is_inbound ? flow.external_address : flow.inside_address);
  store32(frame + (is_inbound ? 26 : 30), flow.remote_address);
  uint32_t sum = 0;
  for (int offset = 14; offset < 34; offset += 2) sum += load16(frame + offset);
  while (sum >> 16) sum = (sum & 0xFFFF) + (sum >> 16);
  store16(frame + 24, ~sum);
  store16(frame + (is_inbound ? 36 : 34), is_inbound ? flow.external_port : flow.inside_port);
  store16(frame + (is_inbound ? 34 : 36), flow.remote_port);
  store16(frame + 38, 16), store32(frame + 42, set), store32(frame + 46, index);
  const uint32_t hash = (flow.inside_address * 31 + flow.remote_address * 7 + flow.inside_port) * 2654435761U;
  const EntryHeader header{
      0, 0, sizeof frame, uint8_t(hash >> 24), 0, uint8_t((hash >> 12) % queue_count), 0, is_inbound, 0};
  output.append(reinterpret_cast<const char*>(&header), sizeof header)
      .append(reinterpret_cast<char*>(frame), sizeof frame);
  flow.send_time_s = get_time_s();
}

void check_frame(const EntryHeader& header, const uint8_t* frame) {
  if (frame[23] == 1) return void(++icmp_count);
  Flow& flow = flow_sets[load32(frame + 42)].at(load32(frame + 46));
  if (load32(frame + 26) == flow.remote_address) {
    if (load32(frame + 30) != flow.inside_address || load16(frame + 36) != flow.inside_port)
      return void(++changed_count);
  } else {
    changed_count += flow.external_port != 0 && (flow.external_address != load32(frame + 26) ||
                                                 flow.external_port != load16(frame + 34));
    flow.external_address = load32(frame + 26), flow.external_port = load16(frame + 34);
  }
  flow.emit_time_s = header.time_ns / 1e9;
}

void send_probes() {
  if (probe_rate == 0 || get_time_s() < next_probe_s) return;
  next_probe_s = get_time_s() + 1 / probe_rate;
  const uint32_t index = flow_sets[kFirstSet].size();
  flow_sets[kSteadySet].push_back({kInsideBase + 512 + index % 16, kRemoteBase, 2000, 4000});
  flow_sets[kFirstSet].push_back({kInsideBase + 512 + index % 16, kRemoteBase + 1 + index, 2000, 4000});
  send_packet(kSteadySet, index, false), send_packet(kFirstSet, index, false);
}

void exchange_frames_until(double end_s) {
  do {
    send_probes();
    pollfd descriptors[] = {{wire_output, POLLIN, 0}, {wire_input, short(output.empty() ? 0 : POLLOUT), 0}};
    poll(descriptors, 2, 1);
    if (const ssize_t size = output.empty() ? 0 : write(wire_input, output.data(), output.size()); size > 0)
      output.erase(0, size);
    static char buffer[1 << 18];
    const ssize_t size = read(wire_output, buffer, sizeof buffer);
    if (size == 0) exit(2);
    if (size > 0) input.append(buffer, size);
    size_t offset = 0;
    for (EntryHeader header; input.size() - offset >= sizeof header;
         offset += sizeof header + header.length) {
      memcpy(&header, &input[offset], sizeof header);
      if (input.size() - offset < sizeof header + header.length) break;
      check_frame(header, reinterpret_cast<const uint8_t*>(&input[offset + sizeof header]));
    }
    input.erase(0, offset);
  } while (get_time_s() < end_s || output.size() > 1 << 16);
}

void send_set(uint32_t set, bool is_inbound, double packet_rate, int attempt_count) {
  std::vector<Flow>& flows = flow_sets[set];
  for (Flow& flow : flows) flow.emit_time_s = 0;
  size_t sent_count = 0, passed_count = 0, double_count = 0;
  changed_count = icmp_count = 0;
  for (int attempt = 0; attempt < attempt_count; ++attempt) {
    const size_t previous_count = sent_count;
    double time_s = get_time_s();
    for (uint32_t index = 0; index < flows.size(); ++index) {
      if (flows[index].emit_time_s != 0 || (is_inbound && flows[index].external_port == 0)) continue;
      send_packet(set, index, is_inbound);
      if (++sent_count % 64 == 0)
        exchange_frames_until(time_s = std::max(time_s + 64 / packet_rate, get_time_s() - 0.005));
    }
    if (sent_count != previous_count) exchange_frames_until(get_time_s() + 0.3);
  }
  std::unordered_map<uint64_t, uint64_t> owners;
  for (const Flow& flow : flows) {
    if (flow.emit_time_s == 0) continue;
    const uint64_t owner = uint64_t{flow.inside_address} << 16 | flow.inside_port;
    double_count +=
        owners.emplace(uint64_t{flow.external_address} << 16 | flow.external_port, owner).first->second !=
        owner;
    ++passed_count;
  }
  printf("{\"sent\": %zu, \"passed\": %zu, \"changed\": %lu, \"double\": %zu, \"icmp\": %lu}\n", sent_count,
         passed_count, changed_count, double_count, icmp_count);
}

// A probe's outage lasts from its sending until the emission of that probe or of a later one.
void print_statistics() {
  const size_t end_index = flow_sets[kFirstSet].size();
  exchange_frames_until(get_time_s() + 0.8);
  printf("{\"sent\": %zu", end_index - reported_probe_count);
  for (const auto& [set, name] : {std::pair(kSteadySet, "steady"), {kFirstSet, "first"}}) {
    size_t lost_count = 0;
    double next_emit_s = get_time_s(), outage_s = 0;
    for (size_t index = flow_sets[set].size(); index-- > reported_probe_count;) {
      const Flow& flow = flow_sets[set][index];
      if (flow.emit_time_s != 0) next_emit_s = std::min(next_emit_s, flow.emit_time_s);
      if (index < end_index)
        lost_count += flow.emit_time_s == 0, outage_s = std::max(outage_s, next_emit_s - flow.send_time_s);
    }
    printf(", \"%s_lost\": %zu, \"%s_outage_ms\": %.0f", name, lost_count, name, outage_s * 1e3);
  }
  puts("}");
  reported_probe_count = end_index;
}
}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  wire_input = atoi(argv[1]), wire_output = atoi(argv[2]), queue_count = atoi(argv[3]);
  for (const int descriptor : {wire_input, wire_output, 0}) fcntl(descriptor, F_SETFL, O_NONBLOCK);
  fcntl(wire_output, F_SETPIPE_SZ, 1 << 20);
  for (;; exchange_frames_until(0)) {
    char line[256] = {};
    uint32_t set, first_subscriber, subscriber_count, first_port, port_count, remote_count, remote_port,
        is_inbound, rate, attempt_count;
    const ssize_t size = read(0, line, sizeof line - 1);
    if (size == 0) return 0;
    if (sscanf(line, "define %u %u %u %u %u %u %u", &set, &first_subscriber, &subscriber_count, &first_port,
               &port_count, &remote_count, &remote_port) == 7) {
      flow_sets[set].clear();
      for (uint32_t index = 0; index < subscriber_count * port_count * remote_count; ++index)
        flow_sets[set].push_back({kInsideBase + first_subscriber + index % subscriber_count,
                                  kRemoteBase + index / subscriber_count / port_count,
                                  uint16_t(first_port + index / subscriber_count % port_count),
                                  uint16_t(remote_port)});
      puts("{}");
    } else if (sscanf(line, "send %u %u %u %u", &set, &is_inbound, &rate, &attempt_count) == 4) {
      send_set(set, is_inbound, rate, attempt_count);
    } else if (sscanf(line, "probe %lf", &probe_rate) == 1) {
      puts("{}");
    } else if (size > 0) {
      print_statistics();
    }
    fflush(stdout);
  }
}
