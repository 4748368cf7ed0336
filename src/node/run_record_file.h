// Keeps a node's group::RunRecord in a file of /dev/shm, which is named after the data directory.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "group/run_record.h"

namespace ftnat::node {

class RunRecordFile {
 public:
  // Maps the record of the last run, or an empty one. Logs a warning, and has no record, if the file is not
  // in memory, is another user's, or is in use.
  explicit RunRecordFile(const std::filesystem::path& data_directory);
  RunRecordFile(const RunRecordFile&) = delete;
  RunRecordFile& operator=(const RunRecordFile&) = delete;
  ~RunRecordFile();

  // May be null. A write to the record is an ordinary store, so it neither blocks nor fails.
  [[nodiscard]] group::RunRecord* get_record() const { return record_; }

  // Removing that file has the effect of a reboot.
  static std::filesystem::path get_path(const std::filesystem::path& data_directory);

 private:
  FileDescriptor file_;  // Holds its lock.
  group::RunRecord* record_ = nullptr;
};

}  // namespace ftnat::node
