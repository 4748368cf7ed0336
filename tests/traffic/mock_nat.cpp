#include "tests/traffic/mock_nat.h"

#include "base/clock.h"
#include "port/ring/ring_port.h"
#include "tests/traffic/port_helpers.h"

namespace ftnat::bench {
namespace {

constexpr std::size_t kIpOffset = 14;
constexpr std::size_t kTransportOffset = 34;
constexpr std::uint8_t kIcmp = 1;
constexpr std::uint8_t kTcp = 6;
constexpr std::uint8_t kUdp = 17;
constexpr AddressPlan kAddresses;

std::uint32_t get_field(const std::uint8_t* data, int size) {
  std::uint32_t value = 0;
  for (int index = 0; index < size; ++index) value = value << 8 | data[index];
  return value;
}

void set_field(std::uint8_t* data, int size, std::uint32_t value) {
  for (int index = size - 1; index >= 0; --index, value >>= 8) data[index] = value;
}

std::uint16_t compute_checksum(const std::uint8_t* data, std::size_t size, std::uint32_t sum = 0) {
  for (std::size_t index = 0; index < size; ++index) sum += index % 2 == 0 ? data[index] << 8 : data[index];
  while (sum > 0xFFFF) sum = (sum & 0xFFFF) + (sum >> 16);
  return ~sum;
}

void set_ip_checksum(std::uint8_t* ip) {
  set_field(ip + 10, 2, 0);
  set_field(ip + 10, 2, compute_checksum(ip, 20));
}

// Recomputes every checksum of the IP packet `ip`. Returns whether they were all right.
bool refresh_checksums(std::uint8_t* ip) {
  const std::size_t total_bytes = get_field(ip + 2, 2);
  const std::vector<std::uint8_t> before(ip, ip + total_bytes);
  const std::uint8_t protocol = ip[9];
  set_ip_checksum(ip);
  if (protocol == kIcmp && ip[20] == 3) set_ip_checksum(ip + 28);
  std::uint8_t* field = ip + 20 + (protocol == kTcp ? 16 : protocol == kUdp ? 6 : 2);
  set_field(field, 2, 0);
  const std::uint32_t pseudo_header = (compute_checksum(ip + 12, 8) ^ 0xFFFF) + protocol + total_bytes - 20;
  const std::uint16_t checksum =
      compute_checksum(ip + 20, total_bytes - 20, protocol == kIcmp ? 0 : pseudo_header);
  set_field(field, 2, protocol == kUdp && checksum == 0 ? 0xFFFF : checksum);
  return std::equal(before.begin(), before.end(), ip);
}

bool is_well_formed(const Frame& frame) {
  const std::uint8_t* ip = frame.data + kIpOffset;
  return ip[0] == 0x45 && kIpOffset + get_field(ip + 2, 2) <= frame.length &&
         (ip[9] != kTcp || ip[32] >= 0x50) && (ip[9] != kUdp || get_field(ip + 24, 2) >= 8);
}

}  // namespace

// The flow fields of a packet. For an ICMP error they are those of the quote, reversed.
struct MockNat::Packet {
  static constexpr int kSource = 0;
  static constexpr int kDestination = 1;

  explicit Packet(std::uint8_t* ip_header)
      : ip(ip_header), is_error(ip[9] == kIcmp && ip[20] == 3), protocol(ip[is_error ? 37 : 9]) {
    if (is_error) {
      ports = {ip + 50, ip + 48};
    } else if (protocol == kIcmp) {
      ports[ip[20] == 8 ? kSource : kDestination] = ip + 24;
    } else {
      ports = {ip + 20, ip + 22};
    }
  }

  [[nodiscard]] Endpoint get_endpoint(int end) const {
    return {{get_field(ip + 12 + 4 * end, 4)},
            static_cast<std::uint16_t>(ports[end] ? get_field(ports[end], 2) : 0)};
  }

