// The external ports that all workers share. Each address has ports 1024 to 65535, cut into blocks. A
// subscriber takes whole blocks from one address, and ports from its own blocks; a port serves one protocol
// at a time.
//
// A block whose last port was freed stays with its subscriber, who may use it again, until its quarantine
// ends (RFC 6888 REQ-8). Only taking and returning a block need the address's lock; the rest needs the
// subscriber's.
//
// `ftnat recover` may resume from a log that has lost its tail, whose ports are still in use at the
// endpoints. So blocks normally come from the low part of an address, its window, and the rest is a reserve
// that the tail cannot have used. During the recovery quarantine (journal/power-loss.md):
//
//   - new blocks come from the reserve;
//   - a block from before the recovery is stale: its free ports are not used while the address has spare
//   blocks;
//   - a stale block that is released is the last choice.
//
// None of this refuses a connection while a port is free.
#pragma once

#include "nat/expiry_schedule.h"
#include "nat/policy.h"
#include "nat/subscriber.h"

namespace ftnat {

struct AddressRow {
  std::uint64_t sequence;  // The number of records that have changed which of its blocks are owned.
};

struct AddressUsage {
  SpinLock lock;
  Relaxed<std::uint32_t> owned_block_count;
  std::uint32_t reserved_block_count;    // Blocks that contain the port of a static mapping.
  std::array<std::uint8_t, 24> padding;  // Gives each address its own cache line.
};

struct BlockRow {
  std::uint32_t owner : 32 - RecoveryQuarantine::kGenerationBitCount;  // 1 + the subscriber; 0: free.
  std::uint32_t generation
      : RecoveryQuarantine::kGenerationBitCount;  // That of the policy when it was taken.
  // Meaningful while no port is in use. For a free block: the end of the recovery quarantine, if it was
  // stale.
  Tick quarantine_end_tick;
};
static_assert(sizeof(BlockRow) == 8 &&
              kMaxSubscriberCount >> (32 - RecoveryQuarantine::kGenerationBitCount) == 0);

struct BlockUsage {
  OptionalIndex next_open_block;
  Relaxed<std::uint16_t> port_count;
  bool is_reserved;
  Relaxed<std::uint64_t> bitmap;  // The ports in use, if the block has at most 64.
};

class PortPool {
 public:
  PortPool(const NatLayout& layout, CaptureSet& captures);

  // Adopts the addresses and static mappings of `policy` in place of those of `previous`, which may be null.
  void install_policy(const Policy& policy, const Policy* previous);
  void prefault(const Policy& policy) const;
  void clear();
  [[nodiscard]] std::size_t estimate_size_bytes(std::size_t address_count) const;

  [[nodiscard]] std::uint32_t get_block_size() const { return block_size_; }
  [[nodiscard]] std::uint32_t get_blocks_per_address() const { return blocks_per_address_; }
  [[nodiscard]] std::uint32_t get_address_count() const { return address_count_.get(); }
  [[nodiscard]] std::uint32_t get_block_count() const { return get_address_count() * blocks_per_address_; }
  [[nodiscard]] std::uint32_t get_address_index(std::uint32_t block) const {
    return block / blocks_per_address_;
  }
  [[nodiscard]] std::uint16_t get_first_port(std::uint32_t block) const {
    return kFirstDynamicPort + block % blocks_per_address_ * block_size_;
  }
  // The block that contains `external`, or kNoIndex.
  [[nodiscard]] std::uint32_t find_block(const Policy& policy, Endpoint external) const;
  // The subscriber that owns `block`, or kNoIndex.
  [[nodiscard]] std::uint32_t get_owner(std::uint32_t block) const {
    return blocks.load(block).row.owner - 1;
  }

