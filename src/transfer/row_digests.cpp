#include "transfer/row_digests.h"

#define XXH_INLINE_ALL  // For rows of a fixed size.
#include <xxhash.h>

namespace ftnat::transfer {
namespace {

constexpr std::uint32_t kDigestPrefetchDistance = 48;

// Those batches only tell a primary what to wait for, and may differ between nodes.
void clear_local_fields(nat::SubscriberRow& row) { row.first_set.batch_low_bits = 0; }
void clear_local_fields(nat::SubscriberDetailRow& row) {
  row.second_set.batch_low_bits = 0;
  row.unsynced_batch = 0;
}
void clear_local_fields(auto& /*row*/) {}

template <class Row>
RowDigests::Digest compute_row_digest(Row row, std::uint64_t seed) {
  clear_local_fields(row);
  return std::max<RowDigests::Digest>(XXH3_64bits_withSeed(&row, sizeof row, seed), RowDigests::kChanged + 1);
}

template <class Table>
[[gnu::flatten]] void compute_row_digests(const Table& table, std::uint32_t end_slot,
                                          const DigestRequest request, BatchIndex cut,
                                          std::span<RowDigests::Digest> digests) {
  const std::uint32_t used_count =
      std::min(request.slot_count, end_slot - std::min(end_slot, request.first_slot));
  for (std::uint32_t index = 0; index < used_count; ++index) {
    const std::uint32_t slot = request.first_slot + index;
    prefetch_for_read(table.locate(std::min(slot + kDigestPrefetchDistance, end_slot - 1)));
    const auto [row, batch] = table.load(slot);
    digests[index] = batch <= cut ? compute_row_digest(row, request.seed) : RowDigests::kChanged;
  }
  std::ranges::fill(digests.subspan(used_count), compute_row_digest(typename Table::RowType{}, request.seed));
}

}  // namespace

DigestRequest DigestRequest::parse(Bytes message) {
  if (message.size() >= sizeof(DigestRequest)) {
    const auto request = load_unaligned<DigestRequest>(message.data());
    if (request.tag == kDigestChannelTag && request.sender < kGroupSize &&
        request.slot_count <= kMaxSlotCount)
      return request;
  }
  throw std::runtime_error("invalid request for digests");
}

void RowDigests::assign(Bytes message, const DigestRequest& request) {
  const BatchIndex cut = message.size() < sizeof(Header) ? 0 : load_unaligned<Header>(message.data()).cut;
  reset(cut == 0 ? 0 : request.slot_count);
  if (message.size() < get_bytes().size() || cut > request.max_cut)
    throw std::runtime_error("invalid answer to a request for digests");
  std::memcpy(words_.data(), message.data(), get_bytes().size());
}

std::span<RowDigests::Digest> RowDigests::reset(std::uint32_t slot_count) {
  words_.resize(kHeaderWordCount + slot_count);
  set_header({});
  return std::span(words_).subspan(kHeaderWordCount);
}

RowDigestReader::Version RowDigestReader::get_version() const {
  const replica::ReplicaState& state = follower_.state;
  return {state.get_slot_version(), state.get_lost_tail_count(), rows_.share_policy(), state.get_log_epoch()};
}

BatchIndex RowDigestReader::find_cut() const {
  const replica::ReplicaState& state = follower_.state;
  // The commit index is read first: without a lost tail, it is of the log that the rows have.
  const BatchIndex committed_batch = follower_.dispatcher.get_committed_batch();
  const BatchIndex cut = std::min(committed_batch, state.get_applied_batch());
  const bool is_usable = !state.has_lost_tail() && state.get_status() == group::StateStatus::kReady;
  return is_usable && state.get_log_epoch() != 0 ? cut : 0;
}

bool RowDigestReader::try_read(const DigestRequest& request, RowDigests& result) {
  if (!start_) {
    start_ = Start{get_version(), std::min(find_cut(), request.max_cut)};
    if (follower_.state.is_writing()) start_->have_inputs_ended = primary_.watch_running_inputs();
  }
  if (start_->have_inputs_ended && !start_->have_inputs_ended()) return false;
  const Start start = *std::exchange(start_, std::nullopt);
  RowDigests::Header header;
  const auto read_table = [&]<class Table>(const Table& table, std::uint32_t end_slot) {
    if constexpr (!std::same_as<Table, nat::CounterTable>) {
      compute_row_digests(table, end_slot, request, start.cut, result.reset(request.slot_count));
      header = {.identity = {start.version.epoch, start.version.policy->get_batch(),
                             start.version.policy->get_data().slot_numbering_id},
                .cut = start.cut,
                .min_cut = follower_.state.get_undo_limit(),
                .copy_batch = follower_.state.get_copy_batch(),
                .end_slot = end_slot};
    }
  };
  if (start.cut != 0 && start.version.policy)
    follower_.state.read_rows(start.version.slots.identity,
                              [&] { rows_.visit_table(request.table_index, read_table); });
  if (header.cut == 0 || follower_.state.has_lost_tail() || get_version() != start.version) {
    result.reset(0);
  } else {
    result.set_header(header);
  }
  return true;
}

}  // namespace ftnat::transfer
