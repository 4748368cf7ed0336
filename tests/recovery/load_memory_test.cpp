// A load that runs out of memory fails. It must not take that for damage, and continue with an earlier state.
#include <gtest/gtest.h>

#include "recovery/disk_store.h"
#include "tests/base/test_support.h"
#include "tests/recovery/sample_history.h"
#include "tests/recovery/store_writer.h"

namespace ftnat::recovery {
namespace {

// Fails each read of a file whose name ends with `suffix`.
class OutOfMemoryDirectory final : public FileSystem {
 public:
  OutOfMemoryDirectory(FileSystem& disk, std::string suffix) : disk_(disk), suffix_(std::move(suffix)) {}

  void read_file(const std::string& name, const std::function<void(Bytes)>& consume) override {
    if (name.ends_with(suffix_)) throw std::system_error(ENOMEM, std::generic_category(), "mmap");
    disk_.read_file(name, consume);
  }
  std::vector<std::string> list_files() override { return disk_.list_files(); }
  std::string read_file_identity(const std::string& name) override { return disk_.read_file_identity(name); }
  std::unique_ptr<OutputFile> create_file(const std::string& name) override {
    return disk_.create_file(name);
  }
  void rename_file(const std::string& name, const std::string& new_name) override {
    disk_.rename_file(name, new_name);
  }
  void remove_files(std::span<const std::string> names) override { disk_.remove_files(names); }

 private:
  FileSystem& disk_;
  const std::string suffix_;
};

TEST(LoadMemory, AFailedAllocationIsNoDamage) {
  const TemporaryDirectory directory;
  const std::unique_ptr<FileSystem> disk = open_directory(directory.get_path());
  DiskStore store(*disk);
  SampleHistory history;
  store_snapshot(store, history.nat.get_state(), history.run_batch());
  store_batch(store, history.run_batch());
  store.sync_log();
  for (const char* suffix : {".snapshot", ".log"}) {
    OutOfMemoryDirectory files(*disk, suffix);
    nat::NatState state(SampleHistory::get_layout(), 1);
    EXPECT_THROW(DiskStore(files).load(state), std::system_error) << suffix;
  }
}

}  // namespace
}  // namespace ftnat::recovery