  // An address with a free block, or kNoIndex. Takes no lock, so the result is logged as an input.
  [[nodiscard]] std::uint32_t choose_address(std::uint64_t hash) const;
  [[nodiscard]] bool is_available(std::uint32_t address_index) const;
  // A free block of the address, whose lock the caller holds, or kNoIndex.
  [[nodiscard]] std::uint32_t find_free_block(std::uint32_t address_index, std::uint64_t hash,
                                              GroupTimeMs now) const;
  // The same during a recovery quarantine, without the last choice.
  [[nodiscard]] std::uint32_t find_reserve_block(std::uint32_t address_index, GroupTimeMs now) const;
  // Whether the address can afford a block for a subscriber who has free ports in a stale one. Takes no lock,
  // so the result is logged as an input.
  [[nodiscard]] bool has_spare_blocks(std::uint32_t address_index) const;
  // Whether an owned block was taken before the last recovery.
  [[nodiscard]] bool is_stale(std::uint32_t block) const {
    return blocks.load(block).row.generation != policy_->get_recovery().generation;
  }
  // The subscriber's first block on the address with a free port, or kNoIndex.
  [[nodiscard]] std::uint32_t find_open_block(const SubscriberUsage& subscriber, std::uint32_t address_index,
                                              bool skips_stale = false) const;
  // A free port of a block that has one.
  [[nodiscard]] std::uint16_t find_free_port(std::uint32_t block, std::uint64_t hash) const;
  [[nodiscard]] bool is_port_used(std::uint32_t block, std::uint16_t port) const;

  // These four keep the derived state in step with the rows.
  void link_block(SubscriberUsage& subscriber, std::uint32_t block);
  void unlink_block(SubscriberUsage& subscriber, std::uint32_t block);
  void link_port(SubscriberUsage& subscriber, std::uint32_t block, std::uint16_t port);
  void unlink_port(SubscriberUsage& subscriber, std::uint32_t block, std::uint16_t port);

  RowTable<AddressRow, AddressUsage> addresses;
  RowTable<BlockRow, BlockUsage> blocks;
  ExpirySchedule quarantines;  // By block.

 private:
  [[nodiscard]] Relaxed<std::uint64_t>* get_bitmap(std::uint32_t block) const {
    return bitmap_word_count_ == 1 ? &blocks.get_derived(block).bitmap
                                   : &large_bitmaps_[std::size_t{block} * bitmap_word_count_];
  }
  [[nodiscard]] std::size_t count_large_bitmap_words(std::size_t block_count) const {
    return bitmap_word_count_ == 1 ? 0 : block_count * bitmap_word_count_;
  }
  // The blocks of the address that are owned or contain a static mapping.
  [[nodiscard]] std::uint32_t count_used_blocks(std::uint32_t address_index) const;
  [[nodiscard]] std::uint32_t count_window_blocks(std::uint32_t address_index) const;
  [[nodiscard]] std::uint64_t* get_used_blocks(std::uint32_t address_index) const {
    return &used_blocks_[std::size_t{address_index} * address_word_count_];
  }
  void flip_used_bit(std::uint32_t block);
  // The list element that points to the first open block at or after `block`.
  [[nodiscard]] OptionalIndex& find_list_position(SubscriberUsage& subscriber, std::uint32_t block) const;
  void insert_open_block(SubscriberUsage& subscriber, std::uint32_t block) const;
  void remove_open_block(SubscriberUsage& subscriber, std::uint32_t block) const;
  void reserve_static_blocks(const Policy& policy, bool is_reserved);
  void update_availability(std::uint32_t address_index);

  std::uint32_t block_size_;
  std::uint32_t blocks_per_address_;
  std::uint32_t bitmap_word_count_;
  std::uint32_t address_word_count_;
  Relaxed<std::uint32_t> address_count_;
  const Policy* policy_ = nullptr;
  LargeArray<Relaxed<std::uint64_t>> large_bitmaps_;
  // For each address, under its lock: a bit for each block that is owned or contains a static mapping.
  LargeArray<std::uint64_t> used_blocks_;
  LargeArray<std::atomic<std::uint64_t>>
      available_addresses_;  // A bit for each active address with a free block.
};

}  // namespace ftnat
