#include "nat/state/connection_linker.h"

#include <numeric>

#include "nat/state/flow_index_builder.h"
#include "nat/state/row_links.h"

namespace ftnat::nat {
namespace {

constexpr std::uint32_t kSortedSliceSlotCount = 16384;  // A slice is sorted in a second-level cache.
constexpr std::uint32_t kPartitionSlotCount = 32768;    // The lines of a partition fit one too.
constexpr std::uint32_t kMaxAddressPartitionCount = 1024;
constexpr std::uint32_t kMaxLinkTaskRowCount = 65536;
constexpr std::uint32_t kLinkGroupSize = 64;  // Rows whose lines are prefetched together.
constexpr std::uint32_t kYieldSlotCount = 1024;

// What can_link_connection() and NatState::link_connection_without_keys() read of a ConnectionKind::kFlow.
struct StagedRow {
  static StagedRow create(const Connection& row) {
    return {row.local_addresses, row.local_ports, row.remote_address,
            row.protocol,        row.flags,       static_cast<std::uint16_t>(row.filtering)};
  }
  // The other fields of `row` are zero.
  void copy_to(Connection& row) const {
    row.local_addresses = local_addresses;
    row.local_ports = local_ports;
    row.remote_address = remote_address;
    row.protocol = protocol;
    row.flags = flags;
    row.filtering = filtering;
  }

  std::array<Ipv4Address, 2> local_addresses;
  std::array<std::uint16_t, 2> local_ports;
  Ipv4Address remote_address;
  packet::Protocol protocol;
  std::uint8_t flags;
  std::uint16_t filtering;
};
static_assert(sizeof(StagedRow) == 20);  // The flow index has 23 bytes for each row of a full table.

class ConnectionLinker {
 public:
  ConnectionLinker(NatState& state, std::size_t thread_count, std::span<const int> cpus)
      : state_(state), thread_count_(thread_count), cpus_(cpus) {}

  std::optional<std::uint32_t> link_rows() {
    const bool is_valid = stage_rows() && link_staged_rows();
    // Also after a failure, since a look-up would take the staged bytes for slots.
    state_.flow_index.clear(std::min(staged_count_ * sizeof(StagedRow), staging_bytes_.size()));
    if (!is_valid) return std::nullopt;
    build_flow_index();
    return link_other_rows() ? std::optional(row_count_.load()) : std::nullopt;
  }

 private:
  struct Slice {
    bool is_staged = false;     // Its rows of ConnectionKind::kFlow. Those of the largest tables may not fit.
    std::size_t first_row = 0;  // In the staging memory.
    bool has_other_rows = false;  // That are used, and not staged.
  };
  // The staged rows that one partition has in some slices.
  struct Task {
    std::uint32_t partition = 0;
    std::uint32_t first_slice = 0;
    std::uint32_t end_slice = 0;
  };

  static bool is_flow(const Connection& row) {
    return row.protocol != packet::Protocol::kNone && row.kind == ConnectionKind::kFlow;
  }

  // Calls run_thread(take_task) on each thread. take_task() returns the next index below task_count, if any.
  template <class Function>
  bool run_tasks(std::size_t task_count, Function run_thread) const {
    std::atomic<std::size_t> next_index = 0;
    std::atomic<bool> is_valid = true;
    const auto take_task = [&] {
      const std::size_t index = next_index++;
      return is_valid && index < task_count ? std::optional(index) : std::nullopt;
    };
    run_on_threads(std::min(thread_count_, task_count), cpus_, [&](std::size_t /*thread_index*/) {
      if (!run_thread(take_task)) is_valid = false;
    });
    return is_valid;
  }

  // Calls visit(slot, row) for each slot of the slice.
  template <class Visitor>
  [[gnu::always_inline]] void visit_rows(std::size_t slice, Visitor visit) const {
    constexpr std::uint32_t kSlotPrefetchDistance = 48;
    const std::uint32_t first_slot = slice * kSortedSliceSlotCount;
    const std::uint32_t end_slot = first_slot + std::min(kSortedSliceSlotCount, end_slot_ - first_slot);
    for (std::uint32_t slot = first_slot; slot < end_slot; ++slot) {
      if (slot % kYieldSlotCount == 0) yield_to_foreground();
      prefetch_for_read(state_.connections.locate(std::min(slot + kSlotPrefetchDistance, end_slot_ - 1)));
      Connection row;
      state_.connections.load_locked(slot, row);
      visit(slot, row);
    }
  }

