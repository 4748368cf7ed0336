#include "audit/wall_time.h"

#include <date/date.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <map>
#include <optional>
#include <regex>
#include <set>

#include "base/clock.h"
#include "base/errors.h"

namespace ftnat::audit {
namespace {

using std::chrono::minutes;

constexpr std::size_t kMaxTextBytes = 200;
constexpr minutes kMinZoneOffset = std::chrono::hours(-12);
constexpr std::string_view kExamples =
    "expected a date, a time and a zone (2027-01-06T08:30:00.25+01:00, Wed, 06 Jan 2027 08:30:00 +0100, "
    "06/Jan/2027:08:30:00 +0100, the output of date), Unix time (1799220600.25), or now";

// Offsets in minutes. Each has one meaning in the tz database.
const std::map<std::string, int, std::less<>> kZoneOffsets = {
    {"z", 0},      {"zulu", 0},    {"ut", 0},      {"utc", 0},    {"gmt", 0},    {"wet", 0},    {"west", 60},
    {"cet", 60},   {"cest", 120},  {"met", 60},    {"mest", 120}, {"eet", 120},  {"eest", 180}, {"msk", 180},
    {"wat", 60},   {"cat", 120},   {"sast", 120},  {"eat", 180},  {"pkt", 300},  {"wib", 420},  {"hkt", 480},
    {"sgt", 480},  {"awst", 480},  {"jst", 540},   {"kst", 540},  {"acst", 570}, {"acdt", 630}, {"aest", 600},
    {"aedt", 660}, {"nzst", 720},  {"nzdt", 780},  {"est", -300}, {"edt", -240}, {"mst", -420}, {"mdt", -360},
    {"pdt", -420}, {"akst", -540}, {"akdt", -480}, {"hst", -600}};
// RFC 5322 section 4.3 defines these, but `date` also prints them in the Philippines and in Cuba. It defines
// CST too, which mail from China carries nevertheless.
const std::map<std::string, int, std::less<>> kMailZoneOffsets = {{"pst", -480}, {"cdt", -300}};
// Every meaning, in minutes, of the common abbreviations that have several.
const std::map<std::string, std::set<int>, std::less<>> kAmbiguousZoneOffsets = {
    {"pst", {-480, 300, 480}}, {"cst", {-360, -300, 480, 570}}, {"cdt", {-300, -240}},
    {"bst", {60, 360, 660}},   {"ist", {60, 120, 330}},         {"ast", {-240, 180}}};

// A date's pattern after its separators have become spaces, and each way to read it.
struct DateLayout {
  std::regex pattern;
  std::vector<std::string> formats;
};

template <class Value>
std::optional<Value> parse_value(const std::string& text, const std::string& format) {
  std::istringstream stream(text + "|");
  Value value{};
  stream >> date::parse(format + "|", value);
  return stream.fail() ? std::nullopt : std::optional(value);
}

// Compiles each literal once.
const std::regex& get_regex(std::string_view pattern) {
  thread_local std::map<std::string_view, std::regex> cache;
  return cache.try_emplace(pattern, pattern.begin(), pattern.end()).first->second;
}

std::string replace_all(const std::string& text, const char* pattern, const char* replacement) {
  return std::regex_replace(text, get_regex(pattern), replacement);
}

bool is_match(const std::string& text, const char* pattern) {
  return std::regex_match(text, get_regex(pattern));
}

WallTimeRange add_fraction(std::int64_t time_s, const std::string& digits) {
  if (digits.empty()) return {WallTimeMs{time_s * 1000}, WallTimeMs{time_s * 1000 + 999}};
  const WallTimeMs time_ms{time_s * 1000 + std::stoi((digits + "00").substr(0, 3))};
  return {time_ms, time_ms};
}

// Lower case, single spaces, no enclosing brackets or quotes, and the year before the time.
std::string normalize_text(std::string text) {
  for (char& character : text)
    character = static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
  text = replace_all(text, "\u2212", "-");
  text = replace_all(text, "(?:\\s|\u00A0|\u202F)+", " ");
  text = replace_all(text, "^ | $", "");
  text = replace_all(text, R"re(^(?:\[(.*)\]|"(.*)"|'(.*)')$)re", "$1$2$3");
  // The order of ctime() and date: "thu jan 7 09:30:00 utc 2027".
  return replace_all(text,
                     R"(^([a-z,. ]*(?:[a-z]{3}\.? \d\d?|\d\d? [a-z]{3,}\.?),?) (\d\d?:.*?) (\d{4})( .*)?$)",
                     "$1 $3 $2$4");
}

WallTimeRange parse_unix_time(bool is_marked, const std::string& digits, const std::string& fraction) {
  constexpr std::size_t kSecondsDigitCount = 10;
  const std::size_t count = digits.size();
  if (!is_marked && fraction.empty()) {
    const bool is_date_and_hour =
        digits.starts_with("20") && count >= kSecondsDigitCount &&
        parse_value<date::sys_seconds>(digits.substr(0, kSecondsDigitCount), "%4Y%2m%2d%2H");
    if (is_date_and_hour || (count >= 4 && count <= 8)) {
      throw InputError(
          "it may be a date without a time zone, or Unix time; write a date as 20270106T083000Z, and Unix "
          "time "
          "with a leading @");
    }
  }
  if (count <= kSecondsDigitCount + (is_marked ? 1 : 0)) return add_fraction(std::stoll(digits), fraction);
  if (count != 13 && count != 16 && count != 19)
    throw InputError("Unix time has 10 digits in seconds, and 13, 16 or 19 in smaller units");
  return add_fraction(std::stoll(digits.substr(0, kSecondsDigitCount)), digits.substr(kSecondsDigitCount));
}

date::sys_days parse_date(std::string text, const std::string& weekday) {
  static const std::vector<DateLayout> layouts = {
      {std::regex(R"(\d{4} \d\d? \d\d?)"), {"%Y %m %d"}},
      {std::regex(R"(\d{8})"), {"%4Y%2m%2d"}},
      {std::regex(R"(\d{4} ?\d{3})"), {"%4Y %3j"}},
      {std::regex(R"(\d{4} ?w\d\d ?\d)"), {"%4G w%2V %1u"}},
      {std::regex(R"(\d{4} [a-z]+ \d\d?)"), {"%Y %b %d"}},
      {std::regex(R"(\d\d? [a-z]+ \d{4})"), {"%d %b %Y"}},
      {std::regex(R"([a-z]+ \d\d? \d{4})"), {"%b %d %Y"}},
      {std::regex(R"(\d\d? \d\d? \d{4})"), {"%d %m %Y", "%m %d %Y"}}};
  text = replace_all(replace_all(text, "[-/., ]+", " "), R"((\d)(?:st|nd|rd|th)\b)", "$1");
  text = replace_all(replace_all(text, R"(\bsept\b)", "sep"), " $", "");
  // RFC 850, and the obsolete form of RFC 5322. The weekday confirms which number is the year.
  if (!weekday.empty()) text = replace_all(text, R"(^(\d\d? [a-z]+) (\d\d)$)", "$1 20$2");
  if (is_match(text, R"([a-z]+ \d\d?|\d\d? [a-z]+|\d\d? \d\d?)")) throw InputError("the date has no year");
  if (is_match(text, R"((?:\d\d? [a-z]+|[a-z]+ \d\d?|\d\d? \d\d?) \d\d)"))
    throw InputError("the year has two digits, so the order of day, month and year is ambiguous");
  const auto layout = std::ranges::find_if(
      layouts, [&](const DateLayout& entry) { return std::regex_match(text, entry.pattern); });
  if (layout == layouts.end()) throw InputError(std::string(kExamples));
  std::set<date::sys_days> readings;
  for (const std::string& format : layout->formats) {
    const auto day = parse_value<date::year_month_day>(text, format);
    if (!day || !day->ok()) continue;
    // The library takes day 366 and week 53 of a year that has none for other dates.
    const char* ordinal_format = format.ends_with("j") ? "%Y%j" : format.ends_with("u") ? "%Gw%V%u" : nullptr;
    if (!ordinal_format || date::format(ordinal_format, date::sys_days(*day)) == replace_all(text, " ", ""))
      readings.insert(*day);
  }
  if (readings.empty()) throw InputError("the date does not exist");
  if (readings.size() > 1)
    throw InputError("the order of day and month is ambiguous; write the date as YYYY-MM-DD");
  const date::sys_days day = *readings.begin();
  if (!weekday.empty() && parse_value<date::weekday>(weekday, "%a") != date::weekday(day))
    throw InputError(date::format("the weekday contradicts the date: %F is a %A", day));
  return day;
}

// An abbreviation, an offset, or both. A word after an offset must look like an abbreviation, unlike "min" or
// "pm".
minutes parse_zone(const std::string& text, bool is_mail_date) {
  static const std::regex offset_pattern(
      R"(\(?(?:(?:utc?|gmt) ?)?([+-]) ?(?:(\d\d)(\d\d)|(\d\d?)(?::(\d\d))?)\)?(?: ?\(([^()]*)\)| ([a-z]{1,3}t|utc|z|msk|wib|wita|[+-]\d+)|\[[^\]]*\])?)");
  if (text.empty()) throw InputError("it has no time zone; add one, such as UTC or +01:00");
  std::smatch match;
  // "cet +0100" and "cet (utc+1)" become "+0100 cet" and "utc+1 cet".
  const std::string reordered =
      replace_all(text, R"(^(?!utc? |gmt )([a-z]+) (?:\((.*\d)\)|([+-]\d\d:?\d\d))$)", "$2$3 $1");
  if (std::regex_match(reordered, match, offset_pattern)) {
    const int hour_count = std::stoi(match.str(2) + match.str(4));
    const int minute_count = std::stoi("0" + match.str(3) + match.str(5));
    if (hour_count > 23 || minute_count > 59) throw InputError("the offset from UTC is out of range");
    const int offset = (match.str(1) == "-" ? -1 : 1) * (hour_count * 60 + minute_count);
    // Go writes "+0100 CET", and "+0300 +03" for a zone without an abbreviation.
    const std::string name = match.str(6) + match.str(7);
    if ((kZoneOffsets.contains(name) || is_match(name, R"((?:(?:utc?|gmt) ?)?[+-][\d:]+)")) &&
        parse_zone(name, false) != minutes(offset))
      throw InputError("the offset from UTC contradicts the zone's abbreviation");
    if (const auto zone = kAmbiguousZoneOffsets.find(name);
        zone != kAmbiguousZoneOffsets.end() && !zone->second.contains(offset))
      throw InputError(
          "the offset from UTC contradicts the zone's abbreviation, or it may be a range of times");
    return minutes(offset);
  }
  const std::string name = replace_all(text, R"(^\((.*)\)$|^(z)\[[^\]]*\]$)", "$1$2");
  if (const auto zone = kZoneOffsets.find(name); zone != kZoneOffsets.end()) return minutes(zone->second);
  if (const auto zone = kMailZoneOffsets.find(name); is_mail_date && zone != kMailZoneOffsets.end())
    return minutes(zone->second);
  throw InputError(fmt::format(
      "the time zone \"{}\" is ambiguous or unknown; give its offset from UTC, such as -06:00", text));
}

WallTimeRange parse_calendar_time(const std::string& text, bool is_mail_date) {
  static const std::regex weekday_pattern(R"((?:(mon|tue|wed|thu|fri|sat|sun)[a-z]*[,. ]+)?(.*))");
  // Both give the date, hour, minute, second, fraction, half of the day and zone.
  static const std::regex extended_pattern(
      R"((\d\d?/[a-z]+/\d{4}(?=:)|[^:]*?)(?: at |[t _:])(\d\d?):(\d\d)(?::(\d\d)(?:[.,](\d{1,18}))?)?(?: ?([ap])\.?m\b\.?)?(?![\d:.,]) ?(.*))");
  static const std::regex basic_pattern(
      R"((\d{8}|\d{4}-\d\d-\d\d(?=t)|\d{4}w?\d{3}(?=t))[t _]?(\d\d)(\d\d)(?:(\d\d)(?:[.,](\d{1,18}))?)?()(?![\d:.,]) ?(.*))");
  std::smatch parts;
  std::regex_match(text, parts, weekday_pattern);
  const std::string rest = parts.str(2);
  std::smatch match;
  if (!std::regex_match(rest, match, basic_pattern) && !std::regex_match(rest, match, extended_pattern)) {
    parse_date(rest, parts.str(1));
    throw InputError("the date has no time of day");
  }
  const date::sys_days day = parse_date(match.str(1), parts.str(1));
  std::chrono::hours hour(std::stoi(match.str(2)));
  const bool has_half = match.length(6) != 0;
  const bool is_valid_hour = has_half ? hour.count() >= 1 && hour.count() <= 12 : hour.count() <= 23;
  // date::parse() loses %p with libstdc++ 12.
  if (has_half) hour = date::make24(hour, match.str(6) == "p");
  const minutes minute(std::stoi(match.str(3)));
  const std::chrono::seconds second(std::stoi("0" + match.str(4)));
  if (!is_valid_hour || minute.count() > 59 || second.count() > 59)
    throw InputError("the time of day does not exist");
  const minutes offset = parse_zone(match.str(7), is_mail_date);
  const date::sys_seconds utc = day + hour + minute + second - offset;
  // The end of "09:30-10:00" or "09:30:00 - 10:00" would pass for an offset. ISO 8601 has a T before the
  // time.
  const bool is_iso_time = rest[match.position(2) - 1] == 't';
  const bool is_zone_attached = rest[match.position(7) - 1] != ' ';
  // With seconds, "14:30:00-05:00" has an offset, since a range ends after its start or soon after midnight.
  const minutes length = -offset - (hour + minute);
  const bool may_end_range =
      !match[4].matched || has_half ||
      (!match[5].matched && (length > minutes(0) || length <= std::chrono::hours(-22)));
  if (match.str(7).starts_with("- ") || offset < kMinZoneOffset ||
      (may_end_range && !is_iso_time && is_zone_attached && is_match(match.str(7), R"(-\d\d?\b.*)"))) {
    throw InputError("it may be a range of times; give one time, and write its offset from UTC as in -0500");
  }
  WallTimeRange range = add_fraction(utc.time_since_epoch().count(), match.str(5));
  if (!match[4].matched) range.last_ms += 59'000;
  return range;
}

}  // namespace

std::string format_wall_time(WallTimeMs time_ms) {
  const std::chrono::milliseconds time(time_ms.get_value());
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(seconds.count()), (time - seconds).count());
}

WallTimeRange parse_wall_time(const std::string& text) try {
  if (text.size() > kMaxTextBytes) throw InputError(fmt::format("it is longer than {} bytes", kMaxTextBytes));
  const std::string normalized = normalize_text(text);
  if (normalized == "now") {
    const WallTimeMs now_ms = get_wall_time_ms();
    return {now_ms, now_ms};
  }
  static const std::regex unix_pattern(R"((@)?(\d+)(?:\.(\d{1,18}))?)");
  if (std::smatch match; std::regex_match(normalized, match, unix_pattern))
    return parse_unix_time(match[1].matched, match.str(2), match.str(3));
  return parse_calendar_time(normalized,
                             is_match(normalized, R"((?:[a-z]{3}, )?\d\d? [a-z]{3} \d+ [\d:]+ [a-z]+)"));
} catch (const InputError& error) {
  throw InputError(fmt::format("invalid time {:?}: {}", text.substr(0, kMaxTextBytes), error.what()));
}

}  // namespace ftnat::audit
