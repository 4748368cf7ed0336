#include "datapath/load_sources.h"

#include <numeric>

#include "nat/translate/translator.h"

namespace ftnat::datapath {
namespace {

// A source is heavy from one part in this many of the load. The threshold for openings is low, since the
// alternative is to refuse everyone's. It is high for the rest, which includes a popular server's fragments.
constexpr std::uint32_t kConnectionShareDivisor = 16;
constexpr std::uint32_t kOpeningShareDivisor = 512;
constexpr std::uint32_t kOtherShareDivisor = 6;

// Whether an inbound `segment` answers the SYN, or is the remote host's first FIN or RST.
bool advances_phase(const nat::TcpTracker& tracker, const packet::TcpSegment& segment) {
  const auto get_progress = [](const nat::TcpTracker& state) {
    return int{state.is_syn_answered()} + int{state.has_fin(Side::kOutside)} + int{state.is_reset()};
  };
  nat::TcpTracker next = tracker;
  nat::ChangeBudget budget(0, 0);
  next.track(Side::kOutside, segment, /*has_stale_readers=*/false, budget);
  return get_progress(next) > get_progress(tracker);
}

}  // namespace

RemoteRole classify_remote_host(const nat::Connection& row, const Frame& frame, const packet::Packet& packet,
                                bool is_steady) {
  if (packet.flow.key.side == Side::kInside) return RemoteRole::kNone;
  const bool is_tcp = row.protocol == packet::Protocol::kTcp;
  if (is_tcp ? row.tcp.get_opener() == Side::kOutside : row.has_flag(nat::Connection::kUnverified))
    return RemoteRole::kOpener;
  const bool is_ordinary = is_steady || (is_tcp && advances_phase(row.tcp, packet.flow.tcp) &&
                                         !nat::is_unreliable_ending(frame, packet));
  return is_ordinary ? RemoteRole::kNone : RemoteRole::kServer;
}

std::span<const LoadSources::Scope> LoadSources::get_chain(const LoadSample& sample) {
  static constexpr std::array kConnectionChain{Scope::kFlow, Scope::kSubscriber};
  static constexpr std::array kRemoteOpenerChain{Scope::kFlow, Scope::kSender, Scope::kSubscriber};
  static constexpr std::array kServerChain{Scope::kFlow, Scope::kSubscriber, Scope::kServer};
  static constexpr std::array kInboundChain{Scope::kSender, Scope::kBlock, Scope::kOutside};
  if (sample.remote_role == RemoteRole::kOpener) return kRemoteOpenerChain;
  if (sample.remote_role == RemoteRole::kServer) return kServerChain;
  if (sample.load_class == LoadClass::kConnection) return kConnectionChain;
  return std::span(kInboundChain).first(sample.key.side == Side::kInside ? 1 : kInboundChain.size());
}

// A packet's side is random, so it selects by a mask and not by a branch.
[[gnu::always_inline]] inline std::uint64_t LoadSources::hash_source(Scope scope,
                                                                     const LoadSample& sample) const {
  const packet::FlowKey& key = sample.key;
  if (scope == Scope::kFlow) {
    const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(key);
    return hash_(words[0], words[1]);
  }
  // A flow key has zeros in these bits.
  auto kind = (static_cast<std::uint64_t>(scope) << 4 | static_cast<std::uint64_t>(sample.load_class)) << 48;
  if (scope == Scope::kSubscriber) return hash_(sample.subscriber, kind);
  const std::uint32_t inbound_mask = 0U - to_index(key.side);
  std::uint64_t identity = 0;
  if (scope == Scope::kSender || scope == Scope::kServer) {
    identity = (key.local_address.value & ~inbound_mask) | (key.remote_address.value & inbound_mask);
  } else if (scope == Scope::kBlock) {
    // A port below the blocks is of a static mapping, and stands for itself.
    const std::uint32_t base = std::min<std::uint32_t>(key.local_port, nat::kFirstDynamicPort);
    const nat::Policy& policy = state_.get_policy();
    const std::uint32_t address_index = policy.find_address_index(key.local_address).value_or(0);
    const std::uint32_t block =
        base + (key.local_port - base) / policy.get_blocks().find_address_range(address_index).block_size;
    identity = std::uint64_t{key.local_address.value} << 16 | (block & inbound_mask);
    // Only the remote host tells apart the subscribers of GRE or ESP on a shared address.
    if (sample.load_class == LoadClass::kConnection && key.local_port == 0)
      kind |= std::uint64_t{key.remote_address.value & inbound_mask} << 1;
  }
  return hash_(identity, kind | to_index(key.side));
}

std::uint32_t LoadSources::get_threshold(LoadClass load_class, Scope scope) const {
  if (load_class == LoadClass::kConnection && scope != Scope::kServer)
    return meter_.get_threshold(kConnectionShareDivisor);
  if (load_class == LoadClass::kOpening && scope != Scope::kOutside)
    return meter_.get_threshold(kOpeningShareDivisor);
  return meter_.get_threshold(kOtherShareDivisor);
}

// Each scope is charged with all samples before the next, so that the first burst of a flood finds its
// source.
void LoadSources::add_samples(std::span<const LoadSample> samples) {
  const auto find_heavy_level = [this](const LoadSample& sample, std::size_t level_count) {
    const auto chain = get_chain(sample);
    std::size_t level = 0;
    while (level < std::min(level_count, chain.size()) &&
           meter_.get_count(hash_source(chain[level], sample)) <
               get_threshold(sample.load_class, chain[level])) {
      ++level;
    }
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
    const auto chain = get_chain(sample);
    const std::size_t level =
        sample.load_class == LoadClass::kInvalid ? 0 : find_heavy_level(sample, kMaxLevelCount);
    if (level == chain.size()) continue;
    Scope scope = chain[level];
    if (scope == Scope::kSubscriber) {
      // A header does not name the subscriber of an inbound packet, but it names one of its blocks.
      meter_.raise_count(hash_source(Scope::kBlock, sample), meter_.get_count(hash_source(scope, sample)));
      scope = Scope::kBlock;
    }
    heavy_weights_[static_cast<std::size_t>(sample.load_class)][static_cast<std::size_t>(scope)] +=
        sample.weight;
  }
}

void LoadSources::decay_samples(unsigned shift) {
  meter_.decay_counts(shift);
  for (auto& weights : heavy_weights_) {
    for (std::uint32_t& weight : weights) weight >>= shift;
  }
}

bool LoadSources::has_heavy_source(LoadClass load_class, Scope scope) const {
  return heavy_weights_[static_cast<std::size_t>(load_class)][static_cast<std::size_t>(scope)] >
         meter_.get_total() / kOpeningShareDivisor;
}

template <LoadSources::Scope kScope>
void LoadSources::mark_scope(std::span<const packet::FlowKey> keys, LoadClass load_class,
                             std::span<bool> is_heavy) const {
  if (!has_heavy_source(load_class, kScope)) return;
  const std::uint32_t threshold = get_threshold(load_class, kScope);
  for (std::size_t index = 0; index < keys.size(); ++index)
    is_heavy[index] |= meter_.get_count(hash_source(kScope, {keys[index], load_class})) >= threshold;
}

void LoadSources::mark_heavy_keys(std::span<const packet::FlowKey> keys, LoadClass load_class,
                                  std::span<bool> is_heavy) const {
  mark_scope<Scope::kFlow>(keys, load_class, is_heavy);
  if (load_class != LoadClass::kConnection) mark_scope<Scope::kSender>(keys, load_class, is_heavy);
  mark_scope<Scope::kBlock>(keys, load_class, is_heavy);
  mark_scope<Scope::kOutside>(keys, load_class, is_heavy);
}

void LoadSources::mark_heavy_remote_hosts(std::span<const packet::FlowKey> keys, RemoteRole role,
                                          std::span<bool> is_heavy) const {
  if (role == RemoteRole::kOpener) return mark_scope<Scope::kSender>(keys, LoadClass::kConnection, is_heavy);
  mark_scope<Scope::kServer>(keys, LoadClass::kConnection, is_heavy);
}

double LoadSources::get_heavy_share(LoadClass load_class) const {
  const auto& weights = heavy_weights_[static_cast<std::size_t>(load_class)];
  return std::accumulate(weights.begin(), weights.end(), 0.0) / std::max(meter_.get_total(), 1U);
}

double LoadSources::get_heavy_share() const {
  return get_heavy_share(LoadClass::kConnection) + get_heavy_share(LoadClass::kOpening) +
         get_heavy_share(LoadClass::kOther) + get_heavy_share(LoadClass::kInvalid);
}

}  // namespace ftnat::datapath
