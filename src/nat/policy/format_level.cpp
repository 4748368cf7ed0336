#include "nat/policy/format_level.h"

#include <fmt/format.h>

namespace ftnat::nat {

FormatLevel get_release_format_level() { return 1; }

void check_format_level(std::string_view subject, FormatLevel level, FormatLevel newest_level) {
  if (level > newest_level) {
    throw FormatLevelError(
        fmt::format("{} has format level {}, and this release supports levels up to {}; `ftnat upgrade "
                    "finalize` has ended "
                    "the time for a rollback, so start the newer release",
                    subject, level, newest_level));
  }
  if (level < get_oldest_format_level(newest_level)) {
    throw FormatLevelError(
        fmt::format("{} has format level {}, and this release supports levels from {}; upgrade to a release "
                    "with level {} "
                    "first, and run `ftnat upgrade finalize`",
                    subject, level, get_oldest_format_level(newest_level), level + 1));
  }
}

}  // namespace ftnat::nat
