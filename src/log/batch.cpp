#include "log/batch.h"

#include <xxhash.h>

#include <algorithm>

namespace ftnat::log {
namespace {

std::uint64_t compute_checksum(Bytes batch) {
  const Bytes covered = batch.subspan(sizeof(BatchHeader::checksum));
  return XXH3_64bits(covered.data(), covered.size());
}

bool has_valid_records(Bytes segment) {
  while (!segment.empty()) {
    const std::size_t size_bytes = load_unaligned<RecordHeader>(segment.data()).word_count * kLogWordBytes;
    if (size_bytes == 0 || size_bytes > segment.size()) return false;
    segment = segment.subspan(size_bytes);
  }
  return true;
}

bool has_valid_segments(Bytes body) {
  while (!body.empty()) {
    const std::size_t size_bytes = load_unaligned<SegmentHeader>(body.data()).size_bytes;
    body = body.subspan(sizeof(SegmentHeader));
    if (size_bytes % kLogWordBytes != 0 || size_bytes > body.size()) return false;
    if (!has_valid_records(body.first(size_bytes))) return false;
    body = body.subspan(size_bytes);
  }
  return true;
}

}  // namespace

std::optional<BatchView> BatchView::parse(Bytes bytes) {
  if (bytes.size() < sizeof(BatchHeader)) return std::nullopt;
  const BatchView batch(bytes.data());
  const BatchHeader header = batch.get_header();
  if (header.version < kOldestParsedFormatVersion || header.version > kLogFormatVersion ||
      header.size_bytes < sizeof(BatchHeader) || header.size_bytes > bytes.size() ||
      header.size_bytes % kLogWordBytes != 0 || header.checksum != compute_checksum(batch.get_bytes())) {
    return std::nullopt;
  }
  const bool is_valid = header.kind == BatchKind::kPolicy ||
                        (header.kind == BatchKind::kRecords && has_valid_segments(batch.get_body()));
  return is_valid ? std::optional(batch) : std::nullopt;
}

void finish_batch(BatchHeader header, MutableBytes batch) {
  header.size_bytes = batch.size();
  std::memcpy(batch.data(), &header, sizeof header);
  header.checksum = compute_checksum(batch);
  std::memcpy(batch.data(), &header.checksum, sizeof header.checksum);
}

std::vector<std::uint8_t> build_batch(const BatchHeader& header, Bytes body) {
  const std::size_t word_count = (body.size() + kLogWordBytes - 1) / kLogWordBytes;
  std::vector<std::uint8_t> batch(sizeof header + word_count * kLogWordBytes);
  std::copy(body.begin(), body.end(), batch.begin() + sizeof header);
  finish_batch(header, batch);
  return batch;
}

}  // namespace ftnat::log
