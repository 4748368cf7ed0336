#include "tests/simulation/simulated_port.h"

#include "tests/packet/pcp_builder.h"
#include "tests/simulation/process.h"

namespace ftnat::simulation {
namespace {

constexpr std::size_t kBufferBytes = 256;
constexpr std::size_t kProtocolOffset = 23;
constexpr std::size_t kTcpWindowOffset = 48;

// A request or a response of the PcpClient. The PacketChecker knows neither.
bool is_pcp_frame(Bytes bytes) {
  constexpr std::size_t kSourceOffset = 26;
  const auto is_server = [&](std::size_t offset) {
    return test::read_be(bytes, offset, 4) == test::kPcpServer.address.value;
  };
  return test::read_be(bytes, 12, 2) == 0x0800 && (is_server(kSourceOffset) || is_server(kSourceOffset + 4));
}

}  // namespace

void SimulatedQueue::add_frame(test::ByteVector frame) {
  if (waiting_frames_.size() < kCapacity) waiting_frames_.push_back(std::move(frame));
}

Frame SimulatedQueue::lend_buffer(test::ByteVector bytes, Side side) {
  const std::uint32_t handle = next_handle_++;
  const auto length = static_cast<std::uint16_t>(bytes.size());
  bytes.insert(bytes.begin(), kFrameHeadroomBytes, 0);
  Buffer& buffer = buffers_[handle] = {.bytes = std::move(bytes),
                                       .epoch = process_.get_components().log.get_position().epoch};
  return {&buffer.bytes[kFrameHeadroomBytes], handle, length, side};
}

void SimulatedQueue::free_buffer(std::uint32_t handle) {
  if (buffers_.erase(handle) == 0) throw Violation("P4: a worker returns a frame that it does not own");
}

std::size_t SimulatedQueue::receive(std::span<Frame> frames) {
  // A worker judges each burst before it receives the next.
  for (auto entry = buffers_.lower_bound(std::exchange(first_unjudged_handle_, next_handle_));
       entry != buffers_.end(); ++entry)
    entry->second.judged_ns = std::min(entry->second.judged_ns, world_.scheduler.get_time_ns());
  const bool needs_policy = !waiting_frames_.empty() && process_.get_host().has_lease();
  const auto policy = needs_policy ? process_.get_components().state.share_policy() : nullptr;
  process_.reach_fault_point();
  if (process_.has_exited()) return 0;
  const std::size_t count = std::min(frames.size(), waiting_frames_.size());
  for (Frame& frame : frames.first(count)) {
    test::ByteVector& bytes = waiting_frames_.front();
    const Side side = is_pcp_frame(bytes)
                          ? Side::kInside
                          : world_.packet_checker.get_packet(PacketChecker::read_packet_id(bytes)).side;
    frame = lend_buffer(std::move(bytes), side);
    buffers_.at(frame.handle).policy = policy;
    waiting_frames_.pop_front();
  }
  return count;
}

std::optional<Frame> SimulatedQueue::allocate() {
  return lend_buffer(test::ByteVector(kBufferBytes), Side::kInside);
}

std::optional<PacketId> SimulatedQueue::find_packet_id(Frame frame) {
  const test::ByteVector bytes = convert_to_aliases({frame.data, frame.length});
  const auto protocol = static_cast<packet::Protocol>(bytes[kProtocolOffset]);
  if (protocol == packet::Protocol::kIcmp || is_pcp_frame(bytes)) return std::nullopt;
  // Only a node's own RST has no window. The refusal of the segment that it answers is checked instead.
  if (protocol == packet::Protocol::kTcp && test::read_be(bytes, kTcpWindowOffset, 2) == 0)
    return std::nullopt;
  return PacketChecker::read_packet_id(bytes);
}

bool SimulatedQueue::is_current(const Buffer& buffer, PacketId id) const {
  return world_.packet_checker.follows_recovery(id) && !world_.log_checker.is_abandoned(buffer.epoch);
}

// As on a ring, the token is the time on the far end's clock.
port::FenceToken SimulatedQueue::take_fence_token(MonotonicNs now_ns) {
  if (const MonotonicNs delay_ns = process_.get_port().token_delay_ns; delay_ns > 0)
    process_.get_runner().sleep_for(delay_ns);
  return static_cast<port::FenceToken>(process_.get_clock().convert_to_world_time(now_ns).get_value());
}

std::size_t SimulatedQueue::transmit(std::span<const Frame> frames, port::FenceToken token) {
  const MonotonicNs checked_ns =
      process_.get_clock().convert_to_world_time(process_.get_runner().get_last_reading_ns());
  SimulatedPort& port = process_.get_port();
  if (!process_.has_exited()) {
    process_.get_host().check_lease(checked_ns);
    port.before_transmit();
  }
  process_.reach_fault_point();

  const bool is_sent = !process_.has_exited() && port.has_carrier();
  const MonotonicNs token_age_ns =
      world_.scheduler.get_time_ns() - MonotonicNs{static_cast<std::int64_t>(token)};
  const bool is_fenced = token_age_ns >= world_.settings.limits.read_lease_ns;
  if (is_sent && !is_fenced &&
      world_.scheduler.get_time_ns() - checked_ns >= world_.settings.limits.read_lease_ns)
    throw Violation("P6: a frame leaves a read lease after its worker checked the lease");
  for (const Frame frame : frames) {
    if (const auto id = find_packet_id(frame); id && is_sent) {
      world_.packet_checker.record_egress(*id, frame.side);
      process_.count_transmission(world_.packet_checker.get_packet(*id).count_legs());
      if (!is_fenced) emit_frame(frame, *id, checked_ns);
    } else if (is_sent && !is_fenced && is_pcp_frame({frame.data, frame.length})) {
      world_.handle_pcp_response({frame.data, frame.length});
    }
    free_buffer(frame.handle);
  }
  return is_sent ? frames.size() : 0;
}

void SimulatedQueue::emit_frame(Frame frame, PacketId id, MonotonicNs checked_ns) {
  // A copy is checked as its original would have been.
  const auto original = unjudged_buffers_.extract(id);
  const Buffer& buffer = original ? original.mapped() : buffers_.at(frame.handle);
  if (buffer.judged_ns < checked_ns - world_.settings.limits.hold_limit_ns)
    throw Violation(fmt::format("P4: packet {} leaves after the hold limit", id));
  check_order(id);
  world_.trace_packet(id, "leaves");

  const std::vector<ConnectionUse> uses =
      world_.packet_checker.record_emission(frame, is_current(buffer, id));
  if (world_.settings.is_replicated && is_current(buffer, id)) {
    for (const ConnectionUse& use : uses)
      world_.log_checker.record_emission(world_.connection_checker.find_required_batch(use));
    // Unless it is still the node's policy, it may have been lost.
    if (const auto policy = buffer.policy.lock();
        policy && process_.get_host().has_lease() &&
        policy.get() == &process_.get_components().state.get_policy()) {
      world_.log_checker.check_commit_before_emission(policy->get_batch());
      // A policy decides only the records after it, so a frame that needs it on disk has a later batch above.
      if (!world_.settings.waits_for_disk) world_.log_checker.record_emission(policy->get_batch());
    }
  }
  world_.traffic.deliver_packet(world_.packet_checker.get_packet(id),
                                uses.empty() ? Endpoint() : uses.front().external);
}

void SimulatedQueue::check_order(PacketId id) {
  const Packet& packet = world_.packet_checker.get_packet(id);
  if (packet.part == DatagramPart::kLaterFragment) return;
  const PacketId last_id = std::exchange(
      last_emitted_ids_[{packet.spec.protocol, packet.spec.source, packet.spec.destination}], id);
  if (last_id > id)
    throw Violation(fmt::format("P4: packet {} has overtaken packet {} within a node", last_id, id));
}

// Of the frames that are dropped together with a lost one, none counts as refused.
void SimulatedQueue::release(std::span<const Frame> frames) {
  const bool are_refused =
      !process_.has_exited() && std::exchange(loss_count_, count_losses()) == count_losses();
  for (const Frame frame : frames) {
    const Buffer& buffer = buffers_.at(frame.handle);
    if (const auto id = find_packet_id(frame)) {
      world_.trace_packet(*id, are_refused ? "is refused" : "is lost");
      if (are_refused)
        world_.packet_checker.record_refusal(*id, is_current(buffer, *id),
                                             process_.get_host().get_primary_time_ms());
      // The FragmentCache has a timeout of its own.
      if (!are_refused && world_.packet_checker.get_packet(*id).part != DatagramPart::kLaterFragment) {
        unjudged_buffers_[*id] = {
            {}, std::min(buffer.judged_ns, world_.scheduler.get_time_ns()), buffer.epoch, buffer.policy};
      }
    }
    free_buffer(frame.handle);
  }
}

std::uint64_t SimulatedQueue::count_losses() const {
  using enum packet::DropReason;
  const datapath::Worker& worker = process_.get_components().workers.get_worker(worker_index_);
  const auto& drops = worker.get_counters().drops;
  std::uint64_t count = worker.get_held_frames().get_added_overflow_count();
  for (const auto reason : {kOverload, kLogFull, kNotPrimary, kHoldQueueFull, kHoldTimeout, kDiskWait})
    count += drops[static_cast<std::size_t>(reason)].get();
  return count;
}

// A machine that has been replaced is no longer attached to the router.
void SimulatedPort::send_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) {
  if (judge_paths) quality_ = judge_paths(heartbeat, now_ns);
  if (choose_outranked_node) outranked_node_ = choose_outranked_node(heartbeat, now_ns);
  if (has_carrier() && world_.machines[process_.get_node()].process.get() == &process_ &&
      !process_.has_exited())
    world_.far_end.handle_heartbeat(process_.get_node(), heartbeat,
                                    process_.get_clock().convert_to_world_time(now_ns));
}

}  // namespace ftnat::simulation
