#include "recovery/state_loader.h"

#include "base/errors.h"
#include "base/logging.h"
#include "base/ordered_stage.h"
#include "recovery/counter_folder.h"
#include "recovery/log_checkpoint.h"
#include "recovery/log_file.h"
#include "recovery/migration/version4_rows.h"
#include "recovery/snapshot_file.h"
#include "recovery/snapshot_reader.h"
#include "recovery/state_copy.h"
#include "recovery/state_files.h"
#include "recovery/unit_reader.h"

namespace ftnat::recovery {
namespace {

// A summary is for a running group, whose syncs may wait for each read on a shared disk.
constexpr std::size_t kSummaryPieceBytes = std::size_t{1} << 20;

// Such an error is no damage of the disk, so the load must fail instead of ignoring the file.
bool is_out_of_memory(const std::exception& error) {
  const auto* system_error = dynamic_cast<const std::system_error*>(&error);
  return system_error != nullptr && system_error->code() == std::errc::not_enough_memory;
}

// Without its rules. Empty if it is invalid. Throws InputError for an unsupported level, since ignoring that
// state would lose it.
std::optional<nat::PolicyData> read_policy(Bytes encoded_policy, const nat::NatLayout& layout) {
  auto policy = nat::decode_policy_without_rules(encoded_policy);
  const nat::FormatLevel level = policy ? policy->format_level : nat::decode_format_level(encoded_policy);
  if (policy || level != 0) nat::check_format_level("the saved state", level, layout.format_level);
  return policy;
}

class StateLoader {
 public:
  StateLoader(FileSystem& files, const ReplayOptions& options, const BatchVisitor& visit_batch,
              const CheckpointVisitor& visit_checkpoint, std::uint16_t format_version)
      : files_(files),
        state_files_(list_state_files(files)),
        options_(options),
        visit_batch_(visit_batch),
        visit_checkpoint_(visit_checkpoint),
        format_version_(format_version) {}

  LoadResult load(nat::NatState& state, LoadScope scope) {
    find_snapshot_chain(state.layout);
    if (!std::ranges::all_of(chain_, &Snapshot::fits_layout)) throw describe_other_layout();
    try {
      return load_into(state, scope);
    } catch (const TableTooSmallError&) {
      state.clear();
      throw;
    }
  }

 private:
  struct Snapshot {
    StateFile file;
    SnapshotInfo info;
    bool fits_layout = false;
  };

  LoadResult load_into(nat::NatState& state, LoadScope scope) {
    if (chain_.empty() || chain_[0].info.max_connections <= state.layout.max_connections) {
      // A migration writes the rows to a snapshot and discards the tables, so only a log needs the indexes.
      needs_indexes_ = format_version_ != version4::kVersion || chain_.empty() ||
                       std::ranges::any_of(state_files_, [this](const StateFile& file) {
                         return file.is_log && file.log_id == chain_.back().file.log_id;
                       });
      needs_rows_ = scope == LoadScope::kRows;
      return load_files(state);
    }
    // Increments refer to slots, and the log may need the room, so both are applied at the saved size.
    nat::NatLayout layout = state.layout;
    layout.max_connections = chain_[0].info.max_connections;
    nat::NatState saved(layout, state.get_writer_count());
    LoadResult result = load_files(saved);
    // No batch with the new slots may extend the files.
    try {
      if (copy_state(saved, result.end.position, state, options_)) result.log_id = 0;
    } catch (const SnapshotError& error) {
      report_damage(fmt::format("ignoring the saved state: {}", error.what()));
      state.clear();
      return {.read_error = read_error_, .may_lack_synced_batches = true};
    }
    return result;
  }

  void find_snapshot_chain(const nat::NatLayout& layout) {
    for (const StateFile& file : state_files_) {
      if (file.is_log) continue;
      std::optional<SnapshotInfo> info;
      bool is_fitting = true;
      try {
        read_first_unit(files_, file.name, [&](Bytes bytes) {
          info = parse_snapshot_info(bytes);
          if (info && load_unaligned<ChunkHeader>(bytes.data()).version != format_version_) info.reset();
          if (!info) return;
          const auto policy = read_policy(get_policy_bytes(parse_chunk(bytes).value()), layout);
          is_fitting = !policy || fits_layout(*info, layout);
        });
      } catch (const std::system_error& error) {
        if (is_out_of_memory(error)) throw;
        read_error_ = error.what();
        report_damage(read_error_);
      }
      if (!info) {
        report_damage(fmt::format("ignoring {}: it is corrupt or of another format version", file.name));
        continue;
      }
      if (info->base_batch == 0) chain_.clear();
      if (info->base_batch == 0 || (!chain_.empty() && chain_.back().file.log_id == file.log_id &&
                                    chain_.back().info.slot_layout_id == info->slot_layout_id &&
                                    chain_.back().info.position.batch == info->base_batch)) {
        chain_.push_back({file, *info, is_fitting});
      }
    }
  }