  void set_endpoint(int end, const Endpoint& endpoint) {
    set_field(ip + 12 + 4 * end, 4, endpoint.address.value);
    if (is_error) set_field(ip + 44 - 4 * end, 4, endpoint.address.value);
    set_field(ports[end], 2, endpoint.port);
  }

  std::uint8_t* ip;
  bool is_error;
  std::uint8_t protocol;
  std::array<std::uint8_t*, 2> ports{};
};

MockNat::MockNat(const Workload& workload, const std::filesystem::path& ring_file)
    : workload_(workload), port_(port::create_ring_port(ring_file, workload.nat.worker_count, 0)) {
  attract_traffic(port_);
  thread_ = std::jthread([this](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      for (std::size_t index = 0; index < workload_.nat.worker_count; ++index) poll_queue(index);
      remove_expired_mappings();
      std::this_thread::sleep_for(std::chrono::microseconds(50));
    }
  });
}

void MockNat::poll_queue(std::size_t queue_index) {
  if (defect_ == Defect::kStalls || (defect_ == Defect::kStallsOneQueue && queue_index == 0)) return;
  port::PortQueue& queue = port_.queues->get_queue(queue_index);
  std::array<Frame, 128> frames;
  if (defect_ == Defect::kReorders) std::this_thread::sleep_for(std::chrono::milliseconds(5));
  const std::span burst = std::span(frames).first(queue.receive(frames));
  if (defect_ == Defect::kReorders) std::ranges::reverse(burst);
  for (const Frame& frame : burst) process(queue, frame);
}

void MockNat::send_reset(port::PortQueue& queue, const Frame& segment) {
  std::optional<Frame> reset = queue.allocate();
  if (!reset) return;
  reset->length = kTransportOffset + 20;
  reset->side = Side::kInside;
  std::copy_n(segment.data, reset->length, reset->data);
  std::uint8_t* ip = reset->data + kIpOffset;
  std::swap_ranges(reset->data, reset->data + 6, reset->data + 6);
  std::swap_ranges(ip + 12, ip + 16, ip + 16);
  std::swap_ranges(ip + 20, ip + 22, ip + 22);
  std::copy_n(ip + 28, 4, ip + 24);
  set_field(ip + 2, 2, 40);
  ip[33] = 0x04;
  refresh_checksums(ip);
  transmit_frames(queue, {&*reset, 1});
}

void MockNat::process(port::PortQueue& queue, Frame frame) {
  const std::uint8_t* ip = frame.data + kIpOffset;
  const bool is_reset = frame.side == Side::kInside && ip[9] == kTcp && is_well_formed(frame) &&
                        ip[33] == 0x10 && should_inject_defect(Defect::kResetsSome);
  if (is_reset) send_reset(queue, frame);
  const bool is_dropped =
      is_reset || defect_ == Defect::kDropsAll || should_inject_defect(Defect::kDropsSome);
  if (!is_dropped && (get_field(frame.data + kIpOffset + 6, 2) & 0x3FFF) != 0)
    return process_fragment(queue, frame);
  const bool passes =
      !is_dropped && (is_well_formed(frame) ? translate(frame) : defect_ == Defect::kPassesMalformed);
  passes ? emit(queue, frame) : queue.release({&frame, 1});
}

