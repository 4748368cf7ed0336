#include "recovery/log_file.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>

#include "base/copy_bytes.h"
#include "nat/records.h"

namespace ftnat::recovery {
namespace {

using log::kLogWordBytes;

constexpr log::BatchKind kPackedKind{2};
constexpr std::uint16_t kFirstPackedVersion = 5;
// The batches of a unit stay in the second-level cache while it is packed or unpacked.
constexpr std::size_t kUnitBatchBytes = std::size_t{256} << 10;
constexpr std::size_t kMaxItemWordCount = 32;
// Traffic counts repeat their layout after this many words. Everything but state records is divided so.
constexpr std::size_t kPlainItemWordCount = 3;
constexpr unsigned kLayoutHashBitCount = 9;
constexpr unsigned kMaxFieldBitCount = 56;  // A field at any bit offset is within one unaligned word.

// Follows the BatchHeader of a packed unit.
struct PackedHeader {
  std::uint32_t batch_bytes;
  std::uint32_t item_count;
  std::uint32_t shape_count;
};

// Precedes the fields of one word of a shape.
struct ShapeWord {
  std::uint64_t first_value;
  std::uint64_t field_bits;
};

// What a unit may exceed its batches by: the shapes, each field's last byte, and a byte for each item.
constexpr std::size_t get_max_unit_bytes(std::size_t batch_bytes) {
  return sizeof(log::BatchHeader) + sizeof(PackedHeader) + batch_bytes + batch_bytes / kLogWordBytes +
         UINT8_MAX * (1 + kMaxItemWordCount * (sizeof(ShapeWord) + 32)) + 2 * kLogWordBytes;
}

// Calls visit(shift, bit_count) for each field, from the lowest.
template <class Visitor>
void visit_fields(std::uint64_t field_bits, Visitor visit) {
  while (field_bits != 0) {
    const unsigned shift = std::countr_zero(field_bits);
    const unsigned bit_count = std::min<unsigned>(std::countr_one(field_bits >> shift), kMaxFieldBitCount);
    visit(shift, bit_count);
    field_bits ^= ((std::uint64_t{1} << bit_count) - 1) << shift;
  }
}

// Each field costs a pass over the items, so two with a gap of one or two bits become one.
std::uint64_t close_gaps(std::uint64_t bits) {
  return bits | (bits << 1 & (bits >> 1 | bits >> 2)) | (bits << 2 & bits >> 1);
}

// Writes one field of the words at `words` + each offset, and up to a word beyond the end that it returns.
std::uint8_t* write_field(const std::uint8_t* words, std::span<const std::uint32_t> offsets, unsigned shift,
                          unsigned bit_count, std::uint8_t* output) {
  const std::uint64_t mask = (std::uint64_t{1} << bit_count) - 1;
  std::uint64_t pending_bits = 0;
  unsigned pending_count = 0;
  for (const std::uint32_t offset : offsets) {
    pending_bits |= (load_unaligned<std::uint64_t>(words + offset) >> shift & mask) << pending_count;
    std::memcpy(output, &pending_bits, sizeof pending_bits);
    pending_count += bit_count;
    output += pending_count / 8;
    pending_bits >>= pending_count & ~7U;
    pending_count %= 8;
  }
  *output = static_cast<std::uint8_t>(pending_bits);
  return output + (pending_count != 0 ? 1 : 0);
}

// Sets those bits, which are zero. It reads up to a word beyond the field's end.
void read_field(const std::uint8_t* input, unsigned shift, unsigned bit_count,
                std::span<const std::uint32_t> offsets, std::uint8_t* words) {
  const std::uint64_t mask = (std::uint64_t{1} << bit_count) - 1;
  std::size_t position = 0;
  for (const std::uint32_t offset : offsets) {
    const std::uint64_t value = load_unaligned<std::uint64_t>(input + position / 8) >> position % 8 & mask;
    const std::uint64_t word = load_unaligned<std::uint64_t>(words + offset) | value << shift;
    std::memcpy(words + offset, &word, sizeof word);
    position += bit_count;
  }
}

// Returns false unless `body`, which follows the PackedHeader, describes exactly the bytes of `output`.
bool unpack_items(const PackedHeader& header, Bytes body, MutableBytes output) {
  if (header.shape_count > UINT8_MAX ||
      body.size() < std::size_t{header.shape_count} + header.item_count + kLogWordBytes)
    return false;
  body = body.first(body.size() - kLogWordBytes);  // read_field() may read that word.
  const Bytes word_counts = body.first(header.shape_count);
  std::vector<std::vector<std::uint32_t>> item_offsets(header.shape_count);
  std::size_t end_offset = 0;
  for (const std::uint8_t shape : body.subspan(header.shape_count, header.item_count)) {
    if (shape >= header.shape_count || word_counts[shape] == 0) return false;
    item_offsets[shape].push_back(end_offset);
    end_offset += word_counts[shape] * kLogWordBytes;
  }
  if (end_offset != output.size()) return false;
  body = body.subspan(std::size_t{header.shape_count} + header.item_count);
  for (std::size_t shape = 0; shape < word_counts.size(); ++shape) {
    const std::span<const std::uint32_t> offsets = item_offsets[shape];
    if (offsets.empty()) return false;
    for (std::size_t index = 0; index < word_counts[shape]; ++index) {
      if (body.size() < sizeof(ShapeWord)) return false;
      const auto word = load_unaligned<ShapeWord>(body.data());
      body = body.subspan(sizeof word);
      std::uint8_t* const words = &output[index * kLogWordBytes];
      const std::uint64_t common_bits = word.first_value & ~word.field_bits;
      std::memcpy(words + offsets[0], &word.first_value, kLogWordBytes);
      for (const std::uint32_t offset : offsets.subspan(1))
        std::memcpy(words + offset, &common_bits, kLogWordBytes);
      bool is_valid = true;
      visit_fields(word.field_bits, [&](unsigned shift, unsigned bit_count) {
        const std::size_t size_bytes = ((offsets.size() - 1) * bit_count + 7) / 8;
        is_valid = is_valid && size_bytes <= body.size();
        if (!is_valid) return;
        read_field(body.data(), shift, bit_count, offsets.subspan(1), words);
        body = body.subspan(size_bytes);
      });
      if (!is_valid) return false;
    }
  }
  return true;
}

// The unit at the front of `bytes` as far as its header tells, or nothing.
Bytes get_first_unit(Bytes bytes) {
  if (bytes.size() < sizeof(log::BatchHeader)) return {};
  const std::size_t size_bytes = load_unaligned<log::BatchHeader>(bytes.data()).size_bytes;
  const bool is_valid =
      size_bytes >= sizeof(log::BatchHeader) && size_bytes <= bytes.size() && size_bytes % kLogWordBytes == 0;
  return is_valid ? bytes.first(size_bytes) : Bytes();
}

// Empty unless `unit` is an intact packed one.
std::optional<PackedHeader> parse_packed_header(Bytes unit) {
  if (unit.size() < sizeof(log::BatchHeader) + sizeof(PackedHeader)) return std::nullopt;
  const auto header = load_unaligned<log::BatchHeader>(unit.data());
  const Bytes covered = unit.subspan(sizeof header.checksum);
  if (header.kind != kPackedKind || header.version < kFirstPackedVersion ||
      header.version > log::kLogFormatVersion ||
      header.checksum != XXH3_64bits(covered.data(), covered.size()))
    return std::nullopt;
  const auto packed = load_unaligned<PackedHeader>(&unit[sizeof header]);
  const bool has_possible_size = packed.batch_bytes != 0 && packed.batch_bytes % kLogWordBytes == 0 &&
                                 packed.batch_bytes <= unit.size() * kMaxItemWordCount * kLogWordBytes;
  return has_possible_size ? std::optional(packed) : std::nullopt;
}

}  // namespace

Bytes LogPacker::pack_batches(Bytes batches) {
  if (batches.size() < kMinPackedBytes) return batches;
  std::size_t output_bytes = 0;
  std::size_t unit_bytes = 0;  // Of the batches at the front that the next unit has so far.
  log::BatchHeader last_header;
  for (bool is_last = false; !is_last;) {
    const auto header = load_unaligned<log::BatchHeader>(&batches[unit_bytes]);
    is_last = unit_bytes + header.size_bytes == batches.size();
    const bool is_full = unit_bytes >= kUnitBatchBytes && batches.size() - unit_bytes >= kMinPackedBytes;
    if (unit_bytes != 0 && (is_last || is_full)) {
      output_bytes = write_unit(batches.first(unit_bytes), last_header, output_bytes);
      batches = batches.subspan(std::exchange(unit_bytes, 0));
    }
    unit_bytes += header.size_bytes;
    last_header = header;
  }
  output_.resize(std::max(output_.size(), output_bytes + batches.size()));
  return {output_.data(), copy_bytes(batches, &output_[output_bytes])};
}

std::size_t LogPacker::write_unit(Bytes batches, log::BatchHeader last_header, std::size_t offset) {
  output_.resize(std::max(output_.size(), offset + get_max_unit_bytes(batches.size())));
  std::uint8_t* const unit = &output_[offset];
  const std::size_t unit_bytes =
      divide_batches(batches) ? write_body(batches, unit + sizeof last_header) - unit : batches.size();
  if (unit_bytes >= batches.size()) return copy_bytes(batches, unit) - output_.data();
  last_header.kind = kPackedKind;
  log::finish_batch(last_header, {unit, unit_bytes});
  return offset + unit_bytes;
}

[[gnu::always_inline]] inline bool LogPacker::add_item(std::size_t offset, std::size_t word_count,
                                                       std::uint64_t layout_key) {
  // Two layouts with one hash share a shape, which only has more fields for it.
  std::uint8_t& number = shape_numbers_[(word_count - 1) << kLayoutHashBitCount |
                                        layout_key * 0x9E3779B97F4A7C15ULL >> (64 - kLayoutHashBitCount)];
  if (number == 0) [[unlikely]] {
    if (shape_count_ == shapes_.size()) return false;
    shapes_[shape_count_].word_count = word_count;
    shapes_[shape_count_].item_offsets.clear();
    number = ++shape_count_;
  }
  const std::uint8_t index = number - 1;
  shapes_[index].item_offsets.push_back(offset);
  item_shapes_.push_back(index);
  return true;
}

bool LogPacker::divide_batches(Bytes batches) {
  // A record's type, size and parts, and the flags above its subscriber.
  constexpr std::uint64_t kLayoutBits = UINT32_MAX | ~std::uint64_t{0} << (32 + nat::kSubscriberBitCount);
  enum LayoutKey : std::uint8_t { kBatchHeaderKey, kFirstWordKey, kPlainKey };
  shape_count_ = 0;
  shape_numbers_.assign(kMaxItemWordCount << kLayoutHashBitCount, 0);
  item_shapes_.clear();
  bool has_shapes = true;
  std::size_t offset = 0;
  const auto add_words = [&](std::size_t word_count, std::uint64_t layout_key) {
    has_shapes &= add_item(offset, word_count, layout_key);
    offset += word_count * kLogWordBytes;
  };
  const auto add_plain_words = [&](std::size_t word_count) {
    for (; word_count > kPlainItemWordCount; word_count -= kPlainItemWordCount)
      add_words(kPlainItemWordCount, kPlainKey);
    if (word_count != 0) add_words(word_count, kPlainKey + 1);
  };
  while (offset < batches.size() && has_shapes) {
    const log::BatchView batch(&batches[offset]);
    add_words(sizeof(log::BatchHeader) / kLogWordBytes, kBatchHeaderKey);
    if (batch.get_header().kind != log::BatchKind::kRecords)
      add_plain_words(batch.get_body().size() / kLogWordBytes);
    batch.visit_segments([&](Bytes segment) {
      add_words(sizeof(log::SegmentHeader) / kLogWordBytes, kBatchHeaderKey);
      log::visit_records(segment, [&](std::uint8_t type, Bytes record) {
        const std::size_t word_count = record.size() / kLogWordBytes;
        if (nat::is_state_record(type) && word_count <= kMaxItemWordCount)
          return add_words(word_count, load_unaligned<std::uint64_t>(record.data()) & kLayoutBits);
        add_words(1, kFirstWordKey);
        add_plain_words(word_count - 1);
      });
    });
  }
  return has_shapes;
}

std::uint8_t* LogPacker::write_body(Bytes batches, std::uint8_t* const output) const {
  const auto shapes = std::span(shapes_).first(shape_count_);
  const PackedHeader header{static_cast<std::uint32_t>(batches.size()),
                            static_cast<std::uint32_t>(item_shapes_.size()),
                            static_cast<std::uint32_t>(shapes.size())};
  std::uint8_t* end = copy_bytes(get_object_bytes(header), output);
  for (const Shape& shape : shapes) *end++ = shape.word_count;
  end = copy_bytes(item_shapes_, end);
  for (const Shape& shape : shapes) {
    const auto offsets = std::span(shape.item_offsets).subspan(1);
    for (std::size_t index = 0; index < shape.word_count; ++index) {
      const std::uint8_t* const words = &batches[index * kLogWordBytes];
      const auto first_value = load_unaligned<std::uint64_t>(words + shape.item_offsets[0]);
      std::uint64_t changed_bits = 0;
      for (const std::uint32_t offset : offsets)
        changed_bits |= load_unaligned<std::uint64_t>(words + offset) ^ first_value;
      const ShapeWord word{first_value, close_gaps(changed_bits)};
      end = copy_bytes(get_object_bytes(word), end);
      visit_fields(word.field_bits, [&](unsigned shift, unsigned bit_count) {
        end = write_field(words, offsets, shift, bit_count, end);
      });
    }
  }
  // Up to a whole word, and one more.
  return std::fill_n(end, (kLogWordBytes - (end - output) % kLogWordBytes) % kLogWordBytes + kLogWordBytes,
                     0);
}

void ParsedLog::parse_bytes(Bytes bytes) {
  batches_.clear();
  invalid_bytes_ = bytes;
  // The first pass finds the size of the one buffer that all units are unpacked into.
  std::vector<std::pair<Bytes, std::size_t>> units;  // Each with the size of its batches if it is packed.
  std::size_t total_bytes = 0;
  for (Bytes unit = get_first_unit(bytes); !unit.empty(); unit = get_first_unit(bytes)) {
    const auto header = parse_packed_header(unit);
    if (!header && !log::BatchView::parse(unit)) break;
    total_bytes += units.emplace_back(unit, header ? header->batch_bytes : 0).second;
    bytes = bytes.subspan(unit.size());
  }
  if (total_bytes > (unpacked_bytes_ ? unpacked_bytes_->size() : 0)) {
    committed_bytes_ = 0;
    unpacked_bytes_.emplace(2 * total_bytes);  // Room for a later call.
  }
  if (total_bytes > committed_bytes_)
    unpacked_bytes_->prefault(total_bytes, std::exchange(committed_bytes_, total_bytes));
  std::uint8_t* output = unpacked_bytes_ ? unpacked_bytes_->data() : nullptr;
  for (const auto& [unit, batch_bytes] : units) {
    if (batch_bytes == 0) {
      batches_.emplace_back(unit.data());
    } else if (!add_packed_batches(unit, {std::exchange(output, output + batch_bytes), batch_bytes})) {
      return;
    }
    invalid_bytes_ = invalid_bytes_.subspan(unit.size());
  }
}

bool ParsedLog::add_packed_batches(Bytes unit, MutableBytes output) {
  const Bytes body = unit.subspan(sizeof(log::BatchHeader));
  if (!unpack_items(load_unaligned<PackedHeader>(body.data()), body.subspan(sizeof(PackedHeader)), output))
    return false;
  for (Bytes bytes = output; !bytes.empty(); bytes = bytes.subspan(batches_.back().get_bytes().size())) {
    const auto batch = log::BatchView::parse(bytes);
    if (!batch) return false;
    batches_.push_back(*batch);
  }
  return true;
}

}  // namespace ftnat::recovery
