#include "nat/policy/rule_stage.h"

#include <algorithm>

namespace ftnat::nat {
namespace {

constexpr std::size_t kMaxEncodingBytes = std::size_t{32} << 20;
// A prefix takes 5 bytes, and a rule 19 more and two names of up to 65.
static_assert(5 * kMaxFirewallElementCount + 150 * kMaxFirewallRuleCount < kMaxEncodingBytes);

struct RuleBytesHeader {
  RecordType type = RecordType::kRuleBytes;
  std::uint8_t word_count = 0;
  std::uint16_t size_bytes = 0;  // Of what follows this header, without the padding.
  std::uint32_t offset = 0;      // 0 starts a new encoding.
  std::uint32_t total_bytes = 0;
};

}  // namespace

std::vector<std::uint8_t> StagedRules::build_record(std::size_t& offset) const {
  const Bytes bytes = get_bytes().subspan(
      offset, std::min(size_bytes - offset, log::kMaxRecordBytes - sizeof(RuleBytesHeader)));
  const RuleBytesHeader header{
      .word_count = static_cast<std::uint8_t>((sizeof header + bytes.size() + log::kLogWordBytes - 1) /
                                              log::kLogWordBytes),
      .size_bytes = static_cast<std::uint16_t>(bytes.size()),
      .offset = static_cast<std::uint32_t>(offset),
      .total_bytes = static_cast<std::uint32_t>(buffer->size())};
  std::vector<std::uint8_t> record(header.word_count * log::kLogWordBytes);
  std::ranges::copy(bytes, std::ranges::copy(get_object_bytes(header), record.begin()).out);
  offset += bytes.size();
  return record;
}

std::vector<std::uint8_t> StagedRules::encode() const {
  if (!buffer) return {};
  const auto total_bytes = static_cast<std::uint32_t>(buffer->size());
  std::vector<std::uint8_t> bytes(sizeof total_bytes + size_bytes);
  std::ranges::copy(get_bytes(), std::ranges::copy(get_object_bytes(total_bytes), bytes.begin()).out);
  return bytes;
}

std::optional<StagedRules> StagedRules::decode(Bytes bytes) {
  if (bytes.empty()) return StagedRules();
  if (bytes.size() < sizeof(std::uint32_t)) return std::nullopt;
  const auto total_bytes = load_unaligned<std::uint32_t>(bytes.data());
  bytes = bytes.subspan(sizeof total_bytes);
  if (total_bytes > kMaxEncodingBytes || bytes.size() > total_bytes) return std::nullopt;
  const auto buffer = std::make_shared<std::vector<std::uint8_t>>(total_bytes);
  std::ranges::copy(bytes, buffer->begin());
  return StagedRules{buffer, bytes.size()};
}

StagedRules RuleStage::get_rules() const {
  const std::lock_guard guard(mutex_);
  return rules_;
}

void RuleStage::set_rules(StagedRules rules) {
  const std::lock_guard guard(mutex_);
  std::swap(rules_, rules);  // The old buffer is freed after the lock.
}

void RuleStage::remove_rules(const StagedRules& rules) {
  const std::lock_guard guard(mutex_);
  if (rules_.buffer == rules.buffer) rules_ = {};
}

void RuleStage::apply_record(Bytes record) {
  if (record.size() < sizeof(RuleBytesHeader)) return;
  const auto header = load_unaligned<RuleBytesHeader>(record.data());
  Bytes bytes = record.subspan(sizeof header);
  if (header.size_bytes > bytes.size() || header.total_bytes > kMaxEncodingBytes) return;
  bytes = bytes.first(header.size_bytes);
  StagedRules rules = header.offset == 0
                          ? StagedRules{std::make_shared<std::vector<std::uint8_t>>(header.total_bytes)}
                          : get_rules();
  if (!rules.buffer || header.offset != rules.size_bytes ||
      rules.size_bytes + bytes.size() > rules.buffer->size())
    return;
  std::ranges::copy(bytes, rules.buffer->data() + rules.size_bytes);
  rules.size_bytes += bytes.size();
  set_rules(std::move(rules));
}

}  // namespace ftnat::nat
