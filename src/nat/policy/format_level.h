// Format levels, which let two releases run in one group (docs/operate/upgrades.md).
//
// The replicated policy has the group's level, and no node writes anything above it. A level only adds to the
// one before. A release supports its own level and the previous one.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/errors.h"

namespace ftnat::nat {

using FormatLevel = std::uint16_t;

// The newest level of this release.
FormatLevel get_release_format_level();

constexpr FormatLevel get_oldest_format_level(FormatLevel newest_level) {
  return newest_level == 0 ? 0 : newest_level - 1;
}

struct FormatLevelError : InputError {
  using InputError::InputError;
};

// Throws FormatLevelError, which names the remedy, unless a release with newest_level supports `level`.
// `subject` is what has that level, such as "the saved state".
void check_format_level(std::string_view subject, FormatLevel level, FormatLevel newest_level);

}  // namespace ftnat::nat
