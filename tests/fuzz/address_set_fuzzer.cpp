// A list of prefixes is either rejected, or formats to a text that parses to the same set. The input is
// mapped to the characters of such a list, so that most of it reaches the set operations.
#include "base/address_set.h"
#include "base/errors.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ftnat;
  constexpr std::array kTokens = {"0",    "1",      "255",          ".", "/", ",", "/32,", "/0,",
                                  "/31,", "0.0.0.", "255.255.255.", "x"};
  std::string text;
  for (std::size_t index = 0; index < size; ++index) text += kTokens[data[index] % kTokens.size()];
  for (std::size_t length = 0; length <= std::min<std::size_t>(text.size(), 256); ++length) {
    const std::optional<AddressSet> addresses = parse_address_set(std::string_view(text).substr(0, length));
    if (addresses) FTNAT_ASSERT(parse_address_set(to_string(*addresses)) == addresses);
  }
  return 0;
}
