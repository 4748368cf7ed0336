// The secret that the nodes of a group and its gateways share.
#pragma once

#include <array>
#include <filesystem>
#include <span>
#include <vector>

#include "base/types.h"

namespace ftnat::peer {

struct SharedKey {
  std::array<std::uint8_t, 32> bytes{};
  bool operator==(const SharedKey&) const = default;
};

// The key of key_file, and then those of accepted_key_files. Two ends need one key in common, so a rolling
// restart can replace it.
struct KeyRing {
  static constexpr std::size_t kMaxKeyCount = 4;

  // NOLINTNEXTLINE(google-explicit-constructor): one key is the usual ring.
  KeyRing(const SharedKey& key = {}) : keys{key} {}

  std::vector<SharedKey> keys;  // Not empty.
};

// A hash of `key`, which does not reveal it, in hexadecimal.
std::string compute_key_id(const SharedKey& key);

void fill_random_bytes(MutableBytes bytes);
SharedKey generate_shared_key();

// Throws InputError if `path` exists and users other than its owner and its group may read or write it. The
// group may, so that root:ftnat with mode 0640 works, and so do systemd's credentials.
void check_key_file_mode(const std::filesystem::path& path);
// Checks the mode first. The file holds 64 hexadecimal digits; white space and a byte order mark are ignored.
// Throws InputError.
SharedKey load_shared_key(const std::filesystem::path& path);
KeyRing load_key_ring(const std::filesystem::path& path,
                      std::span<const std::filesystem::path> accepted_paths);
// The contents of a key file.
std::string format_shared_key(const SharedKey& key);
// Writes a new random key with mode 0600. Throws InputError if `path` exists or cannot be created.
void create_shared_key_file(const std::filesystem::path& path);

}  // namespace ftnat::peer
