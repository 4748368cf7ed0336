// A committed log with known holders, and the nodes' audit directories that record it.
#pragma once

#include <gmock/gmock.h>

#include <random>

#include "audit/audit_lookup.h"
#include "audit/audit_retention.h"
#include "audit/audit_trail.h"
#include "tests/base/test_support.h"

namespace ftnat {

constexpr WallTimeMs kStartMs{1'700'000'000'000};
constexpr WallTimeMs kDayMs = 86'400'000;
constexpr std::uint32_t kBlockCount = 40;
constexpr std::uint32_t kNoSubscriber = 0;

inline Endpoint get_block_endpoint(std::uint32_t block) {
  return {{0xCB007100 + block / 4}, static_cast<std::uint16_t>(1024 + block % 4 * 64)};
}

// Serves a request from a directory at once, and queues the replies.
class DirectoryChannel : public peer::BlockingChannel {
 public:
  using Server = std::function<void(peer::BlockingChannel&, Bytes request)>;

  explicit DirectoryChannel(Server serve_request) : serve_request_(std::move(serve_request)) {}
  explicit DirectoryChannel(const std::shared_ptr<audit::AuditStore>& store)
      : serve_request_([store](BlockingChannel& channel, Bytes request) {
          audit::serve_audit_records(channel, *store, request);
        }) {}
  explicit DirectoryChannel(const std::filesystem::path& directory)
      : DirectoryChannel(std::make_shared<audit::AuditStore>(directory)) {}
  void send(Bytes message) override {
    if (std::exchange(has_request_, true)) {
      replies_.emplace_back(message.begin(), message.end());
    } else {
      serve_request_(*this, message);
    }
  }
  Bytes receive() override { return replies_.at(next_reply_++); }

 private:
  Server serve_request_;
  bool has_request_ = false;
  std::vector<std::vector<std::uint8_t>> replies_;
  std::size_t next_reply_ = 0;
};

// A committed log with one batch a second, and the holder of every block after each batch.
class AuditTest : public testing::Test {
 protected:
  struct Batch {
    log::BatchHeader header;
    std::vector<nat::NatEvent> events;
    std::vector<std::uint32_t> holders;
  };

  // Releases each block of `changes` and gives it to its new subscriber, if any.
  void add_batch(const std::vector<std::pair<std::uint32_t, std::uint32_t>>& changes = {}) {
    Batch batch{.header = log_.back().header, .holders = log_.back().holders};
    batch.header.position = {epoch_, BatchIndex{log_.size()}};
    batch.header.group_time_ms = GroupTimeMs{group_time_ms_ += 1000};
    batch.header.wall_time_ms = kStartMs + group_time_ms_ + clock_offset_ms_;
    for (const auto& [block, subscriber] : changes) {
      const auto add_event = [&, endpoint = get_block_endpoint(block)](nat::NatEventKind kind,
                                                                       std::uint32_t holder) {
        const std::uint16_t last_port = endpoint.port + 63;
        if (holder == kNoSubscriber) return;
        batch.events.push_back(
            {batch.header.wall_time_ms, {holder}, endpoint.address, endpoint.port, last_port, kind});
      };
      add_event(nat::NatEventKind::kPortsReleased, std::exchange(batch.holders[block], subscriber));
      add_event(nat::NatEventKind::kPortsAllocated, subscriber);
    }
    log_.push_back(batch);
  }

  void add_random_batches(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      if (random_() % 50 == 0) ++epoch_;
      std::vector<std::pair<std::uint32_t, std::uint32_t>> changes(random_() % 4);
      // The product makes the high blocks change rarely.
      for (auto& change : changes) change = {random_() % 7 * (random_() % 7), random_() % 5};
      add_batch(changes);
    }
  }

  [[nodiscard]] audit::AuditOptions make_options(const std::string& node) const {
    return {.directory = directory_.get_path() / node,
            .retention_ms = 10'000 * kDayMs,
            .flush_interval_ms = 1,
            .reserve_bytes = 0};
  }

  [[nodiscard]] audit::AuditOptions make_options_with_peer(const std::string& node,
                                                           const std::string& peer) const {
    audit::AuditOptions options = make_options(node);
    options.peers = {1};
    options.open_channel = [directory = make_options(peer).directory](NodeIndex) {
      return std::make_unique<DirectoryChannel>(directory);
    };
    return options;
  }

