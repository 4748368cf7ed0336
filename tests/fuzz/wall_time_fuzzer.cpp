// Parses raw bytes and sequences of date tokens as a time. An accepted time must survive a round trip.
#include <array>

#include "audit/wall_time.h"
#include "base/errors.h"

namespace ftnat {
namespace {

constexpr std::array kTokens = {"2027-01-07", "T",    "09:30", ":00", "Z",   " ",  "+01",  ".5",
                                "Thu",        ",",    "Jan",   "07",  "/",   ":",  "2027", "UTC",
                                "-",          "9999", "0",     "W",   "PM",  "(",  ")",    "[",
                                "]",          "@",    "CET",   "31",  "Feb", "12", "60",   "0000"};

void check_text(const std::string& text) {
  audit::WallTimeRange range;
  try {
    range = audit::parse_wall_time(text);
  } catch (const InputError&) {
    return;
  }
  FTNAT_ASSERT(range.first_ms <= range.last_ms && range.last_ms - range.first_ms < 60'000);
  constexpr audit::WallTimeRange kFourDigitYears{WallTimeMs{-30'610'224'000'000},
                                                 WallTimeMs{253'402'300'799'999}};
  if (kFourDigitYears.contains(range))
    FTNAT_ASSERT(audit::parse_wall_time(audit::format_wall_time(range.first_ms)).first_ms == range.first_ms);
}

}  // namespace
}  // namespace ftnat

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ftnat::check_text({data, data + size});
  std::string text;
  for (std::size_t index = 0; index < size; ++index)
    text += ftnat::kTokens[data[index] % ftnat::kTokens.size()];
  ftnat::check_text(text);
  return 0;
}
