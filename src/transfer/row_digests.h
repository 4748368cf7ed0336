// The digests by which nodes compare their rows, and the protocol for them: on a bulk channel that stays
// open, each DigestRequest is answered with the bytes of a RowDigests.
//
// A reading is as of one committed batch, its *cut*, although the writers go on: a row that has changed since
// the cut has no digest. So it needs no pre-image, and costs the writers nothing.
//
// Example: node a has applied batch 105 and node b batch 103, which becomes the cut. Both leave out the few
// rows that they have changed since, and each other row must have the same digest on both.
#pragma once

#include "transfer/snapshot_source.h"

namespace ftnat::transfer {

// The first byte of a DigestRequest.
constexpr std::uint8_t kDigestChannelTag = 6;

struct DigestRequest {
  static constexpr std::uint32_t kMaxSlotCount = 1 << 17;  // About a millisecond of work.

  std::uint8_t tag = kDigestChannelTag;
  std::uint8_t table_index = 0;
  std::uint16_t reserved = 0;
  NodeIndex sender = 0;
  std::uint32_t first_slot = 0;
  std::uint32_t slot_count = 0;
  std::uint64_t seed = 0;  // Of the digests. A difference that one seed hides shows with the next.
  BatchIndex max_cut = 0;

  // Throws std::runtime_error if it is invalid. Ignores what a later release appends.
  static DigestRequest parse(Bytes message);
};
static_assert(sizeof(DigestRequest) == 32);

// Nodes with equal identities have the same committed batches, and number their rows alike.
struct LogIdentity {
  Epoch epoch = 0;  // Of the log's end.
  BatchIndex policy_batch = 0;
  std::uint32_t slot_numbering_id = 0;
  std::uint32_t reserved = 0;
  bool operator==(const LogIdentity&) const = default;
};

// The header, and then a digest for each requested slot unless the cut is 0.
class RowDigests {
 public:
  using Digest = std::uint16_t;
  static constexpr Digest kChanged = 0;  // Since the cut.

  struct Header {
    LogIdentity identity;
    BatchIndex cut = 0;  // 0: the node has no usable rows now.
    // The last snapshot that replaced rows. It does not say which of them changed since an earlier cut.
    BatchIndex min_cut = 0;
    BatchIndex copy_batch = 0;   // See ReplicaState::get_copy_batch().
    std::uint32_t end_slot = 0;  // Of the node's table.
    std::uint32_t reserved = 0;
  };

  // Throws std::runtime_error unless `message` answers `request`.
  void assign(Bytes message, const DigestRequest& request);
  // Returns the digests, to be filled in.
  std::span<Digest> reset(std::uint32_t slot_count);
  void set_header(const Header& header) { std::memcpy(words_.data(), &header, sizeof header); }

  [[nodiscard]] Header get_header() const { return load_unaligned<Header>(get_bytes().data()); }
  [[nodiscard]] std::span<const Digest> get_digests() const {
    return std::span(words_).subspan(kHeaderWordCount);
  }
  [[nodiscard]] Bytes get_bytes() const {
    return {reinterpret_cast<const std::uint8_t*>(words_.data()), words_.size() * sizeof(Digest)};
  }

 private:
  static constexpr std::size_t kHeaderWordCount = sizeof(Header) / sizeof(Digest);

  std::vector<Digest> words_ = std::vector<Digest>(kHeaderWordCount);
};
static_assert(sizeof(RowDigests::Header) == 56);

// Takes one reading at a time from a running node, primary or replica.
class RowDigestReader {
 public:
  RowDigestReader(nat::NatState& rows, const LogFollower& follower, PrimaryCuts& primary)
      : rows_(rows), follower_(follower), primary_(primary) {}

  // The latest cut that a reading could have now, or 0.
  [[nodiscard]] BatchIndex find_cut() const;
  // Returns false while a primary's workers may still write the rows of the cut. The call must then be
  // repeated.
  bool try_read(const DigestRequest& request, RowDigests& result);
  void cancel_reading() { start_.reset(); }

 private:
  // What must not change during a reading.
  struct Version {
    replica::SlotVersion slots;
    std::uint64_t lost_tail_count = 0;
    std::shared_ptr<const nat::Policy> policy;
    Epoch epoch = 0;
    bool operator==(const Version&) const = default;
  };
  struct Start {
    Version version;
    BatchIndex cut = 0;
    std::function<bool()> have_inputs_ended;  // Empty on a replica.
  };

  [[nodiscard]] Version get_version() const;

  nat::NatState& rows_;
  const LogFollower& follower_;
  PrimaryCuts& primary_;
  std::optional<Start> start_;
};

}  // namespace ftnat::transfer
