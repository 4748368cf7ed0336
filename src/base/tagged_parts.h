// Tagged parts: how a format level adds to a policy, a record or a message.
//
// A part is a tag (1 byte), the size of its value (3 bytes) and the value. Parts are in the order of their
// tags, which start at 1, and a tag occurs at most once. An absent part means the behavior before its tag.
#pragma once

#include <vector>

#include "base/errors.h"
#include "base/types.h"

namespace ftnat {

constexpr std::size_t kTaggedPartHeaderBytes = 4;
constexpr std::size_t kMaxTaggedValueBytes = (std::size_t{1} << 24) - 1;

template <class Tag>
void append_tagged_part(std::vector<std::uint8_t>& output, Tag tag, Bytes value) {
  FTNAT_ASSERT(value.size() <= kMaxTaggedValueBytes);
  const auto header = static_cast<std::uint32_t>(value.size() << 8 | static_cast<std::uint8_t>(tag));
  for (const Bytes part : {get_object_bytes(header), value})
    output.insert(output.end(), part.begin(), part.end());
}

// Calls visit(tag, value) for each part of `bytes`. Returns false if a part is truncated or out of order, or
// once visit() does.
template <class Tag, class Visitor>
bool visit_tagged_parts(Bytes bytes, Visitor visit) {
  for (std::uint8_t previous_tag = 0; !bytes.empty();) {
    if (bytes.size() < kTaggedPartHeaderBytes || bytes[0] <= previous_tag) return false;
    previous_tag = bytes[0];
    const std::size_t size_bytes = load_unaligned<std::uint32_t>(bytes.data()) >> 8;
    bytes = bytes.subspan(kTaggedPartHeaderBytes);
    if (size_bytes > bytes.size() || !visit(static_cast<Tag>(previous_tag), bytes.first(size_bytes)))
      return false;
    bytes = bytes.subspan(size_bytes);
  }
  return true;
}

}  // namespace ftnat
