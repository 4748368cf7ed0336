#include "recovery/migration/version4_rows.h"

namespace ftnat::recovery::version4 {

bool restore_rows(nat::NatState& state, Bytes payload, BatchIndex batch) {
  constexpr std::size_t kRowOffset = 5;
  constexpr std::array<std::size_t, 7> kRowSizes{24, 48, 8, 48, 8, 8, 16};  // By table.
  while (!payload.empty()) {
    const std::uint8_t table_index = payload[0];
    if (table_index >= kRowSizes.size() || payload.size() < kRowOffset + kRowSizes[table_index]) return false;
    const auto slot = load_unaligned<std::uint32_t>(&payload[1]);
    std::array<std::uint8_t, log::kMaxRowBytes> row{};
    std::memcpy(row.data(), &payload[kRowOffset], kRowSizes[table_index]);
    payload = payload.subspan(kRowOffset + kRowSizes[table_index]);
    bool is_valid = false;
    state.visit_table(table_index, [&]<class Table>(Table& table, std::uint32_t end_slot) {
      is_valid = slot < end_slot;
      if (is_valid) table.restore(slot, load_unaligned<typename Table::RowType>(row.data()), batch);
    });
    if (!is_valid) return false;
  }
  return true;
}

}  // namespace ftnat::recovery::version4
