#include "bench/traffic/ipv6_network.h"

#include "base/memory.h"
#include "bench/traffic/ipv6_frames.h"

namespace ftnat::bench {
namespace {

class alignas(2 * kCacheLineBytes) Ipv6Link final : public port::NetworkLink {
 public:
  Ipv6Link(port::NetworkLink& link, const Ipv6Plan& plan) : link_(link), plan_(plan) {}

  // An IPv6 frame starts in the cache line before the buffer.
  void acquire(std::span<port::OfferedFrame> frames) override {
    link_.acquire(frames);
    for (const port::OfferedFrame& offered : frames) {
      if (offered.frame.data != nullptr) prefetch_for_write(offered.frame.data - 1);
    }
  }

  void send(std::span<const port::OfferedFrame> frames) override {
    sent_.assign(frames.begin(), frames.end());
    for (port::OfferedFrame& offered : sent_) {
      if (offered.frame.data != nullptr) convert_sent_frame(plan_, offered.frame);
    }
    link_.send(sent_);
  }

  std::span<const port::EmittedFrame> receive() override {
    constexpr std::size_t kLookaheadCount = 12;
    const std::span<const port::EmittedFrame> frames = link_.receive();
    received_.assign(frames.begin(), frames.end());
    for (std::size_t index = 0; index < frames.size() + kLookaheadCount; ++index) {
      if (index < frames.size()) {
        prefetch_for_write(frames[index].frame.data);
        prefetch_for_write(frames[index].frame.data + kCacheLineBytes - 1);
      }
      if (index >= kLookaheadCount) convert_emitted_frame(plan_, received_[index - kLookaheadCount].frame);
    }
    return received_;
  }

  [[nodiscard]] bool is_backlogged() override { return link_.is_backlogged(); }

 private:
  port::NetworkLink& link_;
  const Ipv6Plan plan_;
  std::vector<port::OfferedFrame> sent_;
  std::vector<port::EmittedFrame> received_;
};

}  // namespace

Ipv6Network::Ipv6Network(port::RingNetwork& ring, std::size_t link_count, const Ipv6Plan& plan)
    : ring_(ring) {
  for (std::size_t index = 0; index < link_count; ++index)
    links_.push_back(std::make_unique<Ipv6Link>(ring.get_link(index), plan));
}

}  // namespace ftnat::bench