  void append_batches(audit::AuditTrail& trail, std::size_t first, std::size_t last) const {
    trail.skip_to(log_[first - 1].header.position);
    trail.set_group(group_, false);
    for (std::size_t index = first; index <= last; ++index)
      trail.append(log_[index].header, log_[index].events);
  }

  // One run of a node that is given the batches from `first` to `last`.
  void record_batches(const std::string& node, std::size_t first, std::size_t last) const {
    audit::AuditTrail trail(make_options(node));
    append_batches(trail, first, last);
  }

  // Gives the node's files the names of releases before 0.5.0, and removes their label.
  void remove_group_ids(const std::string& node) const {
    const std::filesystem::path directory = make_options(node).directory;
    for (const std::filesystem::path& path : audit::list_audit_files(directory)) {
      const std::string name = path.filename();
      std::filesystem::rename(path, directory / (name.substr(0, name.find("-group-")) + ".audit"));
    }
    std::filesystem::remove(directory / "group.json");
  }

  // Returns the count of copied files.
  std::size_t backfill(const std::string& node, const std::string& peer,
                       WallTimeMs retention_ms = 10'000 * kDayMs) {
    audit::AuditStore store(make_options(node).directory);
    store.select_group(group_, false, get_wall_time_ms());
    const auto peer_store = std::make_shared<audit::AuditStore>(make_options(peer).directory);
    const audit::BackfillOptions options{[&] { return std::make_unique<DirectoryChannel>(peer_store); },
                                         group_.id, log_.back().header.position, retention_ms,
                                         get_wall_time_ms()};
    const std::size_t file_count = audit::copy_current_group(store, options);
    return file_count + audit::copy_earlier_groups(store, options);
  }

  // The wall clock is far ahead, so the group clock alone decides what has expired.
  void apply_retention(const std::string& node, WallTimeMs retention_ms) const {
    audit::AuditStore store(make_options(node).directory);
    for (int pass = 0; pass < 10; ++pass)
      audit::apply_audit_retention(store.list_groups(), epoch_, retention_ms, kStartMs + 1000 * kDayMs);
  }

  // Starts a new group a minute after the last batch.
  void bootstrap_group() {
    clock_offset_ms_ += std::exchange(group_time_ms_, 0) + 60'000;
    log_.resize(1);
    epoch_ = 1;
    ++group_.id;
  }

  [[nodiscard]] audit::LookupResult look_up(const std::string& node, std::uint32_t block,
                                            WallTimeMs time_ms) const {
    const Endpoint endpoint = get_block_endpoint(block);
    return audit::look_up_port(
        make_options(node).directory,
        {{endpoint.address, static_cast<std::uint16_t>(endpoint.port + time_ms.get_value() % 64)},
         packet::Protocol::kTcp,
         {time_ms, time_ms}});
  }

  static std::uint32_t get_holder(const audit::LookupResult& result) {
    return result.holdings.empty() ? kNoSubscriber : result.holdings[0].allocation.inside_address.value;
  }

  // Expects that every certain answer is right. Returns the count of uncertain ones.
  std::size_t check_lookups(const std::string& node, std::size_t first_batch = 1) {
    std::size_t uncertain_count = 0;
    for (int sample = 0; sample < 300; ++sample) {
      const Batch& batch = log_[first_batch + random_() % (log_.size() - first_batch - 1)];
      const std::uint32_t block = random_() % kBlockCount;
      const audit::LookupResult result =
          look_up(node, block, batch.header.wall_time_ms + 1 + random_() % 998);
      uncertain_count += result.warnings.empty() ? 0 : 1;
      if (!result.warnings.empty()) continue;
      EXPECT_EQ(get_holder(result), batch.holders[block])
          << "block " << block << ", batch " << batch.header.position.batch;
    }
    return uncertain_count;
  }

  TemporaryDirectory directory_;
  std::mt19937 random_{1};
  std::vector<Batch> log_{{.holders = std::vector<std::uint32_t>(kBlockCount)}};
  audit::AuditGroup group_{.id = 1};
  Epoch epoch_ = 1;
  std::int64_t group_time_ms_ = 0;
  WallTimeMs clock_offset_ms_ = 0;
};

}  // namespace ftnat
