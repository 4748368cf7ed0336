// The logged state of format version 1: loaded from a chain of snapshots, then advanced by the log.
#pragma once

#include <functional>
#include <memory>

#include "recovery/migration/version1_subscriber.h"

namespace ftnat::recovery::version1 {

struct Layout {
  std::vector<Ipv4Prefix> inside_prefixes;
  std::uint32_t block_size;

  [[nodiscard]] std::uint64_t compute_hash() const;
};

// The header of the batch or chunk at the front of `bytes`, of any version, if its checksum is right.
std::optional<UnitHeader> parse_unit(Bytes bytes);
// The payload of the chunk at the front of `bytes`, if it is valid and has this kind and index.
std::optional<Bytes> parse_chunk(Bytes bytes, std::uint16_t kind, std::uint64_t index);
std::optional<SnapshotInfo> parse_snapshot_info(Bytes bytes);

struct Rows {
  SnapshotInfo info{};  // The position, the time and policy_batch follow the log.
  std::unique_ptr<const Policy> policy;
  std::vector<Subscriber> subscribers;
  std::vector<std::uint64_t> address_sequences;
  std::vector<BlockRow> blocks;
  std::vector<CounterRow> counters;
};

// A batch with its policy if it is a policy batch, and else with its records that change state.
struct Batch {
  BatchHeader header;
  std::uint64_t predecessor_epoch;
  std::span<const Record> records;
  const PolicyData* policy;
};

// Call the functions in their order here. After a DataError the state is unusable.
class State {
 public:
  State(const Layout& layout, std::size_t thread_count);

  // A full snapshot, then each of its increments.
  void load_snapshot(Bytes file);
  void finish_snapshots();
  [[nodiscard]] Bytes get_hash_key() const { return rows_.policy->get_data().hash_key; }
  // Takes the batches that follow the state, up to the file's first torn or corrupt one.
  void replay_log(Bytes file, const std::function<void(const Batch&)>& visit_batch);
  Rows take_rows();

 private:
  void install_policy(Bytes bytes);
  void load_rows(Bytes payload);
  void replay_pending_records();
  void apply_block_changes(std::vector<BlockChange>& changes);

  std::uint32_t block_size_;
  std::size_t thread_count_;
  Rows rows_;
  std::vector<ConnectionRow> connection_slots_;  // Until finish_snapshots().
  std::vector<Record> pending_records_;          // Whole batches since the last policy batch.
};

}  // namespace ftnat::recovery::version1
