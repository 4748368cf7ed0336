// Edits a packed unit of the log on disk, repairs its checksum and parses it. That may yield only the first
// batches of the original. The input is the words of its body to keep (16 bits, 0 for all), and a list of
// edits: a 16-bit offset and a byte.
#include "recovery/log_file.h"
#include "tests/recovery/random_primary.h"

namespace ftnat {
namespace {

std::vector<std::uint8_t> create_log_bytes() {
  RandomPrimary primary(RandomPrimary::create_layout(64, nat::Filtering::kAddressDependent), 1);
  std::vector<std::uint8_t> bytes;
  while (bytes.size() < recovery::LogPacker::kMinPackedBytes)
    primary.run_step([&](log::BatchView batch) { nat::append_disk_batch(batch, bytes, true); });
  return bytes;
}

// The result has no spare capacity, so that ASan detects a read beyond it.
std::vector<std::uint8_t> edit_unit(Bytes packed_bytes, Bytes input) {
  const auto header = load_unaligned<log::BatchHeader>(packed_bytes.data());
  FTNAT_ASSERT(!log::BatchView::parse(packed_bytes));
  const std::size_t word_count = load_unaligned<std::uint16_t>(input.data());
  const std::size_t body_bytes = word_count == 0 ? SIZE_MAX : word_count * log::kLogWordBytes;
  const Bytes kept_bytes =
      packed_bytes.first(sizeof header + std::min(body_bytes, header.size_bytes - sizeof header));
  std::vector<std::uint8_t> unit(kept_bytes.begin(), kept_bytes.end());
  const auto body = std::span(unit).subspan(sizeof header);
  for (std::size_t offset = 2; offset + 3 <= input.size(); offset += 3)
    body[load_unaligned<std::uint16_t>(&input[offset]) % body.size()] = input[offset + 2];
  log::finish_batch(header, unit);
  return unit;
}

}  // namespace
}  // namespace ftnat

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const std::vector<std::uint8_t> original = ftnat::create_log_bytes();
  static ftnat::recovery::LogPacker packer;
  static const ftnat::Bytes packed_bytes = packer.pack_batches(original);
  constexpr std::size_t kMaxInputBytes = 2 + 4 * 3;
  if (size < 2) return 0;
  const std::vector<std::uint8_t> unit =
      ftnat::edit_unit(packed_bytes, {data, std::min(size, kMaxInputBytes)});
  const ftnat::recovery::ParsedLog parsed(unit);
  ftnat::Bytes expected_bytes = original;
  for (const ftnat::log::BatchView batch : parsed.get_batches()) {
    const ftnat::Bytes bytes = batch.get_bytes();
    FTNAT_ASSERT(bytes.size() <= expected_bytes.size() &&
                 std::memcmp(bytes.data(), expected_bytes.data(), bytes.size()) == 0);
    expected_bytes = expected_bytes.subspan(bytes.size());
  }
  return 0;
}