  OtherLayoutError describe_other_layout() {
    OtherLayoutError error(fmt::format(
        "the saved state {} has other nat.inside_prefixes or nat.port_block_size; restore those keys, "
        "or remove the directory \"state\" in the data directory to start without its connections",
        chain_[0].file.name));
    error.position = chain_.back().info.position;
    WallTimeMs time_ms = chain_.back().info.commit_time_ms;
    if (has_damage_ || time_ms == 0) return error;
    const auto read_history = [&](Bytes bytes) {
      const auto chunk = parse_chunk(bytes);
      if (!chunk) return;
      if (const auto data = nat::decode_policy(get_policy_bytes(*chunk))) error.history = data->history;
    };
    const auto read_batch_times = [&](Bytes bytes) {
      for (const ParsedLog parsed(bytes); const log::BatchView batch : parsed.get_batches())
        time_ms = std::max<WallTimeMs>(time_ms, batch.get_header().wall_time_ms);
    };
    try {
      files_.read_file(chain_[0].file.name, read_history);
      for (const StateFile& file : state_files_) {
        if (file.is_log) files_.read_file(file.name, read_batch_times);
      }
      if (error.history.group_id != 0) error.change_time_ms = time_ms;
    } catch (const std::system_error& read_error) {
      report_read_error(read_error);
    }
    return error;
  }

  // After a failure the state is unusable, so each attempt starts again, with less.
  LoadResult load_files(nat::NatState& state) {
    for (bool uses_log = true; !chain_.empty();) {
      if (!load_snapshots(state)) continue;
      const StateFile& file = chain_.back().file;
      const SnapshotInfo& info = chain_.back().info;
      StatePosition end{info.position, info.group_time_ms};
      // Another load might get further in damaged files, and would then join two different logs.
      if (!uses_log || load_log(state, end)) {
        has_damage_ |= info.is_from_damaged_files != 0 && end.position == info.position;
        if (!needs_rows_) install_logged_history(state);
        if (needs_rows_) raise_counters_to_bases(state);
        return {end,
                has_damage_ || !needs_rows_ || has_unsynced_file() ? 0 : file.log_id,
                info,
                read_error_,
                has_damage_ || last_seen_batch_ > end.position.batch,
                !needs_rows_};
      }
      report_damage(fmt::format("ignoring the log on disk: it does not replay after {}", file.name));
      uses_log = false;
    }
    state.clear();
    return {.read_error = read_error_, .may_lack_synced_batches = has_damage_};
  }

  // The log may have an IPv6 subscriber's binding without the earlier counts of its slot, which would then be
  // subtracted from its own.
  static void raise_counters_to_bases(nat::NatState& state) {
    for (std::uint32_t slot = 1; slot < state.get_policy().get_prefix_end_slot(); ++slot) {
      if (!state.bindings.get_used_prefixes().contains(slot)) continue;
      const nat::PrefixRow row = state.bindings.prefixes.load(slot).row;
      for (const Side side : {Side::kInside, Side::kOutside}) {
        const std::uint32_t index =
            nat::get_traffic_counter(state.get_policy().get_prefix_subscriber(slot), side);
        const nat::CounterRow total = state.counters.load(index);
        const nat::CounterRow& base = row.counter_bases[to_index(side)];
        state.counters.restore(index, {std::max(total.packet_count, base.packet_count),
                                       std::max(total.byte_count, base.byte_count)});
      }
    }
  }

  void install_logged_history(nat::NatState& state) const {
    if (!logged_history_) return;
    const auto policy = state.get_policy().replace_history(state.layout, *logged_history_);
    policy->set_batch(state.get_policy().get_batch());
    state.install_policy(policy);
  }

  bool has_unsynced_file() {
    return std::ranges::any_of(state_files_, [&](const StateFile& file) {
      return file.log_id == chain_.back().file.log_id && files_.is_file_replaced(file.name);
    });
  }