// Reassembles, translates and fragments again, into buffers of its own.
void MockNat::process_fragment(port::PortQueue& queue, const Frame& frame) {
  const auto [other, is_new] = fragments_.try_emplace(
      {load_unaligned<std::uint64_t>(frame.data + kIpOffset + 12), get_field(frame.data + kIpOffset + 4, 2)},
      frame);
  if (is_new) return;
  std::array parts = {other->second, frame};
  fragments_.erase(other);
  if ((parts[0].data[kIpOffset + 6] & 0x20) == 0) std::swap(parts[0], parts[1]);
  std::vector<std::uint8_t> bytes(parts[0].data, parts[0].data + parts[0].length);
  bytes.insert(bytes.end(), parts[1].data + kTransportOffset, parts[1].data + parts[1].length);
  set_field(&bytes[kIpOffset + 2], 2, bytes.size() - kIpOffset);
  set_ip_checksum(&bytes[kIpOffset]);
  Frame datagram{bytes.data(), 0, static_cast<std::uint16_t>(bytes.size()), frame.side};
  const bool passes = translate(datagram);
  std::uint16_t identification = random_();
  std::copy_n(&bytes[kTransportOffset], 8, parts[0].data + kTransportOffset);
  for (const Frame& part : parts) {
    const std::optional<Frame> copy = passes ? queue.allocate() : std::nullopt;
    if (!copy) break;
    std::copy_n(part.data, part.length, copy->data);
    std::uint8_t* ip = copy->data + kIpOffset;
    std::copy_n(&bytes[kIpOffset + 8], 12, ip + 8);
    set_field(ip + 4, 2, defect_ == Defect::kSplitsFragmentIds ? ++identification : identification);
    set_ip_checksum(ip);
    emit(queue, {copy->data, copy->handle, part.length, datagram.side});
  }
  queue.release(parts);
}

void MockNat::emit(port::PortQueue& queue, Frame frame) {
  if (should_inject_defect(Defect::kChangesPayload)) frame.data[frame.length - 1] ^= 1;
  if (should_inject_defect(Defect::kChangesChecksum)) frame.data[kIpOffset + 10] ^= 1;
  if (should_inject_defect(Defect::kChangesLength)) --frame.length;
  if (const std::optional<Frame> copy =
          should_inject_defect(Defect::kDuplicates) ? queue.allocate() : std::nullopt) {
    std::copy_n(frame.data, frame.length, copy->data);
    Frame duplicate{copy->data, copy->handle, frame.length, frame.side};
    queue.inherit_path(duplicate, frame.handle);  // On another link it could overtake an earlier packet.
    transmit_frames(queue, {&duplicate, 1});
  }
  transmit_frames(queue, {&frame, 1});
}

bool MockNat::translate(Frame& frame) {
  Packet packet(frame.data + kIpOffset);
  if (!refresh_checksums(packet.ip)) ++bad_input_count_;
  const bool is_to_pool =
      packet.get_endpoint(Packet::kDestination).address.value - kAddresses.first_external.value <
      workload_.nat.external_address_count;
  if (frame.side == Side::kInside && !translate_outbound(packet)) return false;
  if (is_to_pool && !translate_inbound(packet)) return false;
  frame.side = is_to_pool ? Side::kInside : Side::kOutside;
  --packet.ip[8];
  refresh_checksums(packet.ip);
  return true;
}

bool MockNat::translate_outbound(Packet& packet) {
  const Key key{packet.protocol, packet.get_endpoint(Packet::kSource)};
  const Endpoint remote = packet.get_endpoint(Packet::kDestination);
  const bool is_tcp = packet.protocol == kTcp;
  if (is_tcp && remote.port == kDeniedTcpPort && defect_ != Defect::kPassesDenied) return false;
  const auto found = by_inside_.find(key);
  Mapping* mapping = found == by_inside_.end() ? nullptr : &found->second;
  const std::uint8_t tcp_flags = is_tcp && !packet.is_error ? packet.ip[33] : 0;
  if (mapping == nullptr && !packet.is_error && (!is_tcp || tcp_flags == 0x02)) mapping = create_mapping(key);
  if (mapping == nullptr) return false;

  const WorkloadTimeouts& timeouts = workload_.nat.timeouts;
  const double udp_timeout_s = remote.port == 53 ? timeouts.dns : timeouts.udp;
  const double tcp_timeout_s = (tcp_flags & 0x05) != 0 ? timeouts.tcp_closed : timeouts.tcp_established;
  const double timeout_s = is_tcp ? tcp_timeout_s : packet.protocol == kUdp ? udp_timeout_s : timeouts.icmp;
  if (!packet.is_error) mapping->expiries[remote] = get_monotonic_ns() + convert_s_to_ns(timeout_s);
  Endpoint source = should_inject_defect(Defect::kLeaksInsideAddress) ? mapping->inside : mapping->external;
  // Data packets only: a change during a handshake also breaks the connection.
  const bool is_tcp_data = tcp_flags == 0x10 && get_field(packet.ip + 2, 2) > 40;
  if (is_tcp_data && defect_ == Defect::kChangesPort && random_() % 10 == 0) source.port ^= 1;
  packet.set_endpoint(Packet::kSource, source);
  return true;
}

