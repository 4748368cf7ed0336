#include "fleet/address_ledger.h"

#include <fmt/format.h>
#include <sodium.h>

namespace ftnat::fleet {

void AddressLedger::close_entry(LedgerEntryId id) {
  claims.erase(id);
  voter_sets.erase(id);
  closed_ids.insert(id);
}

void AddressLedger::merge_with(const AddressLedger& other) {
  is_complete = is_complete || other.is_complete;
  voter_sets.insert(other.voter_sets.begin(), other.voter_sets.end());
  for (const auto& [id, other_claim] : other.claims) {
    AddressClaim& claim = claims.try_emplace(id, other_claim).first->second;
    claim.is_granted = claim.is_granted || other_claim.is_granted;
    claim.held = claim.held & other_claim.held;
    claim.usable = claim.usable & other_claim.usable;
  }
  closed_ids.insert(other.closed_ids.begin(), other.closed_ids.end());
  for (const LedgerEntryId id : closed_ids) close_entry(id);
}

std::string AddressLedger::compute_digest() const {
  return compute_text_digest(nlohmann::json(*this).dump());
}

std::string compute_text_digest(std::string_view text) {
  std::array<std::uint8_t, crypto_generichash_BYTES_MIN> digest{};
  crypto_generichash(digest.data(), digest.size(), reinterpret_cast<const std::uint8_t*>(text.data()),
                     text.size(), nullptr, 0);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace ftnat::fleet

void nlohmann::adl_serializer<ftnat::AddressSet>::from_json(const json& value, ftnat::AddressSet& addresses) {
  const auto parsed = ftnat::parse_address_set(value.get<std::string>());
  if (!parsed)
    throw std::runtime_error(fmt::format("expected a list of prefixes, found {:.200}", value.dump()));
  addresses = *parsed;
}
