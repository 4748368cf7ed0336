#include "audit/wall_time.h"

#include <gmock/gmock.h>

#include <ctime>
#include <random>

#include "base/errors.h"

namespace ftnat::audit {
namespace {

constexpr WallTimeMs kTimeMs{1'799'310'600'000};  // Thursday, 2027-01-07T08:30:00Z.

TEST(WallTime, FormatsInUtc) { EXPECT_EQ(format_wall_time(kTimeMs + 250), "2027-01-07T08:30:00.250Z"); }

TEST(WallTime, TimeWithoutAFractionIsItsWholeSecond) {
  for (const char* text : {"2027-01-07T08:30:00Z",
                           "2027-01-07t03:30:00-0500",
                           "2027-01-07 08:30:00 UTC",
                           "2027-01-07 08:30:00UTC",
                           "2027-01-07T09:30:00+01",
                           "2027-01-07 09:30:00 +01:00",
                           "20270107T083000Z",
                           "20270107083000Z",
                           "20270107T093000+0100",
                           "2027-007T08:30:00Z",
                           "2027007T083000Z",
                           "2027-W01-4T08:30:00Z",
                           "2027W014T083000Z",
                           "2027-01-07T09:30:00+01:00[Europe/Berlin]",
                           "2027-01-07 09:30:00 +0100 CET",
                           "2027-01-07 14:00:00 +0530 IST",
                           "2027-01-07 16:30:00 +0800 WITA",
                           "2027-01-07 09:30:00 CET +0100",
                           "2027-01-07 09:30:00 CET (UTC+1)",
                           "2027-01-07 00:30:00 PST (-08:00)",
                           "2027-01-06 22:30:00-10:00",
                           "2027-01-07 03:30:00-0500",
                           "2027-01-07 03:30:00 UTC - 5",
                           "2027/01/07 08:30:00 GMT",
                           "2027-01-07 09:30:00 UTC+1",
                           "2027-01-07 14:00:00 UTC+5:30",
                           "2027-01-07 03:30:00 GMT-05:00",
                           "2027-01-07 09:30:00 (UTC+01:00)",
                           "2027-01-07 08:30:00 (UTC)",
                           "2027-01-07T03:30:00\u221205:00",
                           "Thu, 07 Jan 2027 09:30:00 +0100",
                           "Thu, 7 Jan 2027 09:30:00 +0100 (CET)",
                           "7 Jan 2027 08:30:00 -0000",
                           "Thu, 07 Jan 2027 08:30:00 GMT",
                           "Thu, 07 Jan 2027 03:30:00 EST",
                           "Thu, 07 Jan 2027 00:30:00 PST",
                           "Thu, 07 Jan 2027 16:30:00 +0800 (CST)",
                           "Thu, 07 Jan 27 08:30:00 UT",
                           "Thursday, 07-Jan-27 08:30:00 GMT",
                           "07/Jan/2027:09:30:00 +0100",
                           "[07/Jan/2027:09:30:00 +0100]",
                           "07-Jan-2027 08:30:00 UTC",
                           "Thu Jan  7 08:30:00 UTC 2027",
                           "Thu Jan  7 09:30:00 CET 2027",
                           "Thu Jan  7 11:30:00 +03 2027",
                           "Thu Jan  7 14:15:00 +0545 2027",
                           "Thu Jan  7 09:30:00 +0100 2027",
                           "Thu Jan  7 05:30:00 PM JST 2027",
                           "Thu 07 Jan 2027 08:30:00 AM UTC",
                           "Thu  7 Jan 08:30:00 GMT 2027",
                           "Thu Jan 7 09:30:00 2027 +0100",
                           "Thu Jan 07 2027 09:30:00 GMT+0100 (Central European Standard Time)",
                           "January 7th, 2027 at 12:30:00 a.m. -08:00",
                           "Jan 7, 2027, 8:30:00 AM UTC",
                           " 1799310600\n",
                           "@1799310600"}) {
    SCOPED_TRACE(text);
    EXPECT_NO_THROW(EXPECT_EQ(parse_wall_time(text), (WallTimeRange{kTimeMs, kTimeMs + 999})));
  }
}

TEST(WallTime, FractionIsAnInstant) {
  for (const char* text :
       {"2027-01-07T08:30:00.25Z", "2027-01-07 10:00:00,250+01:30", "20270107T083000.250Z",
        "2027-01-07 08:30:00.250999999+00:00", "2027-01-07 03:30:00.250000-05:00", "1799310600.2509",
        "1799310600250", "1799310600250123", "1799310600250123456", "Thu Jan 07 08:30:00.250123 2027 UTC"}) {
    EXPECT_EQ(parse_wall_time(text), (WallTimeRange{kTimeMs + 250, kTimeMs + 250})) << text;
  }
}

TEST(WallTime, TimeWithoutSecondsIsItsWholeMinute) {
  for (const char* text : {"Thu, 07 Jan 2027 09:30 +0100", "2027-01-07T08:30Z", "20270107T0830Z",
                           "2027-01-07T03:30-05:00", "2027-01-07 03:30 -05:00", "2027-01-07 03:30-0500"})
    EXPECT_EQ(parse_wall_time(text), (WallTimeRange{kTimeMs, kTimeMs + 59'999})) << text;
}

TEST(WallTime, NumericDateIsReadIfItHasOneMeaning) {
  for (const char* text : {"13.01.2027 08:30:00 UTC", "01/13/2027 08:30:00 UTC"})
    EXPECT_EQ(parse_wall_time(text), parse_wall_time("2027-01-13T08:30:00Z")) << text;
}

TEST(WallTime, RefusalNamesTheCause) {
  const std::vector<std::pair<std::string, std::vector<std::string>>> cases = {
      {"may be a date without a time zone",
       {"20270106", "270106", "2027", "2027010609", "202701060930", "20270106093000", "2027010609300"}},
      {"10 digits in seconds", {"17993106002", "179931060025", "99999999999999999999"}},
      {"no time zone",
       {"2027-01-07T08:30:00", "20270107T083000", "Thu Jan  7 08:30:00 2027", "07/Jan/2027:09:30:00",
        "7 Jan 2027 8:30 pm"}},
      {"ambiguous or unknown",
       {"Thu, 07 Jan 2027 09:30:00 CST", "Thu Jan  7 09:30:00 IST 2027", "2027-01-07 09:30:00 BST",
        "Thu Jan  7 09:30:00 PST 2027", "2027-01-07 09:30:00 A", "2027-01-07 09:30:00 Etc/GMT+1",
        "2027-01-07 09:30:00 +100", "2027-01-07 09:30:00 CET+1", "2027-01-07T09:30:00Z and later",
        "2027-01-07 09:30:00 +5 min", "7 Jan 2027 09:30:00 +0100 PM", "Jan 7, 2027 9:30-11 PM"}},
      {"may be a range",
       {"2027-01-07 09:30-10:00", "2027-01-07 09:30-10:00 PST", "2027-01-07 09:30 - 10:00",
        "2027-01-07 09:30:00 - 10:00", "2027-01-07T09:30 - 10:00", "Jan 7, 2027 9:30-11 (Pacific Time)",
        "Thu Jan 7 09:30-10:00 2027", "2027-01-07 14:30:00-15:00", "2027-01-07T14:30:00-15:00",
        "2027-01-07 09:30:00-10:00", "2027-01-07 03:30:00-05:00", "2027-01-07 23:30:00-00:30",
        "2027-01-07 2:30:00 PM-3:00"}},
      {"order of day and month", {"01/02/2027 09:30:00 UTC", "01.02.2027 09:30:00 +0100", "01/02/2027"}},
      {"year has two digits", {"01/02/27 09:30:00 UTC", "07-Jan-27 09:30:00 UTC"}},
      {"no year", {"Jan  7 09:30:00", "Jan  7 09:30:00 UTC"}},
      {"no time of day", {"2027-01-07", "7 Jan 2027"}},
      {"2027-01-07 is a Thursday", {"Fri, 07 Jan 2027 09:30:00 +0100", "Wed Jan  7 08:30:00 UTC 2027"}},
      {"date does not exist",
       {"2027-02-30T00:00:00Z", "2027-13-01T00:00:00Z", "2027-366T00:00:00Z", "2027-W53-1T00:00:00Z",
        "7 Janx 2027 09:30 UTC"}},
      {"time of day does not exist",
       {"2027-01-07T24:00:00Z", "2027-01-07T09:60:00Z", "2027-01-07T09:30:61Z",
        "2027-01-07 13:30:00 PM UTC"}},
      {"out of range", {"2027-01-07T09:30:00+24:00", "2027-01-07T09:30:00+0160"}},
      {"contradicts the zone",
       {"2027-01-07 09:30:00 +0200 (CET)", "2027-01-07 09:30-10:00 UTC", "2027-01-07 09:30:00 +0100 +0200",
        "2027-01-07 09:30:00 +0000 (UTC+2)", "2027-01-07 09:30:00 CET (UTC+2)",
        "2027-01-07 09:30:00 +0100 PST", "2027-01-07 09:30:00 -0600 (BST)"}},
      {"longer than", {std::string(100'000, '1')}},
      {"expected a date",
       {"", "yesterday", "-1", "09:30:00 UTC", "2027-01-07T09.5Z", "2027-01-07T09:30.5Z"}}};
  for (const auto& [cause, texts] : cases) {
    for (const std::string& text : texts) {
      EXPECT_THAT([&] { parse_wall_time(text); },
                  testing::ThrowsMessage<InputError>(testing::HasSubstr(cause)))
          << text.substr(0, 80);
    }
  }
}

TEST(WallTime, ReadsWhatStrftimeWrites) {
  std::mt19937_64 random(1);
  for (int sample = 0; sample < 100; ++sample) {
    const auto time_s = static_cast<std::int64_t>(946'800'000 + random() % 3'000'000'000);
    const auto offset_s = (static_cast<std::int64_t>(random() % 105) - 48) * 900;
    const std::time_t local_s = time_s + offset_s;
    std::tm fields{};
    gmtime_r(&local_s, &fields);
    fields.tm_gmtoff = offset_s;
    for (const char* format :
         {"%FT%T%z", "%Y%m%dT%H%M%S%z", "%G-W%V-%uT%T%z", "%Y-%jT%T%z", "%a, %d %b %Y %T %z",
          "%d/%b/%Y:%T %z", "%a %b %e %T %z %Y", "%a %b %e %r %z %Y", "%A, %B %e, %Y %r UTC%z"}) {
      std::array<char, 100> text{};
      std::strftime(text.data(), text.size(), format, &fields);
      ASSERT_EQ(parse_wall_time(text.data()).first_ms, time_s * 1000) << text.data();
    }
  }
}

}  // namespace
}  // namespace ftnat::audit
