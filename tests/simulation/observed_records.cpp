// Lets the checkers see each version of a connection, although one step can change a row several times. One
// of these four functions runs for each record, after the row's previous change and before its own. See
// --wrap in CMakeLists.txt.
#include "nat/records.h"
#include "nat/state/row_changes.h"
#include "tests/simulation/task_runner.h"

namespace ftnat::simulation {

#define FTNAT_DECLARE_WRAPPER(function, symbol)                  \
  decltype(nat::function) real_##function asm("__real_" symbol); \
  decltype(nat::function) wrap_##function asm("__wrap_" symbol)

FTNAT_DECLARE_WRAPPER(apply_row_changes, FTNAT_APPLY_ROW_CHANGES_SYMBOL);
FTNAT_DECLARE_WRAPPER(encode_update_record, FTNAT_ENCODE_UPDATE_SYMBOL);
FTNAT_DECLARE_WRAPPER(encode_opening_record, FTNAT_ENCODE_OPENING_SYMBOL);
FTNAT_DECLARE_WRAPPER(encode_expiry_record, FTNAT_ENCODE_EXPIRY_SYMBOL);

void wrap_apply_row_changes(nat::NatState& state, const nat::RowChanges& changes, BatchIndex batch,
                            std::size_t writer) {
  TaskRunner::handle_record();
  real_apply_row_changes(state, changes, batch, writer);
}

std::size_t wrap_encode_update_record(const packet::FlowInput& input, GroupTimeMs time_ms, std::uint32_t slot,
                                      const nat::Connection& before, const nat::Connection& after,
                                      std::uint8_t* output) {
  TaskRunner::handle_record();
  return real_encode_update_record(input, time_ms, slot, before, after, output);
}

std::size_t wrap_encode_opening_record(const packet::FlowInput& input, GroupTimeMs time_ms,
                                       const nat::PlainInsertion& insertion, std::uint8_t* output) {
  TaskRunner::handle_record();
  return real_encode_opening_record(input, time_ms, insertion, output);
}

std::size_t wrap_encode_expiry_record(GroupTimeMs time_ms, const nat::PlainRemoval& removal,
                                      std::uint8_t* output) {
  TaskRunner::handle_record();
  return real_encode_expiry_record(time_ms, removal, output);
}

}  // namespace ftnat::simulation
