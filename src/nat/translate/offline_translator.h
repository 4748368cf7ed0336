// The whole packet path on a StandaloneNat, with frames in ordinary memory: for captures and tests.
#pragma once

#include "nat/translate/standalone.h"
#include "nat/translate/translator.h"

namespace ftnat::nat {

struct EmittedFrame {
  std::vector<std::uint8_t> bytes;
  Side side = Side::kInside;  // The side that it leaves by.
  bool is_generated = false;  // An ICMP error about the input packet.
};

// What one input caused. A fragment can release or evict earlier ones.
struct TranslationResult {
  std::vector<EmittedFrame> frames;
  std::vector<packet::DropReason> drops;
};

class OfflineTranslator : private FrameSink {
 public:
  // `nat` has a policy and has seen no time after start_ms.
  OfflineTranslator(StandaloneNat& nat, std::uint64_t seed, GroupTimeMs start_ms = 0,
                    std::size_t fragment_shard_count = FragmentCache::kShardCount);

  // Advances the clock, expiring state on the way as a running node would.
  void advance_time(GroupTimeMs duration_ms);
  [[nodiscard]] GroupTimeMs get_time() const { return now_; }

  // `bytes` is an Ethernet frame of at most UINT16_MAX bytes that arrives on `side`.
  TranslationResult translate(Bytes bytes, Side side);
  // Deletes the fragments that still wait for their first fragment, and returns their count.
  std::size_t flush_fragments() { return fragments_.clear(); }

 private:
  void emit(Frame frame) override;
  void count_traffic(std::uint32_t subscriber, Side side, std::uint16_t ip_length) override {
    nat_.get_executor().count_traffic(subscriber, side, ip_length);
  }
  void drop(Frame frame, packet::DropReason reason) override;
  void discard(Frame frame) override;
  void count_drop(packet::DropReason reason) override { result_.drops.push_back(reason); }
  std::optional<Frame> allocate() override { return create_frame(UINT16_MAX); }
  Frame create_frame(std::uint16_t length);

  StandaloneNat& nat_;
  GroupTimeMs now_;
  FragmentCache fragments_;
  Translator translator_;
  std::vector<std::unique_ptr<std::uint8_t[]>> buffers_;  // By Frame::handle; null once consumed.
  TranslationResult result_;
};

}  // namespace ftnat::nat
