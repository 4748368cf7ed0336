// The contents of a log file: batches, and *packed units* that each stand for consecutive batches in fewer
// bytes (docs/internals/disk-format.md, journal/packed-log.md).
//
// Packing divides the batches into *items* of a few words, such as a record. Items with the same layout have
// one *shape*. A shape stores its first item, and of the others only the *fields*: the runs of bits in which
// they differ from it. Unpacking knows nothing of batches or records.
//
// Example: the expiries of one write differ in 21 bits of the subscriber, 27 of the slot and some of two
// sequence numbers. Each then takes about 10 bytes instead of 24, with the byte that names its shape.
#pragma once

#include <array>
#include <vector>

#include "base/memory.h"
#include "log/batch.h"

namespace ftnat::recovery {

class LogPacker {
 public:
  // A shorter write costs a disk little more than its sync.
  static constexpr std::size_t kMinPackedBytes = std::size_t{64} << 10;

  // Returns what a log file stores of consecutive batches, which is never longer than they are. It is valid
  // until the next call, and as long as `batches`. The last batch is not packed, so that an intact batch
  // follows any packed unit that was synced, and a reader can tell its corruption from a torn write.
  Bytes pack_batches(Bytes batches);

 private:
  struct Shape {
    std::size_t word_count = 0;
    std::vector<std::uint32_t> item_offsets;  // In the batches of the unit.
  };

  // Writes a packed unit, or else a copy of the batches, at that offset of output_. Returns its end offset.
  std::size_t write_unit(Bytes batches, log::BatchHeader last_header, std::size_t offset);
  // Each of these two returns false if the items have too many shapes.
  bool divide_batches(Bytes batches);
  bool add_item(std::size_t offset, std::size_t word_count, std::uint64_t layout_key);
  // Returns the end of the unit's body, which it writes to `output`.
  std::uint8_t* write_body(Bytes batches, std::uint8_t* output) const;

  std::vector<std::uint8_t> output_;
  // These are of one unit.
  std::array<Shape, UINT8_MAX> shapes_;
  std::size_t shape_count_ = 0;
  std::vector<std::uint8_t> shape_numbers_;  // By the hash of a layout: 1 + the shape's index, or 0.
  std::vector<std::uint8_t> item_shapes_;
};

// The batches of a log file, up to its first torn or corrupt unit. They are valid as long as this object and
// the file's bytes.
class ParsedLog {
 public:
  explicit ParsedLog(Bytes bytes) { parse_bytes(bytes); }
  ParsedLog() = default;

  // Replaces the batches with those of `bytes`, and reuses their memory.
  void parse_bytes(Bytes bytes);

  [[nodiscard]] std::span<const log::BatchView> get_batches() const { return batches_; }
  // From that unit on.
  [[nodiscard]] Bytes get_invalid_bytes() const { return invalid_bytes_; }

 private:
  bool add_packed_batches(Bytes unit, MutableBytes output);

  std::optional<MemoryRegion> unpacked_bytes_;
  std::size_t committed_bytes_ = 0;  // Of those.
  std::vector<log::BatchView> batches_;
  Bytes invalid_bytes_;
};

}  // namespace ftnat::recovery
