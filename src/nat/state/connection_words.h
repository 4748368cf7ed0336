// A Connection as its fourteen 32-bit words, with the fields that a rule (base/rule_words.h) reads of it.
// Word is a vector with one row in each lane, or std::uint32_t. A rule that needs another field gets it here.
#pragma once

#include "nat/state/connection.h"

namespace ftnat::nat {

template <class Word>
struct TcpTrackerWords {
  [[nodiscard, gnu::always_inline]] Word get_watermark(const auto& sender) const {
    return select_by_side(watermarks, sender);
  }
  [[nodiscard, gnu::always_inline]] Word get_quarter_window_shift(const auto& sender) const {
    return select_by_side(std::array<Word, 2>{shifts_and_flags, shifts_and_flags >> 8}, sender) & 31;
  }
  [[nodiscard, gnu::always_inline]] Word get_flags() const { return shifts_and_flags >> 16; }

  std::array<Word, 2> watermarks;
  Word shifts_and_flags;
};

template <class Word>
struct ConnectionWords {
  static constexpr std::size_t kWordCount = sizeof(Connection) / sizeof(std::uint32_t);

  // `words` has kWordCount elements.
  [[gnu::always_inline]] explicit ConnectionWords(const Word* words)
      : local_addresses{words[0], words[1]},
        local_ports{words[2] & UINT16_MAX, words[2] >> 16},
        remote_address(words[3]),
        remote_port(words[4] & UINT16_MAX),
        protocol(words[4] >> 16 & UINT8_MAX),
        flags(words[4] >> 24),
        subscriber(words[5]),
        low_deadline_ms(words[6]),
        high_deadline_ms(words[7] & 0x3FF),
        timeout_class(words[7] >> 29),
        tcp{{words[8], words[9]}, words[11]},
        class_index(words[12] & UINT8_MAX) {}

  // From 0 to UINT32_MAX, which is beyond every margin of a TimeoutTable.
  [[nodiscard, gnu::always_inline]] Word get_remaining_ms(GroupTimeMs now_ms) const {
    const Word low_now_ms = static_cast<std::uint32_t>(now_ms.get_value());
    const Word high_now_ms =
        static_cast<std::uint32_t>(now_ms.get_value() >> 32) + keep_if(low_deadline_ms < low_now_ms, 1);
    return keep_if(high_deadline_ms == high_now_ms, low_deadline_ms - low_now_ms) |
           keep_if(high_now_ms < high_deadline_ms, UINT32_MAX);
  }

  std::array<Word, 2> local_addresses;
  std::array<Word, 2> local_ports;
  Word remote_address;
  Word remote_port;
  Word protocol;
  Word flags;
  Word subscriber;
  Word low_deadline_ms;
  Word high_deadline_ms;
  Word timeout_class;
  TcpTrackerWords<Word> tcp;
  Word class_index;
};

}  // namespace ftnat::nat
