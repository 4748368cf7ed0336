#include "log/undo_log.h"

namespace ftnat::log {

// A writer's batches never decrease.
void UndoLog::trim_entries(std::size_t writer, BatchIndex committed_batch) {
  auto& [older, newer] = writers_[writer];
  if (!older.empty() && older.back().new_batch > committed_batch) return;
  older.clear();
  older.swap(newer);
}

std::vector<UndoLog::Entry> UndoLog::take_pre_images(BatchIndex last_batch) {
  std::vector<Entry> pre_images;
  const auto take_entry = [&](const Entry& entry) {
    if (entry.new_batch > last_batch && entry.old_batch <= last_batch) pre_images.push_back(entry);
    return entry.new_batch > last_batch;
  };
  for (Writer& writer : writers_) {
    std::erase_if(writer.older, take_entry);
    std::erase_if(writer.newer, take_entry);
  }
  std::ranges::sort(pre_images, {}, &Entry::address);
  return pre_images;
}

}  // namespace ftnat::log
