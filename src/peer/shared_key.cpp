#include "peer/shared_key.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <sys/stat.h>

#include "base/errors.h"
#include "base/file_descriptor.h"

namespace ftnat::peer {
namespace {

constexpr std::size_t kMaxKeyFileBytes = 1024;

// Selects the vectorized implementations before any thread derives a key.
const int kSodiumStatus = sodium_init();

}  // namespace

std::string compute_key_id(const SharedKey& key) {
  constexpr std::string_view kMessage = "ftnat key ID 1";
  std::array<std::uint8_t, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const std::uint8_t*>(kMessage.data()),
                     kMessage.size(), key.bytes.data(), key.bytes.size());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

void fill_random_bytes(MutableBytes bytes) {
  FTNAT_ASSERT(kSodiumStatus >= 0);
  randombytes_buf(bytes.data(), bytes.size());
}

SharedKey generate_shared_key() {
  SharedKey key;
  fill_random_bytes(key.bytes);
  return key;
}

void check_key_file_mode(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode) ||
      (status.st_mode & (S_IROTH | S_IWOTH)) == 0)
    return;
  throw InputError(fmt::format(
      "the key file {0} has mode {1:04o}, so every user can {2} it; run `chmod o= {0}`", path.string(),
      status.st_mode & ALLPERMS, (status.st_mode & S_IROTH) != 0 ? "read" : "write"));
}

SharedKey load_shared_key(const std::filesystem::path& path) {
  check_key_file_mode(path);
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text(kMaxKeyFileBytes, '\0');
  const ssize_t size = file.is_open() ? read(file.get(), text.data(), text.size()) : -1;
  if (size < 0) {
    throw InputError(fmt::format("cannot read the key file {}: {}; `ftnat keygen FILE` creates one",
                                 path.string(), std::generic_category().message(errno)));
  }
  text.resize(size);
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  std::erase_if(text, [](unsigned char character) { return std::isspace(character) != 0; });
  SharedKey key;
  if (text.size() != 2 * key.bytes.size() || sodium_hex2bin(key.bytes.data(), key.bytes.size(), text.data(),
                                                            text.size(), nullptr, nullptr, nullptr) != 0) {
    throw InputError(fmt::format(
        "the key file {} must hold 64 hexadecimal digits in UTF-8; `ftnat keygen FILE` creates one",
        path.string()));
  }
  return key;
}

KeyRing load_key_ring(const std::filesystem::path& path,
                      std::span<const std::filesystem::path> accepted_paths) {
  KeyRing ring(load_shared_key(path));
  for (const std::filesystem::path& accepted_path : accepted_paths)
    ring.keys.push_back(load_shared_key(accepted_path));
  return ring;
}

std::string format_shared_key(const SharedKey& key) {
  return fmt::format("{:02x}\n", fmt::join(key.bytes, ""));
}

void create_shared_key_file(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    throw InputError(fmt::format("cannot create the key file {}: {}", path.string(),
                                 std::generic_category().message(errno)));
  }
  const std::string text = format_shared_key(generate_shared_key());
  check_system_call(write(file.get(), text.data(), text.size()), "write " + path.string());
  check_system_call(fsync(file.get()), "fsync " + path.string());
}

}  // namespace ftnat::peer