  [[nodiscard]] std::uint32_t find_partition(const StagedRow& row) const {
    return reduce_hash(row.local_addresses[to_index(Side::kOutside)].value * 0x9E3779B97F4A7C15ULL,
                       partition_count_);
  }
  // The index among the slice's staged rows at which each partition starts, and then their end.
  [[nodiscard]] std::span<std::uint16_t> get_partition_starts(std::size_t slice) {
    return std::span(partition_starts_).subspan(slice * (partition_count_ + 1), partition_count_ + 1);
  }

  bool stage_rows() {
    return run_tasks(slices_.size(), [this](const auto& take_task) {
      std::vector<StagedRow> rows;
      std::vector<StagedRow> sorted_rows;
      while (const auto slice = take_task()) {
        if (!collect_rows(*slice, rows)) return false;
        stage_slice(*slice, rows, sorted_rows);
      }
      return true;
    });
  }

  [[gnu::flatten]] bool collect_rows(std::size_t slice, std::vector<StagedRow>& rows) {
    rows.clear();
    bool is_valid = true;
    std::uint32_t other_count = 0;
    visit_rows(slice, [&](std::uint32_t slot, const Connection& row) {
      if (row.protocol == packet::Protocol::kNone) return;
      is_valid = is_valid && is_valid_in_slot(state_, slot, row);
      state_.expiries.mark_incomplete(slot);
      is_flow(row) ? rows.push_back(StagedRow::create(row)) : void(++other_count);
    });
    slices_[slice].has_other_rows = other_count != 0;
    row_count_ += rows.size() + other_count;
    return is_valid;
  }

  void stage_slice(std::size_t slice, std::span<const StagedRow> rows, std::vector<StagedRow>& sorted_rows) {
    if (rows.empty()) return;
    const std::size_t first_row = staged_count_.fetch_add(rows.size());
    if ((first_row + rows.size()) * sizeof(StagedRow) > staging_bytes_.size()) {
      slices_[slice].has_other_rows = true;
      return;
    }
    slices_[slice].is_staged = true;
    slices_[slice].first_row = first_row;
    const std::span<std::uint16_t> starts = get_partition_starts(slice);
    for (const StagedRow& row : rows) ++starts[find_partition(row)];
    std::inclusive_scan(starts.begin(), starts.end(), starts.begin());
    yield_to_foreground();
    sorted_rows.resize(rows.size());
    for (const StagedRow& row : rows) sorted_rows[--starts[find_partition(row)]] = row;
    yield_to_foreground();
    std::memcpy(&staging_bytes_[first_row * sizeof(StagedRow)], sorted_rows.data(), rows.size_bytes());
  }

  // Several threads share a partition that has many rows, as with few external addresses.
  std::vector<Task> list_tasks() {
    std::vector<std::uint32_t> row_counts(partition_count_);
    for (std::size_t slice = 0; slice < slices_.size(); ++slice) {
      yield_to_foreground();
      const std::span<const std::uint16_t> starts = get_partition_starts(slice);
      for (std::uint32_t partition = 0; partition < partition_count_; ++partition)
        row_counts[partition] += starts[partition + 1] - starts[partition];
    }
    const std::uint32_t max_row_count = std::max(kMaxLinkTaskRowCount, row_count_ / partition_count_ * 2);
    std::vector<Task> tasks;
    for (std::uint32_t partition = 0; partition < partition_count_; ++partition) {
      const std::uint32_t count = (row_counts[partition] + max_row_count - 1) / max_row_count;
      const auto get_slice = [&](std::uint32_t index) -> std::uint32_t {
        return slices_.size() * index / count;
      };
      for (std::uint32_t index = 0; index < count; ++index)
        tasks.push_back({partition, get_slice(index), get_slice(index + 1)});
    }
    return tasks;
  }

  bool link_staged_rows() {
    const std::vector<Task> tasks = list_tasks();
    return run_tasks(tasks.size(), [&](const auto& take_task) {
      while (const auto index = take_task()) {
        if (!link_partition(tasks[*index])) return false;
      }
      return true;
    });
  }

  [[nodiscard]] Bytes get_staged_bytes(std::uint32_t partition, std::size_t slice) {
    const std::span<const std::uint16_t> starts = get_partition_starts(slice).subspan(partition);
    return staging_bytes_.subspan((slices_[slice].first_row + starts[0]) * sizeof(StagedRow),
                                  (starts[1] - starts[0]) * sizeof(StagedRow));
  }

