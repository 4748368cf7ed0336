#include "base/endpoint_filter.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace ftnat {

EndpointFilter EndpointFilter::parse(std::string_view text) {
  const std::size_t colon = text.find(':');
  const std::string_view prefix_text = text.substr(0, colon);
  const auto prefix = prefix_text.empty() ? Ipv4Prefix() : parse_prefix(prefix_text);
  const auto port =
      colon == std::string_view::npos ? std::nullopt : parse_decimal(text.substr(colon + 1), UINT16_MAX);
  if (!prefix || (colon != std::string_view::npos && !port)) {
    throw InputError(fmt::format(
        "invalid filter \"{}\": expected an address or a prefix with no host bits set, \":PORT\", or both",
        text));
  }
  return {*prefix, port};
}

}  // namespace ftnat
