#include "node/peer_disk_recorder.h"

#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "base/logging.h"

namespace ftnat::node {
namespace {

constexpr MonotonicNs kReportPollIntervalNs = 50 * kMillisecondNs;
// An earlier machine's disk may end with uncommitted batches, which the first position does not exceed.
constexpr MonotonicNs kMinPeerSaveIntervalNs = kSecondNs;
constexpr MonotonicNs kMaxPeerSaveIntervalNs = 512 * kSecondNs;

std::uint64_t compute_peers_checksum(const nlohmann::json& peers) {
  const std::string text = peers.dump();
  return XXH3_64bits(text.data(), text.size());
}

}  // namespace

PeerDiskRecorder::Positions PeerDiskRecorder::read_saved_positions() {
  Positions positions{};
  try {
    if (std::ranges::count(files_.list_files(), kPeerDisksName) == 0) return {};
    nlohmann::json file;
    files_.read_file(kPeerDisksName,
                     [&](Bytes bytes) { file = nlohmann::json::parse(bytes.begin(), bytes.end()); });
    const nlohmann::json& peers = file.at("peers");
    if (file.at("checksum").get<std::uint64_t>() != compute_peers_checksum(peers))
      throw std::runtime_error("its checksum is wrong");
    for (NodeIndex node = 0; node < std::min<std::size_t>(config_.nodes.size(), kGroupSize); ++node) {
      const auto entry = peers.find(config_.nodes[node].name);
      if (entry == peers.end()) continue;
      positions[node] = {entry->at("group_id").get<std::uint64_t>(),
                         entry->at("recovery_count").get<std::uint64_t>(),
                         BatchIndex{entry->at("batch").get<std::uint64_t>()}};
    }
  } catch (const nlohmann::json::parse_error& error) {  // Its message quotes the file's raw bytes.
    log_warning("ignoring {}: it is not valid JSON at byte {}", kPeerDisksName, error.byte);
    return {};
  } catch (const std::exception& error) {
    log_warning("ignoring {}: {}", kPeerDisksName, error.what());
    return {};
  }
  return positions;
}

PeerDiskRecorder::Positions PeerDiskRecorder::load_positions() {
  Positions positions = read_saved_positions();
  if (run_record_ != nullptr) {
    const auto records = std::exchange(run_record_->peer_disks, {});
    for (NodeIndex node = 0; node < std::min<std::size_t>(config_.nodes.size(), kGroupSize); ++node) {
      const std::string& name = config_.nodes[node].name;
      const std::uint64_t name_hash = XXH3_64bits(name.data(), name.size());
      const auto* const record = std::ranges::find(records, name_hash, &group::PeerDiskRecord::name_hash);
      if (record != records.end() && record->position.group_id != 0) positions[node] = record->position;
      run_record_->peer_disks[node] = {name_hash, positions[node]};
    }
  }
  for (NodeIndex node = 0; node < kGroupSize; ++node) reports_[node].position = positions[node];
  return positions;
}

void PeerDiskRecorder::record_position(NodeIndex peer, std::uint64_t nonce,
                                       const group::SyncedPosition& position) {
  if (run_record_ != nullptr) run_record_->peer_disks[peer].position = position;
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) reports_[peer] = {nonce, position};
}

void PeerDiskRecorder::save_reports(const Reports& reports) {
  nlohmann::json peers = nlohmann::json::object();
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (const auto& [group_id, recovery_count, batch] = reports[node].position; group_id != 0) {
      peers[config_.nodes[node].name] = {
          {"group_id", group_id}, {"recovery_count", recovery_count}, {"batch", batch.get_value()}};
    }
  }
  const nlohmann::json file = {{"checksum", compute_peers_checksum(peers)}, {"peers", peers}};
  const std::string text = file.dump() + '\n';
  const std::string temporary_name = std::string(kPeerDisksName) + ".tmp";
  {
    const auto output = files_.create_file(temporary_name);
    output->append({reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
    output->sync();
  }
  files_.rename_file(temporary_name, kPeerDisksName);
}

MonotonicNs PeerDiskRecorder::step(MonotonicNs now_ns) {
  std::unique_lock lock(mutex_);
  const Reports reports = reports_;
  lock.unlock();
  const auto is_same_run = [](const Report& report, const Report& saved) {
    return report.nonce == 0 ||
           (report.nonce == saved.nonce && report.position.group_id == saved.position.group_id &&
            report.position.recovery_count == saved.position.recovery_count);
  };
  if (!std::ranges::equal(reports, saved_reports_, is_same_run)) {
    next_save_ns_ = now_ns;
    save_interval_ns_ = kMinPeerSaveIntervalNs;
  }
  if (next_save_ns_ && now_ns >= *next_save_ns_) {
    saved_reports_ = reports;
    try {
      save_reports(reports);
      next_save_ns_ = now_ns + save_interval_ns_;
      save_interval_ns_ = std::min(8 * save_interval_ns_, kMaxPeerSaveIntervalNs);
    } catch (const std::system_error& error) {  // The log's writer reports a failing disk.
      log_debug("cannot replace {}: {}", kPeerDisksName, error.what());
      next_save_ns_ = now_ns + kMinPeerSaveIntervalNs;
    }
  }
  return now_ns + kReportPollIntervalNs;
}

}  // namespace ftnat::node
