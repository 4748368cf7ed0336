#include "tests/simulation/simulated_port.h"

#include "tests/simulation/process.h"

namespace ftnat::simulation {
namespace {

constexpr std::size_t kBufferBytes = 256;
constexpr std::size_t kTtlOffset = 22;
constexpr std::size_t kProtocolOffset = 23;
constexpr MonotonicNs kMaxControlCallNs = 50 * kMicrosecondNs;

}  // namespace

void SimulatedQueue::add_frame(test::ByteVector frame) {
  if (waiting_frames_.size() < kCapacity) waiting_frames_.push_back(std::move(frame));
}

Frame SimulatedQueue::lend_buffer(test::ByteVector bytes, Side side) {
  const std::uint32_t handle = next_handle_++;
  const GroupTimeMs time_ms =
      process_.get_components().group_clock.get_time(process_.get_runner().get_last_reading_ns());
  Buffer& buffer =
      buffers_[handle] = {.bytes = std::move(bytes), .time = {time_ms}, .loss_count = count_losses()};
  untranslated_handles_.push_back(handle);
  return {buffer.bytes.data(), handle, static_cast<std::uint16_t>(buffer.bytes.size()), side};
}

void SimulatedQueue::free_buffer(std::uint32_t handle) {
  const auto entry = buffers_.extract(handle);
  if (entry.empty()) throw Violation("P4: a worker returns a frame that it does not own");
  if (entry.mapped().is_translated) {
    --held_count_;
  } else {
    std::erase(untranslated_handles_, handle);
  }
}

std::size_t SimulatedQueue::receive(std::span<Frame> frames) {
  process_.reach_fault_point();
  if (process_.has_exited()) return 0;
  const node::NodeComponents& components = process_.get_components();
  const datapath::EmitPermission& permission = components.emit_controller.get_permission();
  if (permission.may_emit(process_.get_runner().get_last_reading_ns()) &&
      components.log.get_position().epoch != permission.get_epoch())
    throw Violation("P5: a worker runs before its epoch's replay has ended");
  const std::size_t count = std::min(frames.size(), waiting_frames_.size());
  for (Frame& frame : frames.first(count)) {
    const PacketId id = PacketChecker::read_packet_id(waiting_frames_.front());
    const Packet& packet = world_.packet_checker.get_packet(id);
    world_.packet_checker.record_receipt(id);
    frame = lend_buffer(std::move(waiting_frames_.front()), packet.side);
    waiting_frames_.pop_front();
    const auto found = components.state.find_connection(packet.get_key());
    if (found.slot != nat::kNoSlot) buffers_[frame.handle].required_batch = found.version.batch;
  }
  return count;
}

std::optional<Frame> SimulatedQueue::allocate() {
  return lend_buffer(test::ByteVector(kBufferBytes), Side::kInside);
}

const Packet* SimulatedQueue::find_packet(const Buffer& buffer) const {
  const auto protocol = static_cast<packet::Protocol>(buffer.bytes[kProtocolOffset]);
  if (protocol != packet::Protocol::kTcp && protocol != packet::Protocol::kUdp) return nullptr;
  return &world_.packet_checker.get_packet(PacketChecker::read_packet_id(buffer.bytes));
}

void SimulatedQueue::observe_verdicts() {
  if (untranslated_handles_.empty() || process_.has_exited()) return;
  const auto find_slot = [&](const Packet& packet) {
    return process_.get_components().state.find_connection(packet.get_key()).slot;
  };
  std::map<std::uint32_t, std::size_t> frame_counts;  // By slot.
  for (const std::uint32_t handle : untranslated_handles_) {
    if (const Packet* packet = find_packet(buffers_[handle])) ++frame_counts[find_slot(*packet)];
  }
  std::erase_if(untranslated_handles_, [&](std::uint32_t handle) {
    Buffer& buffer = buffers_[handle];
    if (const Packet* packet = find_packet(buffer))
      observe_verdict(buffer, *packet, frame_counts[find_slot(*packet)] == 1);
    return buffer.is_translated;
  });
}

void SimulatedQueue::observe_verdict(Buffer& buffer, const Packet& packet, bool is_alone) {
  const node::NodeComponents& components = process_.get_components();
  const auto [slot, version] = components.state.find_connection(packet.get_key());
  if (buffer.bytes[kTtlOffset] == packet.spec.ttl) {
    buffer.waits_for_disk |= slot != nat::kNoSlot && version.row.has_flag(nat::Connection::kWaitsForDisk);
    return;
  }
  buffer.is_translated = true;
  ++held_count_;
  buffer.time.latest_ms = components.group_clock.get_time(process_.get_clock().peek_ns());
  if (slot != nat::kNoSlot && is_alone) buffer.required_batch = version.batch;
  buffer.required_batch = std::max(buffer.required_batch, components.state.get_policy().get_batch());
  if (world_.settings.holds_all_packets) buffer.required_batch = components.log.get_last_batch() + 1;
}

std::size_t SimulatedQueue::transmit(std::span<const Frame> frames, Epoch epoch) {
  observe_verdicts();
  process_.reach_fault_point();  // Between the lease check and the transmit.
  const bool is_accepted = !process_.has_exited() && epoch >= world_.fence_epoch;
  if (is_accepted) {
    const MonotonicNs checked_ns = process_.get_runner().get_last_reading_ns();
    world_.log_checker.check_permission(epoch, process_.get_clock().convert_to_world_time(checked_ns),
                                        world_.fence_epoch);
  }
  for (const Frame frame : frames) {
    if (is_accepted) emit_frame(frame, epoch);
    free_buffer(frame.handle);
  }
  return is_accepted ? frames.size() : 0;
}

void SimulatedQueue::emit_frame(Frame frame, Epoch epoch) {
  const Buffer& buffer = buffers_.at(frame.handle);
  const Packet* packet = find_packet(buffer);
  if (packet == nullptr) return;
  if (world_.settings.is_replicated) {
    world_.log_checker.record_emission(process_.get_node(), process_.get_components().log.get_position(),
                                       buffer.required_batch);
  }
  const Endpoint external = world_.packet_checker.record_emission(
      {frame.data, frame.length}, frame.side, buffer.time, !world_.log_checker.is_abandoned(epoch));
  world_.traffic.deliver_packet(*packet, external);
}

void SimulatedQueue::release(std::span<const Frame> frames) {
  observe_verdicts();
  for (const Frame frame : frames) {
    if (!process_.has_exited()) report_drop(buffers_.at(frame.handle));
    free_buffer(frame.handle);
  }
}

void SimulatedQueue::report_drop(const Buffer& buffer) {
  if (buffer.is_translated || find_packet(buffer) == nullptr || buffer.loss_count != count_losses()) return;
  const PacketId id = PacketChecker::read_packet_id(buffer.bytes);
  const bool is_in_order = !process_.get_port().has_held_frames();
  if (buffer.waits_for_disk) return world_.packet_checker.record_disk_wait(id, is_in_order);
  const node::NodeComponents& components = process_.get_components();
  const TimeRange time{buffer.time.earliest_ms,
                       components.group_clock.get_time(process_.get_clock().peek_ns())};
  const bool is_current =
      components.log.get_position().epoch >= world_.log_checker.get_committed_position().epoch;
  world_.packet_checker.record_refusal(id, time, is_current, is_in_order);
}

std::uint64_t SimulatedQueue::count_losses() const {
  const auto& drops = process_.get_components().workers.get_worker(worker_index_).get_counters().drops;
  std::uint64_t count = 0;
  for (const auto reason :
       {packet::DropReason::kOverload, packet::DropReason::kLogFull, packet::DropReason::kNotPrimary})
    count += drops[static_cast<std::size_t>(reason)].get();
  return count;
}

void SimulatedPort::observe_verdicts() {
  for (SimulatedQueue& queue : queues_) queue.observe_verdicts();
}

bool SimulatedPort::advertise_next_hop(Epoch epoch) {
  process_.get_runner().sleep_for(world_.scheduler.draw_between(0, kMaxControlCallNs));
  process_.reach_fault_point();
  if (epoch < world_.fence_epoch || process_.has_exited()) return false;
  world_.steered_process = process_.weak_from_this();
  return true;
}

bool SimulatedPort::raise_fence(Epoch epoch) {
  const bool is_accepted = advertise_next_hop(epoch);
  if (is_accepted) world_.fence_epoch = epoch;
  if (std::exchange(raised_epoch_, epoch) != epoch) known_fence_epoch_ = world_.fence_epoch;
  return is_accepted;
}

}  // namespace ftnat::simulation
