#include "fuse/data/unfinished_write_table.h"

#include <sys/mman.h>

namespace stripeflow::mount {
namespace {

constexpr std::size_t kMaxEntryCount = 65'536;

}  // namespace

void UnfinishedWriteTable::Entry::RecordWrite(FileId file, WriteOrigin origin) {
  truncate_revision_ = origin.truncate_revision;
  time_ns_ = origin.time_ns;
  file_ = file;
}

UnfinishedWriteTable::UnfinishedWriteTable() {
  void* const memory = ::mmap(nullptr, kMaxEntryCount * sizeof(Entry), PROT_READ | PROT_WRITE,
                              MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory != MAP_FAILED) entries_ = {static_cast<Entry*>(memory), kMaxEntryCount};
}

UnfinishedWriteTable& UnfinishedWriteTable::Get() {
  static UnfinishedWriteTable table;
  return table;
}

UnfinishedWriteTable::EntryPtr UnfinishedWriteTable::AddEntry() {
  const std::scoped_lock lock(mutex_);
  if (free_entries_.empty()) {
    if (next_index_ == entries_.size()) return nullptr;
    free_entries_.push_back(&entries_[next_index_++]);
  }
  Entry* const entry = free_entries_.back();
  free_entries_.pop_back();
  const auto remove_entry = [this](Entry* unused) {
    unused->file_ = 0;
    const std::scoped_lock remove_lock(mutex_);
    free_entries_.push_back(unused);
  };
  return {entry, remove_entry};
}

}  // namespace stripeflow::mount