  // Returns false if a snapshot is corrupt, and ends the chain before it.
  bool load_snapshots(nat::NatState& state) {
    for (std::size_t index = 0; index < chain_.size(); ++index) {
      try {
        if (!needs_rows_) {
          if (index == 0) state.clear();
          read_first_unit(files_, chain_[index].file.name,
                          [&](Bytes bytes) { state.install_policy(read_snapshot_policy(state, bytes)); });
          continue;
        }
        load_snapshot_file(files_, chain_[index].file.name, state, options_);
        if (index + 1 == chain_.size() &&
            !(needs_indexes_ ? state.rebuild_derived_state(options_.thread_count, options_.cpus)
                             : version4::count_connections(state, options_.thread_count)))
          throw SnapshotError("its rows contradict each other");
      } catch (const std::runtime_error& error) {
        if (is_out_of_memory(error)) throw;
        if (dynamic_cast<const std::system_error*>(&error) != nullptr) read_error_ = error.what();
        report_damage(fmt::format("ignoring {}: {}", chain_[index].file.name, error.what()));
        chain_.resize(index);
        return false;
      }
    }
    return true;
  }

  // Advances `end`. Returns false if a batch does not fit the rows before it. Each piece has a thread, which
  // reads and checks it, and then takes it through the three stages.
  bool load_log(nat::NatState& state, StatePosition& end) {
    std::vector<StateFile> logs = state_files_;
    std::erase_if(logs, [this](const StateFile& file) {
      return !file.is_log || file.log_id != chain_.back().file.log_id;
    });
    const std::size_t first_offset = skip_to_checkpoint(logs, end);
    std::vector<std::string> names;
    std::ranges::transform(logs, std::back_inserter(names), &StateFile::name);
    UnitReader reader(files_, names, needs_rows_ ? kLoadPieceBytes : kSummaryPieceBytes, first_offset);
    LogApplier applier(state);
    bool is_consistent = true;
    std::size_t first_open_file = 0;  // Each earlier one has ended at an invalid unit.
    OrderedStage row_stage;
    OrderedStage counter_stage;
    OrderedStage visitor_stage;
    const auto load_piece = [&](const FilePiece& piece, const ParsedLog& parsed) {
      LogPosition predecessor;
      std::vector<log::BatchView> applied_batches;
      row_stage.run_item(piece.index, [&] {
        if (!is_consistent || piece.file_index < first_open_file) return;
        if (piece.error) return report_read_error(*piece.error);
        predecessor = end.position;
        std::vector<log::BatchView> batches = select_next_batches(parsed, state.layout, end);
        if (const Bytes invalid_bytes = parsed.get_invalid_bytes(); !invalid_bytes.empty()) {
          first_open_file = piece.file_index + 1;
          search_file_end(names[piece.file_index], piece, invalid_bytes, end.position.batch);
        }
        is_consistent = !needs_rows_ || applier.apply_batches(batches, options_);
        if (is_consistent) applied_batches = std::move(batches);
      });
      counter_stage.run_item(piece.index, [&] {
        if (needs_rows_) fold_counters(state.counters, applied_batches);
      });
      visitor_stage.run_item(piece.index, [&] {
        if (!visit_batch_) return;
        for (const log::BatchView batch : applied_batches)
          visit_batch_(std::exchange(predecessor, batch.get_header().position), batch, state);
      });
    };
    run_on_threads(std::min(options_.thread_count, kMaxOpenPieceCount), options_.cpus, [&](std::size_t) {
      std::shared_ptr<MemoryRegion> buffer;
      ParsedLog parsed;
      while (std::optional<FilePiece> piece = reader.read_piece(buffer)) {
        try {
          parsed.parse_bytes(piece->bytes);
        } catch (const std::system_error& error) {
          piece->error = error;
        }
        load_piece(*piece, parsed);
      }
    });
    for (const OrderedStage* stage : {&row_stage, &counter_stage, &visitor_stage}) stage->rethrow_error();
    return is_consistent;
  }

  void report_read_error(const std::system_error& error) {
    if (is_out_of_memory(error)) throw error;
    report_damage(error.what());
  }

  // find_later_batch() for the file from invalid_bytes on, which end `piece`.
  void search_file_end(const std::string& name, const FilePiece& piece, Bytes invalid_bytes,
                       BatchIndex end_batch) try {
    if (piece.reaches_file_end) return find_later_batch(invalid_bytes, end_batch);
    files_.read_file_range(name, piece.file_offset + piece.bytes.size() - invalid_bytes.size(), SIZE_MAX,
                           [&](Bytes bytes) { find_later_batch(bytes, end_batch); });
  } catch (const std::system_error& error) {
    report_read_error(error);
  }

