#include "log/batch_log.h"

#include "base/errors.h"

namespace ftnat::log {
namespace {

// The index has one element for this many bytes of capacity. Smaller batches fill the index first.
constexpr std::size_t kBytesPerIndexElement = 256;

}  // namespace

BatchLog::BatchLog(std::size_t capacity_bytes)
    : bytes_(capacity_bytes / kLogWordBytes * kLogWordBytes),
      offsets_(capacity_bytes / kBytesPerIndexElement + 2) {}

void BatchLog::set_capacity_bytes(std::size_t capacity_bytes) {
  FTNAT_ASSERT(get_appended_bytes() == 0);
  BatchLog other(capacity_bytes);
  bytes_.swap(other.bytes_);
  offsets_.swap(other.offsets_);
}

void BatchLog::prefault() const {
  bytes_.prefault();
  offsets_.prefault();
}

void BatchLog::reset(LogPosition position) {
  position_ = position;
  evicted_position_ = position;
  branch_id_ = 0;
  recovery_batch_ = 0;
  release_batches(position.batch);
  last_batch_.store(position.batch, std::memory_order_release);  // Release: as in publish().
}

void BatchLog::truncate_after(BatchIndex last_batch) {
  FTNAT_ASSERT(last_batch >= get_evictable_batch() && last_batch <= position_.batch);
  position_ = find_position(last_batch);
  last_batch_.store(last_batch, std::memory_order_release);  // Release: as in publish().
}

MutableBytes BatchLog::reserve(std::size_t size_bytes) {
  const std::size_t capacity = bytes_.size();
  if (size_bytes > capacity) return {};
  std::uint64_t offset = get_appended_bytes();
  if (offset % capacity + size_bytes > capacity) offset += capacity - offset % capacity;
  for (BatchIndex first = get_first_batch(); first <= position_.batch; first = get_first_batch()) {
    const bool has_bytes = offset + size_bytes - offsets_[first.get_value() % offsets_.size()] <= capacity;
    const bool has_index = position_.batch + 1 - first < offsets_.size();
    if (has_bytes && has_index) break;
    if (first > get_evictable_batch()) {
      is_full_.store(true, std::memory_order_relaxed);  // Relaxed, here and below: see is_full().
      return {};
    }
    evicted_position_ = get_batch(first).get_header().position;
  }
  is_full_.store(false, std::memory_order_relaxed);
  reserved_offset_ = offset;
  return {&bytes_[offset % capacity], size_bytes};
}

void BatchLog::publish() {
  const BatchHeader header = BatchView(&bytes_[reserved_offset_ % bytes_.size()]).get_header();
  FTNAT_ASSERT(header.position.batch == position_.batch + 1);
  FTNAT_ASSERT(header.position.epoch >= position_.epoch);
  position_ = header.position;
  branch_id_ = header.get_branch_id();
  if (header.follows_recovery()) recovery_batch_ = position_.batch;
  offsets_[position_.batch.get_value() % offsets_.size()] = reserved_offset_;
  end_offset_.store(reserved_offset_ + header.size_bytes, std::memory_order_relaxed);  // Published below.
  last_batch_.store(position_.batch, std::memory_order_release);  // Release: publishes the batch's bytes.
}

bool BatchLog::append(BatchView batch) {
  const Bytes source = batch.get_bytes();
  const MutableBytes destination = reserve(source.size());
  if (destination.empty()) return false;
  std::memcpy(destination.data(), source.data(), source.size());
  publish();
  return true;
}

bool BatchLog::can_extend(LogPosition position) const {
  return position.batch <= position_.batch && find_position(position.batch) == position;
}

std::optional<LogPosition> BatchLog::find_shared_limit(LogPosition end) const {
  if (evicted_position_.epoch > end.epoch || evicted_position_.batch > end.batch) return std::nullopt;
  BatchIndex low = evicted_position_.batch;
  for (BatchIndex high = std::min(end.batch, position_.batch); low < high;) {
    const BatchIndex middle = high - (high - low) / 2;
    if (find_position(middle).epoch <= end.epoch) {
      low = middle;
    } else {
      high = middle - 1;
    }
  }
  return find_position(low);
}

std::uint64_t BatchLog::count_bytes_after(BatchIndex index) const {
  if (index >= get_last_batch()) return 0;
  return get_appended_bytes() - offsets_[(index + 1).get_value() % offsets_.size()];
}

double BatchLog::compute_fill_after(BatchIndex index) const {
  const BatchIndex batch_count = std::max(get_last_batch(), index) - index;
  return std::max(static_cast<double>(count_bytes_after(index)) / static_cast<double>(bytes_.size()),
                  static_cast<double>(batch_count.get_value()) / static_cast<double>(offsets_.size()));
}

bool BatchLog::is_half_full_after(BatchIndex index) const {
  index = std::max(index, evicted_position_.batch);
  return position_.batch > index + offsets_.size() / 2 || count_bytes_after(index) > bytes_.size() / 2;
}

}  // namespace ftnat::log