  [[gnu::flatten]] bool link_partition(const Task& task) {
    constexpr std::uint32_t kSlicePrefetchDistance = 4;
    std::array<Connection, kLinkGroupSize> rows{};
    std::size_t count = 0;
    for (std::uint32_t slice = task.first_slice; slice < task.end_slice; ++slice) {
      if (slice + 2 * kSlicePrefetchDistance < task.end_slice) {
        prefetch_for_read(&get_partition_starts(slice + 2 * kSlicePrefetchDistance)[task.partition]);
        const Bytes later_bytes = get_staged_bytes(task.partition, slice + kSlicePrefetchDistance);
        for (std::size_t offset = 0; offset < later_bytes.size(); offset += kCacheLineBytes)
          prefetch_for_read(&later_bytes[offset]);
      }
      for (Bytes bytes = get_staged_bytes(task.partition, slice); !bytes.empty();
           bytes = bytes.subspan(sizeof(StagedRow))) {
        load_unaligned<StagedRow>(bytes.data()).copy_to(rows[count++]);
        if (count == rows.size() && !link_group(std::span(rows).first(std::exchange(count, 0)))) return false;
      }
    }
    return link_group(std::span(rows).first(count));
  }

  [[gnu::noinline, gnu::flatten]] bool link_group(std::span<Connection> rows) {
    yield_to_foreground();
    PrefetchList list;
    for (Connection& row : rows) {
      row.subscriber = state_.find_subscriber(row.get_local_endpoint(Side::kInside).address).value();
      list.add_write(state_.subscribers.locate(row.subscriber));
      state_.add_mapping_prefetches(row, list);
    }
    list.issue();
    for (const Connection& row : rows) {
      const std::lock_guard guard(state_.subscribers.get_derived(row.subscriber).lock);
      if (!can_link_connection(state_, row)) return false;
      state_.link_connection_without_keys(row);
    }
    return true;
  }

  void build_flow_index() {
    FlowIndexBuilder builder(state_.flow_index);
    run_tasks(slices_.size(), [&](const auto& take_task) {
      FlowIndexBuilder::Writer writer(builder);
      while (const auto slice = take_task()) {
        if (slices_[*slice].is_staged) add_keys(*slice, writer);
      }
      writer.flush_keys();
      return true;
    });
    run_tasks(builder.get_partition_count(), [&](const auto& take_task) {
      FlowIndexBuilder::KeyBuffer keys;
      while (const auto partition = take_task()) builder.build_partition(*partition, keys);
      return true;
    });
    builder.finish_index();
  }

  [[gnu::flatten]] void add_keys(std::size_t slice, FlowIndexBuilder::Writer& writer) const {
    visit_rows(slice, [&](std::uint32_t slot, const Connection& row) {
      if (!is_flow(row)) return;
      writer.add_key(state_.flow_index.compute_hash(row.get_key(Side::kInside)), slot);
      writer.add_key(state_.flow_index.compute_hash(row.get_key(Side::kOutside)), slot);
    });
  }

  // The validation of some kinds looks in the flow index.
  bool link_other_rows() {
    std::vector<std::size_t> slices;
    for (std::size_t slice = 0; slice < slices_.size(); ++slice) {
      if (slices_[slice].has_other_rows) slices.push_back(slice);
    }
    return run_tasks(slices.size(), [&](const auto& take_task) {
      bool is_valid = true;
      while (const auto index = take_task()) {
        const bool is_staged = slices_[slices[*index]].is_staged;
        visit_rows(slices[*index], [&](std::uint32_t slot, const Connection& row) {
          if (row.protocol == packet::Protocol::kNone || (is_staged && is_flow(row))) return;
          yield_to_foreground();
          is_valid = is_valid && link_row(state_, slot, {}, row);
        });
      }
      return is_valid;
    });
  }

  NatState& state_;
  const std::size_t thread_count_;
  const std::span<const int> cpus_;
  const std::uint32_t end_slot_ = state_.get_connection_end_slot();
  const std::uint32_t partition_count_ =
      std::clamp(end_slot_ / kPartitionSlotCount, 1U, kMaxAddressPartitionCount);
  const MutableBytes staging_bytes_ = state_.flow_index.get_unused_bytes();
  std::vector<Slice> slices_ = std::vector<Slice>((end_slot_ - 1) / kSortedSliceSlotCount + 1);
  std::vector<std::uint16_t> partition_starts_ =
      std::vector<std::uint16_t>(slices_.size() * (partition_count_ + 1));
  std::atomic<std::size_t> staged_count_{0};  // Including the rows that did not fit.
  std::atomic<std::uint32_t> row_count_{0};
};

}  // namespace

std::optional<std::uint32_t> link_all_connections(NatState& state, std::size_t thread_count,
                                                  std::span<const int> cpus) {
  return ConnectionLinker(state, thread_count, cpus).link_rows();
}

}  // namespace ftnat::nat
