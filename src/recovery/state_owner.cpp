#include "recovery/state_owner.h"

#include <algorithm>

#include "base/logging.h"

namespace ftnat::recovery {

StateOwner read_state_owner(FileSystem& files) {
  StateOwner result{.has_file = std::ranges::count(files.list_files(), kOwnerFileName) != 0};
  if (!result.has_file) return result;
  try {
    files.read_file(kOwnerFileName, [&](Bytes bytes) {
      result.owner = decode_directory_owner({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
    });
    result.is_original =
        result.owner && result.owner->file_identity == files.read_file_identity(kOwnerFileName);
  } catch (const std::system_error& error) {
    log_warning("ignoring {}: {}", kOwnerFileName, error.what());
  }
  return result;
}

void write_state_owner(FileSystem& files, DirectoryOwner owner) {
  const std::string temporary_name = std::string(kOwnerFileName) + ".tmp";
  const auto file = files.create_file(temporary_name);
  owner.file_identity = files.read_file_identity(temporary_name);
  const std::string text = encode_directory_owner(owner);
  file->append({reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
  file->sync();
  files.rename_file(temporary_name, kOwnerFileName);
}

}  // namespace ftnat::recovery
