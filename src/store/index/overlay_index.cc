#include "store/index/overlay_index.h"

#include <mutex>
#include <shared_mutex>

#include "store/index/buffered_index.h"
#include "store/store.h"

namespace stripeflow {
namespace {

// Keeps the files from being reopened.
class LockingSnapshot final : public IndexSnapshot {
 public:
  LockingSnapshot(std::shared_lock<std::shared_mutex> lock,
                  const Result<std::unique_ptr<Index>>& files)
      : lock_(std::move(lock)),
        status_(files.status()),
        files_(files.ok() ? (*files)->TakeSnapshot() : nullptr) {}

  Result<std::optional<std::string>> Get(std::string_view key) override {
    SF_RETURN_IF_ERROR(status_);
    return files_->Get(key);
  }

  Status Scan(std::string_view begin, std::string_view end, const Visitor& visitor) override {
    SF_RETURN_IF_ERROR(status_);
    return files_->Scan(begin, end, visitor);
  }

 private:
  const std::shared_lock<std::shared_mutex> lock_;
  const Status status_;
  const std::unique_ptr<IndexSnapshot> files_;
};

// Refuses each Write and Flush with kIndexReadOnlyError until it can reopen the files for writing.
class ReopeningIndex final : public Index {
 public:
  ReopeningIndex(std::unique_ptr<Index> files, IndexOpener open, Function<bool()> has_space)
      : files_(std::move(files)), open_(std::move(open)), has_space_(std::move(has_space)) {}

  std::unique_ptr<IndexSnapshot> TakeSnapshot() override {
    const std::lock_guard turn(turn_mutex_);
    std::shared_lock lock(mutex_);
    if (is_writable_) return (*files_)->TakeSnapshot();
    return std::make_unique<LockingSnapshot>(std::move(lock), files_);
  }

  Status Write(const IndexBatch& batch) override {
    if (const auto lock = LockExclusively(); !is_writable_) return StoreUpdates(batch);
    return (*files_)->Write(batch);
  }

  Status Flush() override {
    if (const auto lock = LockExclusively(); !is_writable_) return StoreUpdates({});
    return (*files_)->Flush();
  }

  Status Scrub() override { return IsWritable() ? (*files_)->Scrub() : MakeReadOnlyError(); }
  Status CompactDeletedEntries() override {
    return IsWritable() ? (*files_)->CompactDeletedEntries() : Status();
  }
  std::uint64_t GetCompactionSize() override {
    const std::shared_lock lock(mutex_);
    return files_.ok() ? (*files_)->GetCompactionSize() : 0;
  }

 private:
  static Status MakeReadOnlyError() {
    return MakeError(kIndexReadOnlyError, "the file system has no space for the index");
  }

  bool IsWritable() {
    const std::shared_lock lock(mutex_);
    return is_writable_;
  }

  // Later snapshots wait, so that overlapping ones cannot starve an update.
  std::unique_lock<std::shared_mutex> LockExclusively() {
    const std::lock_guard turn(turn_mutex_);
    return std::unique_lock(mutex_);
  }

  // The updates are one atomic write, so the files have either all of them or none.
  Status StoreUpdates(const IndexBatch& updates) {
    if (has_space_()) {
      Status status = Reopen(IndexMode::kReadWrite);
      if (status.ok()) status = (*files_)->Write(updates);
      if (status.ok()) status = (*files_)->Flush();
      is_writable_ = status.ok();
      if (status.code() != kIndexFullError) return status;
      SF_RETURN_IF_ERROR(Reopen(IndexMode::kReadOnly));
    }
    return MakeReadOnlyError();
  }

  Status Reopen(IndexMode mode) {
    if (files_.ok()) files_->reset();
    files_ = open_(mode);
    return files_.status();
  }

  std::mutex turn_mutex_;
  std::shared_mutex mutex_;
  // It does not change once `is_writable_` is set.
  Result<std::unique_ptr<Index>> files_;
  bool is_writable_ = false;
  const IndexOpener open_;
  const Function<bool()> has_space_;
};

}  // namespace

Result<std::unique_ptr<Index>> OpenOverlayIndex(IndexOpener open, Function<bool()> has_space) {
  SF_ASSIGN_OR_RETURN(std::unique_ptr<Index> files, open(IndexMode::kReadOnly));
  return CreateBufferedIndex(
      std::make_unique<ReopeningIndex>(std::move(files), std::move(open), std::move(has_space)));
}

}  // namespace stripeflow
