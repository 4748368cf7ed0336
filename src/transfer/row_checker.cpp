#include "transfer/row_checker.h"

#include "base/logging.h"
#include "nat/state/row_links.h"
#include "transfer/snapshot_request.h"

namespace ftnat::transfer {
namespace {

// For the peers' requests, which arrive unannounced.
constexpr MonotonicNs kRequestPollIntervalNs = 10 * kMillisecondNs;
// A range that cannot be compared is tried again after this share of a pass.
constexpr std::int64_t kRetriesPerPass = 100;

std::string_view get_table_name(std::uint32_t table_index) {
  constexpr std::array kNames = {"subscribers", "subscribers' details",      "addresses", "connections",
                                 "port blocks", "quarantined ports",         "counters",  "IPv6 prefixes",
                                 "IPv6 hosts",  "quarantined ports' details"};
  static_assert(kNames.size() == nat::kTableCount);
  return kNames[table_index];
}

}  // namespace

RowChecker::RowChecker(nat::NatState& rows, LogFollower& follower, PrimaryCuts& primary,
                       group::PeerNetwork& network, Options options)
    : rows_(rows),
      follower_(follower),
      network_(network),
      options_(std::move(options)),
      servers_{DigestServer({rows, follower, primary}), DigestServer({rows, follower, primary})},
      reader_(rows, follower, primary),
      first_peer_((options_.self + 1) % kGroupSize),
      range_{.sender = options_.self},
      range_log_id_(follower.state.get_identity().log_id) {
  outvoted_log_id_.set(~follower.state.get_identity().log_id);
}

void RowChecker::queue_channel(std::unique_ptr<group::BulkChannel> channel, Bytes request) {
  const DigestRequest parsed = DigestRequest::parse(request);
  if (parsed.sender == options_.self) throw std::runtime_error("invalid request for digests");
  servers_[(parsed.sender + kGroupSize - 1 - options_.self) % kGroupSize].queue_channel(std::move(channel),
                                                                                        parsed);
  wake();
}

MonotonicNs RowChecker::step(MonotonicNs now_ns) {
  MonotonicNs delay_ns = kRequestPollIntervalNs;
  for (DigestServer& server : servers_) {
    if (server.serve_requests(now_ns) == DigestServer::Activity::kAnswering)
      delay_ns = kTransferPollIntervalNs;
  }
  if (!next_range_ns_) next_range_ns_ = now_ns + options_.pass_interval_ns / kRetriesPerPass;
  if (exchange_ || now_ns >= *next_range_ns_) next_range_ns_ = compare_rows(now_ns);
  return std::min(*next_range_ns_, now_ns + delay_ns);
}

std::uint32_t RowChecker::get_end_slot(std::uint32_t table_index) const {
  std::uint32_t result = 0;
  rows_.visit_table(table_index, [&](const auto& table, std::uint32_t end_slot) {
    // A peer's row beyond this node's end differs too.
    const std::size_t peer_end_slot = table_index == range_.table_index ? peer_end_slot_ : 0;
    result = std::max<std::size_t>(end_slot, std::min(peer_end_slot, table.get_slot_count()));
  });
  return result;
}

NodeIndex RowChecker::get_second_peer() const {
  const NodeIndex next = (first_peer_ + 1) % kGroupSize;
  return next == options_.self ? (next + 1) % kGroupSize : next;
}

bool RowChecker::start_range(MonotonicNs now_ns) {
  const std::uint64_t log_id = follower_.state.get_identity().log_id;
  range_.max_cut = reader_.find_cut();
  if (range_.max_cut == 0 || log_id != follower_.state.get_identity().log_id) return false;
  if (std::exchange(range_log_id_, log_id) != log_id) {
    matched_batch_ = follower_.state.get_loaded_batch();
    matched_peer_cut_ = 0;
    peer_cuts_ = {};
    pass_start_batch_.reset();
  }
  if (range_.table_index == 0 && range_.first_slot == 0) {
    pass_start_batch_ = follower_.dispatcher.get_committed_batch();
    pass_start_peer_cut_ = std::min(peer_cuts_[first_peer_], peer_cuts_[get_second_peer()]);
  }
  const std::uint32_t end_slot = std::max(range_.first_slot, get_end_slot(range_.table_index));
  range_.slot_count = std::min(end_slot - range_.first_slot, DigestRequest::kMaxSlotCount);
  range_.seed = options_.random();
  range_start_ns_ = now_ns;
  differences_.clear();
  exchange_ = Exchange{first_peer_, range_};
  return true;
}

MonotonicNs RowChecker::compare_rows(MonotonicNs now_ns) {
  if (!exchange_ && !start_range(now_ns)) return now_ns + options_.pass_interval_ns / kRetriesPerPass;
  const NodeIndex peer = exchange_->peer;
  bool is_usable = false;
  try {
    if (!advance_exchange(*exchange_, now_ns)) return now_ns + kTransferPollIntervalNs;
    const RowDigests::Header own = own_digests_.get_header();
    const RowDigests::Header other = peer_digests_.get_header();
    if (other.cut != 0 && own.identity == other.identity) peer_cuts_[peer] = other.cut;
    is_usable = own.cut != 0 && own.cut == other.cut && own.identity == other.identity &&
                range_log_id_ == follower_.state.get_identity().log_id;
  } catch (const std::runtime_error& error) {
    log_debug("a comparison of rows failed: {}", error.what());
    channels_[peer].reset();
  }
  exchange_.reset();
  return peer == first_peer_ ? judge_first_answer(is_usable, now_ns) : judge_second_answer(is_usable, now_ns);
}

bool RowChecker::advance_exchange(Exchange& exchange, MonotonicNs now_ns) {
  std::unique_ptr<group::BulkChannel>& channel = channels_[exchange.peer];
  if (!channel) channel = network_.open_bulk_channel(exchange.peer);
  if (!exchange.is_sent) exchange.is_sent = channel->try_send(get_object_bytes(exchange.request));
  if (!exchange.is_answered) {
    const std::optional<Bytes> message = exchange.is_sent ? channel->try_receive() : std::nullopt;
    if (!message) {
      channel->try_flush();
      exchange.timeout.check_progress(*channel, now_ns);
      return false;
    }
    peer_digests_.assign(*message, exchange.request);
    exchange.request.max_cut = peer_digests_.get_header().cut;
    exchange.is_answered = true;
  }
  return reader_.try_read(exchange.request, own_digests_);
}

MonotonicNs RowChecker::judge_first_answer(bool is_usable, MonotonicNs now_ns) {
  const RowDigests::Header own = own_digests_.get_header();
  if (!is_usable || own.cut < std::max(own.min_cut, peer_digests_.get_header().min_cut)) {
    first_peer_ = get_second_peer();
    return now_ns + options_.pass_interval_ns / kRetriesPerPass;
  }
  peer_end_slot_ = peer_digests_.get_header().end_slot;
  const auto own_digests = own_digests_.get_digests();
  const auto peer_digests = peer_digests_.get_digests();
  for (std::uint32_t index = 0; index < own_digests.size(); ++index) {
    if (own_digests[index] != peer_digests[index] && own_digests[index] != RowDigests::kChanged &&
        peer_digests[index] != RowDigests::kChanged)
      differences_.push_back({index, peer_digests[index]});
  }
  if (differences_.empty() && !is_outvoted()) return finish_range();
  pass_start_batch_.reset();
  first_header_ = peer_digests_.get_header();
  if (!is_outvoted()) differing_row_count_.add(differences_.size());
  range_.max_cut = reader_.find_cut();
  exchange_ = Exchange{get_second_peer(), range_};
  return now_ns;
}

// The first peer's row is known to differ from this node's at a common batch. The second peer only has to
// share its value, and to have this node's last change of the row, so two cold replicas need no common batch.
MonotonicNs RowChecker::judge_second_answer(bool is_usable, MonotonicNs now_ns) {
  const auto is_outvoting = [this](const Difference& difference) {
    return peer_digests_.get_digests()[difference.index] == difference.peer_digest &&
           own_digests_.get_digests()[difference.index] != difference.peer_digest &&
           own_digests_.get_digests()[difference.index] != RowDigests::kChanged;
  };
  if (!is_outvoted()) {
    const auto outvoting = is_usable ? std::ranges::find_if(differences_, is_outvoting) : differences_.end();
    if (outvoting == differences_.end()) {
      if (differences_.empty()) return finish_range();  // The state has been replaced meanwhile.
      log_warning("{} differs from one peer's, and the other {}; differing rows in this range: {}",
                  describe_row(differences_[0]), is_usable ? "does not confirm that" : "cannot be asked",
                  differences_.size());
      return finish_range();
    }
    const auto proven = std::ranges::find_if(differences_, [&](const Difference& difference) {
      return is_outvoting(difference) && are_peers_independent(difference);
    });
    if (proven == differences_.end()) {
      log_warning("{} differs from both other nodes', but one of those may have copied it from the other",
                  describe_row(*outvoting));
      return finish_range();
    }
    log_error("{} differs from both other nodes'", describe_row(*proven));
    outvoted_log_id_.set(range_log_id_);
  }
  // Both peers have usable rows, so the group can do without this node's.
  if (is_usable) discard_state();
  return now_ns + options_.pass_interval_ns / kRetriesPerPass;
}

bool RowChecker::are_peers_independent(const Difference& difference) const {
  BatchIndex row_batch = kMaxBatchIndex;
  follower_.state.read_rows(follower_.state.get_identity(), [&] {
    rows_.visit_table(range_.table_index, [&]<class Table>(const Table& table, std::uint32_t end_slot) {
      const std::uint32_t slot = range_.first_slot + difference.index;
      if constexpr (!std::same_as<Table, nat::CounterTable>)
        row_batch = slot < end_slot ? table.load(slot).batch : 0;
    });
  });
  return std::ranges::none_of(std::array{first_header_, peer_digests_.get_header()},
                              [&](const RowDigests::Header& peer) {
                                const bool has_increment = peer.min_cut > peer.copy_batch;
                                return (peer.copy_batch != 0 && peer.copy_batch >= matched_batch_) ||
                                       (has_increment && row_batch > matched_peer_cut_);
                              });
}

void RowChecker::discard_state() {
  follower_.state.run_between_steps([this](std::optional<recovery::StatePosition> replica_position) {
    if (replica_position && is_outvoted()) follower_.state.discard("a row differs from both other nodes'");
  });
}

// Each range has the share of the interval that it has of the slots.
MonotonicNs RowChecker::finish_range() {
  if (const auto error = index_checker_.check_range(range_, pass_count_.get())) {
    log_error("{}", *error);
    differing_row_count_.add();
    outvoted_log_id_.set(range_log_id_);
  }
  std::uint64_t slot_count = 1;
  for (const nat::TableIndex table_index : nat::kLinkOrder) slot_count += get_end_slot(table_index);
  const double share = static_cast<double>(range_.slot_count) / static_cast<double>(slot_count);
  range_.first_slot += range_.slot_count;
  if (range_.first_slot >= get_end_slot(range_.table_index)) {
    range_.first_slot = peer_end_slot_ = 0;
    // The tables after the counters have no rows before NAT64, and before a recovery at format level 1.
    if (++range_.table_index == nat::kCounterTable)
      range_.table_index =
          get_end_slot(nat::kHostTable) == 0 ? nat::kQuarantineDetailTable : nat::kPrefixTable;
    if (range_.table_index == nat::kQuarantineDetailTable && get_end_slot(range_.table_index) == 0)
      ++range_.table_index;
    range_.table_index %= nat::kTableCount;
    if (range_.table_index == 0) {
      matched_batch_ = pass_start_batch_.value_or(matched_batch_);
      if (pass_start_batch_) matched_peer_cut_ = pass_start_peer_cut_;
      first_peer_ = get_second_peer();
      pass_count_.add();
    }
  }
  return range_start_ns_ +
         MonotonicNs{static_cast<std::int64_t>(std::min(share, 1.0) *
                                               static_cast<double>(options_.pass_interval_ns.get_value()))};
}

std::string RowChecker::describe_row(const Difference& difference) const {
  return fmt::format("row {} of the {}", range_.first_slot + difference.index,
                     get_table_name(range_.table_index));
}

}  // namespace ftnat::transfer