  // If a checkpoint follows `end`, advances `end` to it and erases the earlier `logs`. Returns the offset at
  // which the first of the others continues.
  std::size_t skip_to_checkpoint(std::vector<StateFile>& logs, StatePosition& end) {
    if (needs_rows_ || !visit_checkpoint_ || has_damage_) return 0;
    const std::optional<LogCheckpoint> checkpoint = read_log_checkpoint(files_);
    if (!checkpoint || checkpoint->log_id != chain_.back().file.log_id ||
        checkpoint->snapshot_batch > end.position.batch ||
        checkpoint->header.position.batch <= end.position.batch)
      return 0;
    const auto file = std::ranges::find(logs, checkpoint->file_sequence, &StateFile::sequence);
    if (file == logs.end() || !has_checkpoint_batch(files_, *checkpoint)) return 0;
    logs.erase(logs.begin(), file);
    end = {checkpoint->header.position, checkpoint->header.group_time_ms};
    visit_checkpoint_(checkpoint->header);
    return checkpoint->file_offset + checkpoint->header.size_bytes;
  }

  // The batches that follow `end`, which it advances. Batches after a gap never follow `end`.
  std::vector<log::BatchView> select_next_batches(const ParsedLog& parsed, const nat::NatLayout& layout,
                                                  StatePosition& end) {
    std::vector<log::BatchView> batches;
    for (const log::BatchView batch : parsed.get_batches()) {
      const log::BatchHeader header = batch.get_header();
      last_seen_batch_ = std::max(last_seen_batch_, header.position.batch);
      if (header.position.batch != end.position.batch + 1 || header.position.epoch < end.position.epoch)
        continue;
      const auto policy =
          header.kind == log::BatchKind::kPolicy ? read_policy(batch.get_body(), layout) : std::nullopt;
      if (const std::uint32_t limit = policy ? policy->settings.max_connections : 0;
          limit > layout.max_connections)
        throw TableTooSmallError(fmt::format("the saved log has nat.max_connections = {}", limit), limit);
      if (policy) logged_history_ = policy->history;
      batches.push_back(batch);
      end = {header.position, header.group_time_ms};
    }
    return batches;
  }

  // `bytes` begin with an invalid unit. It is no torn last write if an intact batch follows it.
  void find_later_batch(Bytes bytes, BatchIndex end_batch) {
    constexpr std::uint64_t kMaxGapBatchCount = 1 << 24;  // So that little else needs a checksum.
    for (; bytes.size() >= sizeof(log::BatchHeader); bytes = bytes.subspan(log::kLogWordBytes)) {
      const BatchIndex batch = load_unaligned<log::BatchHeader>(bytes.data()).position.batch;
      if (batch <= end_batch || batch > end_batch + kMaxGapBatchCount || !log::BatchView::parse(bytes))
        continue;
      last_seen_batch_ = std::max(last_seen_batch_, batch);
      return;
    }
  }

  void report_damage(const std::string& message) {
    log_warning("{}", message);
    has_damage_ = true;
  }

  FileSystem& files_;
  const std::vector<StateFile> state_files_;
  const ReplayOptions& options_;
  const BatchVisitor& visit_batch_;
  const CheckpointVisitor& visit_checkpoint_;
  const std::uint16_t format_version_;
  std::vector<Snapshot> chain_;  // The newest full snapshot and its consecutive increments.
  bool needs_rows_ = true;
  bool needs_indexes_ = true;
  std::optional<log::History> logged_history_;  // Of the last policy batch.
  bool has_damage_ = false;
  BatchIndex last_seen_batch_ = 0;  // Of the intact ones in the log files, whether or not they were applied.
  std::string read_error_ = files_.get_listing_error();
};

}  // namespace

LoadResult load_state(FileSystem& files, nat::NatState& state, const ReplayOptions& options,
                      const BatchVisitor& visit_batch, std::uint16_t format_version, LoadScope scope,
                      const CheckpointVisitor& visit_checkpoint) {
  return options.call_at_priority([&] {
    return StateLoader(files, options, visit_batch, visit_checkpoint, format_version).load(state, scope);
  });
}

}  // namespace ftnat::recovery