bool MockNat::translate_inbound(Packet& packet) {
  const Endpoint remote = packet.get_endpoint(Packet::kSource);
  const auto found = by_external_.find({packet.protocol, packet.get_endpoint(Packet::kDestination)});
  if (found == by_external_.end()) return false;
  const Mapping& mapping = *found->second;
  const FilteringMode filtering = workload_.nat.filtering;
  const bool is_admitted = std::ranges::any_of(mapping.expiries, [&](const auto& entry) {
    return entry.first == remote || filtering == FilteringMode::kEndpointIndependent ||
           (filtering == FilteringMode::kAddressDependent && entry.first.address == remote.address);
  });
  if (!is_admitted && defect_ != Defect::kPassesUnsolicited) return false;
  if (defect_ == Defect::kBlocksSomeInbound && mapping.external.port % 100 == 0) return false;
  Endpoint destination = mapping.inside;
  if (should_inject_defect(Defect::kMisdelivers)) ++destination.address.value;
  packet.set_endpoint(Packet::kDestination, destination);
  return true;
}

// Takes the lowest free port after a random one of a small range, so that ports are reused soon.
MockNat::Mapping* MockNat::create_mapping(const Key& inside) {
  std::uint32_t& count = mapping_counts_[inside.second.address];
  const bool is_at_quota =
      count >= workload_.nat.max_ports_per_subscriber && defect_ != Defect::kIgnoresQuota;
  refusal_count_ += is_at_quota;
  if (is_at_quota || defect_ == Defect::kRefusesNew) return nullptr;
  ++count;
  ++created_mapping_count_;
  const std::uint32_t address_index = inside.second.address.value % workload_.nat.external_address_count;
  Key external{inside.first, {{kAddresses.first_external.value + address_index}, 1024}};
  external.second.port += random_() % 256;
  const auto is_taken = [&] {
    const auto found = by_external_.find(external);
    if (found == by_external_.end() || should_inject_defect(Defect::kSharesPorts)) return false;
    return !(defect_ == Defect::kReusesPortsEarly && found->second->expiries.begin()->first.port == 53 &&
             found->second->expiries.begin()->second <
                 get_monotonic_ns() + convert_s_to_ns(workload_.nat.timeouts.dns - 0.1));
  };
  while (is_taken()) ++external.second.port;
  return by_external_[external] = &(by_inside_[inside] = {inside.second, external.second});
}

void MockNat::remove_expired_mappings() {
  const MonotonicNs now_ns = get_monotonic_ns();
  Defect expected = Defect::kForgetsEntries;
  const bool forgets = defect_.compare_exchange_strong(expected, Defect::kNone);
  if (!forgets && now_ns - last_sweep_ns_ < convert_s_to_ns(0.02)) return;
  last_sweep_ns_ = now_ns;
  for (auto iterator = by_inside_.begin(); iterator != by_inside_.end();) {
    auto& [key, mapping] = *iterator;
    std::erase_if(mapping.expiries, [&](const auto& entry) { return forgets || entry.second < now_ns; });
    if (!mapping.expiries.empty()) {
      ++iterator;
      continue;
    }
    const auto external = by_external_.find({key.first, mapping.external});
    if (external != by_external_.end() && external->second == &mapping) by_external_.erase(external);
    --mapping_counts_[mapping.inside.address];
    iterator = by_inside_.erase(iterator);
  }
}

}  // namespace ftnat::bench
