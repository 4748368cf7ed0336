// A data directory in memory that several threads can use, with injected faults and power losses.
#pragma once

#include <mutex>

#include "tests/simulation/memory_disk.h"

namespace ftnat {

class FaultyDisk final : public recovery::FileSystem {
 public:
  enum class Operation : std::uint8_t { kCreate, kAppend, kSync, kRename, kRenameSync, kRemove };
  using FaultHook = std::function<void(Operation, const std::string& name)>;

  // before_write() runs before each change, while no other change can.
  explicit FaultyDisk(std::function<void()> before_write)
      : disk_({}, [hook = std::move(before_write)](bool) { hook(); }) {}

  // `hook` runs before each change, and may throw or block. kRenameSync follows a rename.
  void set_fault_hook(FaultHook hook) {
    const std::lock_guard guard(mutex_);
    hook_ = std::move(hook);
  }
  // What a power loss leaves: any part of the bytes that were not synced.
  simulation::DiskImage create_crash_image() {
    const std::lock_guard guard(mutex_);
    return disk_.create_crash_image(scheduler_);
  }
  void fill_disk(std::uint64_t reserve_bytes) {
    const std::lock_guard guard(mutex_);
    disk_.fill_disk(reserve_bytes);
  }

  recovery::ReserveStatus reserve_space(std::uint64_t size_bytes) override {
    const std::lock_guard guard(mutex_);
    return disk_.reserve_space(size_bytes);
  }
  std::vector<std::string> list_files() override {
    const std::lock_guard guard(mutex_);
    return disk_.list_files();
  }
  void read_file(const std::string& name, const std::function<void(Bytes)>& consume) override {
    const std::lock_guard guard(mutex_);
    disk_.read_file(name, consume);
  }
  std::string read_file_identity(const std::string& name) override {
    const std::lock_guard guard(mutex_);
    return disk_.read_file_identity(name);
  }
  std::unique_ptr<recovery::OutputFile> create_file(const std::string& name) override {
    const auto lock = begin_operation(Operation::kCreate, name);
    return std::make_unique<Output>(*this, name, disk_.create_file(name));
  }
  void rename_file(const std::string& name, const std::string& new_name) override {
    auto lock = begin_operation(Operation::kRename, name);
    disk_.rename_file(name, new_name);
    lock.unlock();
    lock = begin_operation(Operation::kRenameSync, new_name);
  }
  void remove_files(std::span<const std::string> names) override {
    const auto lock = begin_operation(Operation::kRemove, {});
    disk_.remove_files(names);
  }

 private:
  class Output final : public recovery::OutputFile {
   public:
    Output(FaultyDisk& disk, std::string name, std::unique_ptr<recovery::OutputFile> file)
        : disk_(disk), name_(std::move(name)), file_(std::move(file)) {}
    void append(Bytes bytes) override {
      const auto lock = disk_.begin_operation(Operation::kAppend, name_);
      file_->append(bytes);
    }
    void sync() override {
      const auto lock = disk_.begin_operation(Operation::kSync, name_);
      file_->sync();
    }

   private:
    FaultyDisk& disk_;
    std::string name_;
    std::unique_ptr<recovery::OutputFile> file_;
  };

  std::unique_lock<std::recursive_mutex> begin_operation(Operation operation, const std::string& name) {
    std::unique_lock lock(mutex_);
    const FaultHook hook = hook_;
    lock.unlock();
    if (hook) hook(operation, name);
    lock.lock();
    return lock;
  }

  std::recursive_mutex mutex_;  // before_write() may call create_crash_image().
  simulation::Scheduler scheduler_{1};
  simulation::MemoryDisk disk_;
  FaultHook hook_;
};

}  // namespace ftnat
