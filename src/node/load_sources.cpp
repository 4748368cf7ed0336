#include "node/load_sources.h"

#include <numeric>

namespace ftnat {

std::span<const LoadSources::Scope> LoadSources::get_chain(const LoadSample& sample) {
  static constexpr std::array kConnectionChain{Scope::kFlow, Scope::kSubscriber};
  static constexpr std::array kInboundChain{Scope::kSender, Scope::kBlock, Scope::kOutside};
  if (sample.load_class == LoadClass::kConnection) return kConnectionChain;
  return std::span(kInboundChain).first(sample.key.side == Side::kInside ? 1 : kInboundChain.size());
}

[[gnu::always_inline]] inline std::uint64_t LoadSources::hash_source(Scope scope,
                                                                     const LoadSample& sample) const {
  const FlowKey& key = sample.key;
  const bool is_outbound = key.side == Side::kInside;
  std::uint64_t identity = 0;
  if (scope == Scope::kFlow) {
    const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(key);
    return hash_(words[0], words[1]);
  }
  if (scope == Scope::kSubscriber) {
    identity = sample.subscriber;
  } else if (scope == Scope::kSender) {
    identity = (is_outbound ? key.local_address : key.remote_address).value;
  } else if (scope == Scope::kBlock) {
    // A port below the blocks is of a static mapping, and stands for itself.
    const std::uint32_t block =
        key.local_port < kFirstDynamicPort
            ? key.local_port
            : kFirstDynamicPort + (key.local_port - kFirstDynamicPort) / port_block_size_;
    identity = std::uint64_t{key.local_address.value} << 16 | (is_outbound ? 0 : block);
  }
  // A flow key has zeros in these bits.
  const auto kind = static_cast<std::uint64_t>(scope) << 56 | static_cast<std::uint64_t>(sample.load_class)
                                                                  << 52;
  return hash_(identity, kind | (scope == Scope::kSubscriber ? 0 : to_index(key.side)));
}

[[gnu::always_inline]] inline bool LoadSources::is_heavy(Scope scope, const LoadSample& sample) const {
  std::uint32_t divisor = kOtherShareDivisor;
  if (sample.load_class == LoadClass::kConnection) divisor = kConnectionShareDivisor;
  if (sample.load_class == LoadClass::kOpening && scope != Scope::kOutside) divisor = kOpeningShareDivisor;
  return meter_.get_count(hash_source(scope, sample)) >= meter_.get_threshold(divisor);
}

// Each scope is charged with all samples before the next, so that the first burst of a flood finds its
// source.
void LoadSources::add_samples(std::span<const LoadSample> samples) {
  const auto find_heavy_level = [this](const LoadSample& sample, std::size_t level_count) {
    const auto chain = get_chain(sample);
    std::size_t level = 0;
    while (level < std::min(level_count, chain.size()) && !is_heavy(chain[level], sample)) ++level;
    return level;
  };
  for (const LoadSample& sample : samples) meter_.add_to_total(sample.weight);
  constexpr std::size_t kMaxLevelCount = 3;
  for (std::size_t level = 0; level < kMaxLevelCount; ++level) {
    for (const LoadSample& sample : samples) {
      const auto chain = get_chain(sample);
      if (sample.weight != 0 && sample.load_class != LoadClass::kInvalid && level < chain.size() &&
          find_heavy_level(sample, level) == level) {
        meter_.add_to_source(hash_source(chain[level], sample), sample.weight);
      }
    }
  }
  for (const LoadSample& sample : samples) {
    if (sample.weight == 0) continue;
    if (sample.load_class != LoadClass::kInvalid) {
      const auto chain = get_chain(sample);
      const std::size_t level = find_heavy_level(sample, kMaxLevelCount);
      if (level == chain.size()) continue;
      // A header does not name the subscriber of an inbound packet, but it names one of its blocks.
      if (chain[level] == Scope::kSubscriber) {
        meter_.raise_count(hash_source(Scope::kBlock, sample),
                           meter_.get_count(hash_source(Scope::kSubscriber, sample)));
      }
    }
    heavy_weights_[static_cast<std::size_t>(sample.load_class)] += sample.weight;
  }
}

void LoadSources::decay_samples(unsigned shift) {
  meter_.decay_counts(shift);
  for (std::uint32_t& weight : heavy_weights_) weight >>= shift;
}

bool LoadSources::is_heavy(const FlowKey& key, LoadClass load_class) const {
  const LoadSample sample{key, load_class};
  if (load_class == LoadClass::kConnection)
    return is_heavy(Scope::kFlow, sample) || is_heavy(Scope::kBlock, sample);
  return is_heavy(Scope::kSender, sample) ||
         (key.side == Side::kOutside &&
          (is_heavy(Scope::kBlock, sample) || is_heavy(Scope::kOutside, sample)));
}

double LoadSources::get_heavy_share() const {
  return std::accumulate(heavy_weights_.begin(), heavy_weights_.end(), 0.0) /
         std::max(meter_.get_total(), 1U);
}

}  // namespace ftnat
