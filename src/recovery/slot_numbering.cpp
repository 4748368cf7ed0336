#include "recovery/slot_numbering.h"

#include <xxhash.h>

#include "nat/state/row_links.h"

namespace ftnat::recovery {
namespace {

void assign_numbering_id(nat::NatState& state, LogPosition position) {
  const auto previous = state.share_policy();
  const auto policy = previous->copy_with(state.layout, [&](nat::PolicyData& data) {
    const auto hash = XXH3_64bits_withSeed(&position, sizeof position, data.slot_numbering_id);
    data.slot_numbering_id = std::max<std::uint32_t>(hash, 1);
  });
  policy->set_batch(previous->get_batch());
  state.install_policy(policy);
}

}  // namespace

// A counting sort by subscriber, and then a sort of each subscriber's rows by their inside key.
void renumber_slots(nat::NatState& state, LogPosition position, const ReplayOptions& options) {
  const auto run_in_parallel = [&](std::size_t count, auto process) {
    nat::process_in_parallel(
        0, count, options.thread_count, options.cpus, [](std::size_t, PrefetchList&) {},
        [&](std::size_t index, std::size_t) { return process(index), true; });
  };
  // Each starts at its subscriber's first element of `rows`, and ends after the last. Relaxed: the threads
  // are joined between the passes.
  std::vector<std::atomic<std::uint32_t>> offsets(state.subscribers.get_slot_count());
  std::uint32_t row_count = 0;
  for (std::uint32_t index = 0; index < offsets.size(); ++index) {
    offsets[index].store(row_count, std::memory_order_relaxed);
    row_count += state.subscribers.get_derived(index).connection_count.get();
  }
  const LargeArray<nat::Connection> rows(row_count + 1);
  rows.prefault();
  const auto move_row = [&](std::uint32_t slot, std::size_t /*thread_index*/) {
    nat::Connection row = state.connections.load(slot).row;
    if (row.protocol == packet::Protocol::kNone) return true;
    row.sequence = 0;
    rows[offsets[row.subscriber].fetch_add(1, std::memory_order_relaxed)] = row;
    return true;
  };
  const auto add_prefetch = [&](std::uint32_t slot, PrefetchList& list) {
    const std::uint32_t subscriber = state.connections.load(slot).row.subscriber;
    if (subscriber >= offsets.size()) return;
    // Every second row spans two cache lines, and the next fetch_add() waits for the store to both.
    const Bytes destination = get_object_bytes(rows[offsets[subscriber].load(std::memory_order_relaxed)]);
    list.add_write(&destination.front());
    list.add_write(&destination.back());
    list.add_write(&offsets[subscriber]);
  };
  nat::process_in_parallel(0, state.get_connection_end_slot(), options.thread_count, options.cpus,
                           add_prefetch, move_row);
  state.connections.clear(state.get_connection_end_slot());
  run_in_parallel(offsets.size(), [&](std::uint32_t index) {
    const std::uint32_t begin = index == 0 ? 0 : offsets[index - 1].load(std::memory_order_relaxed);
    const std::uint32_t end = offsets[index].load(std::memory_order_relaxed);
    std::ranges::sort(&rows[begin], &rows[end], {}, [](const nat::Connection& row) {
      return std::tuple(row.local_ports[0], row.remote_address.value, row.remote_port, row.protocol,
                        row.local_addresses[0].value);
    });
    for (std::uint32_t offset = begin; offset < end; ++offset)
      state.connections.restore(offset + 1, rows[offset], position.batch);
  });
  state.slots.reset(row_count + 1, row_count);
  assign_numbering_id(state, position);
}

}  // namespace ftnat::recovery
