#include "telemetry/wall_time.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <regex>

#include "base/clock.h"
#include "base/errors.h"

namespace ftnat {
namespace {

WallTimeRange add_fraction(std::int64_t time_s, const std::string& digits) {
  if (digits.empty()) return {time_s * 1000, time_s * 1000 + 999};
  const std::int64_t time_ms = time_s * 1000 + std::stoi((digits + "00").substr(0, 3));
  return {time_ms, time_ms};
}

}  // namespace

std::string format_wall_time(std::int64_t time_ms) {
  const std::chrono::milliseconds time(time_ms);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(seconds.count()), (time - seconds).count());
}

WallTimeRange parse_wall_time(const std::string& text) {
  if (text == "now") {
    const std::int64_t now_ms = get_wall_time_ms();
    return {now_ms, now_ms};
  }
  static const std::regex unix_pattern(R"(@?(\d{1,11})(?:\.(\d{1,18}))?)");
  static const std::regex calendar_pattern(
      R"((\d{4}-\d\d-\d\d)[T ](\d\d:\d\d:\d\d)(?:[.,](\d{1,18}))? ?(?:Z|UTC|([+-]\d\d):?(\d\d)))",
      std::regex::icase);
  std::smatch match;
  if (std::regex_match(text, match, unix_pattern)) return add_fraction(std::stoll(match[1]), match[2]);
  if (std::regex_match(text, match, calendar_pattern)) {
    const std::string local_time = match.str(1) + " " + match.str(2);
    const std::string zone = match[4].matched ? match.str(4) + match.str(5) : "+0000";
    std::tm fields{};
    if (strptime((local_time + zone).c_str(), "%F %T%z", &fields) != nullptr) {
      const std::int64_t offset_s = fields.tm_gmtoff;
      const std::time_t time_s = timegm(&fields);
      // timegm() normalizes a date that does not exist, such as February 30.
      if (fmt::format("{:%F %T}", fields) == local_time) return add_fraction(time_s - offset_s, match[3]);
    }
  }
  throw InputError(
      fmt::format("invalid time \"{}\": expected RFC 3339 with a time zone (2027-01-06T07:30:00Z or "
                  "2027-01-06T08:30:00.25+01:00), Unix seconds (1799220600.25), or now",
                  text));
}

}  // namespace ftnat
