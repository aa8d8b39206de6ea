#include "store/index/buffered_index.h"

#include <mutex>

#include "store/index/sorted_run.h"
#include "store/store.h"

namespace stripeflow {
namespace {

// Oldest first. Each run is several times as large as the next, so there are few.
using RunList = std::vector<std::shared_ptr<const SortedRun>>;
using Update = SortedRun::Update;

constexpr std::size_t kMinRunSizeRatio = 3;

// Iterates over the newest update of each key of a range.
class MergingCursor {
 public:
  MergingCursor(const RunList& runs, std::string_view begin) {
    remainders_.reserve(runs.size());
    for (const auto& run : runs) remainders_.push_back(run->FindUpdatesFrom(begin));
    FindCurrentUpdate();
  }

  // Null after the last key.
  const Update* current() const { return current_; }
  void Advance() {
    for (std::span<const Update>& updates : remainders_) {
      if (!updates.empty() && updates.front().key == current_->key) updates = updates.subspan(1);
    }
    FindCurrentUpdate();
  }

 private:
  void FindCurrentUpdate() {
    current_ = nullptr;
    for (const std::span<const Update> updates : remainders_) {
      if (updates.empty()) continue;
      if (current_ == nullptr || updates.front().key <= current_->key) current_ = &updates.front();
    }
  }

  std::vector<std::span<const Update>> remainders_;
  const Update* current_ = nullptr;
};

class BufferedSnapshot final : public IndexSnapshot {
 public:
  BufferedSnapshot(std::unique_ptr<IndexSnapshot> base, std::shared_ptr<const RunList> runs)
      : base_(std::move(base)), runs_(std::move(runs)) {}

  Result<std::optional<std::string>> Get(std::string_view key) override {
    for (std::size_t index = runs_->size(); index-- > 0;) {
      const std::span<const Update> updates = (*runs_)[index]->FindUpdatesFrom(key);
      if (!updates.empty() && updates.front().key == key) {
        return std::optional<std::string>(updates.front().value);
      }
    }
    return base_->Get(key);
  }

  Status Scan(std::string_view begin, std::string_view end, const Visitor& visitor) override {
    MergingCursor cursor(*runs_, begin);
    if (cursor.current() == nullptr || cursor.current()->key >= end) {
      return base_->Scan(begin, end, visitor);
    }
    bool continues = true;
    const auto visit_updates_before = [&](std::string_view limit) {
      for (; continues && cursor.current() && cursor.current()->key < limit; cursor.Advance()) {
        const Update& update = *cursor.current();
        if (update.value) continues = visitor(update.key, *update.value);
      }
    };
    SF_RETURN_IF_ERROR(base_->Scan(begin, end, [&](std::string_view key, std::string_view value) {
      visit_updates_before(key);
      const bool is_replaced = cursor.current() && cursor.current()->key == key;
      if (continues && !is_replaced) continues = visitor(key, value);
      return continues;
    }));
    visit_updates_before(end);
    return {};
  }

  Status Prefetch(std::string_view begin, std::string_view end) override {
    return base_->Prefetch(begin, end);
  }

 private:
  const std::unique_ptr<IndexSnapshot> base_;
  const std::shared_ptr<const RunList> runs_;
};

class BufferedIndex final : public Index {
 public:
  BufferedIndex(std::unique_ptr<Index> base, std::size_t buffer_size)
      : base_(std::move(base)), buffer_size_(buffer_size) {}

  // The lock keeps the snapshot of `base_` from having a batch that is newer than the runs.
  std::unique_ptr<IndexSnapshot> TakeSnapshot() override {
    const std::lock_guard lock(runs_mutex_);
    return CombineWithRuns(base_->TakeSnapshot());
  }

  std::unique_ptr<IndexSnapshot> TakeNonBlockingSnapshot() override {
    const std::unique_lock lock(runs_mutex_, std::try_to_lock);
    return lock ? CombineWithRuns(base_->TakeNonBlockingSnapshot()) : nullptr;
  }

  Status Write(const IndexBatch& batch) override {
    const std::lock_guard lock(write_mutex_);
    AddRun(batch);
    if (!IsFull() || is_base_read_only_) return {};
    const Status status = WriteRunsToBase();
    return is_base_read_only_ ? Status() : status;
  }

  // It may fill the buffer, which the next Write then empties.
  bool TryWrite(const IndexBatch& batch) override {
    const std::unique_lock lock(write_mutex_, std::try_to_lock);
    if (!lock || IsFull()) return false;
    AddRun(batch);
    return true;
  }

  Status Flush() override {
    {
      const std::lock_guard lock(write_mutex_);
      SF_RETURN_IF_ERROR(WriteRunsToBase());
    }
    return base_->Flush();
  }

  Status Scrub() override { return base_->Scrub(); }
  std::uint64_t GetCompactionSize() override { return base_->GetCompactionSize(); }
  Status CompactDeletedEntries() override { return base_->CompactDeletedEntries(); }

 private:
  std::unique_ptr<IndexSnapshot> CombineWithRuns(std::unique_ptr<IndexSnapshot> snapshot) const {
    if (!snapshot || runs_->empty()) return snapshot;
    return std::make_unique<BufferedSnapshot>(std::move(snapshot), runs_);
  }

  bool IsFull() const {
    std::size_t size = 0;
    for (const auto& run : *runs_) size += run->GetMemorySize();
    return size >= buffer_size_;
  }

  void AddRun(const IndexBatch& batch) {
    RunList runs = *runs_;
    auto run = std::make_shared<const SortedRun>(batch);
    for (; !runs.empty() && runs.back()->GetMemorySize() < kMinRunSizeRatio * run->GetMemorySize();
         runs.pop_back()) {
      run = std::make_shared<const SortedRun>(*runs.back(), *run);
    }
    runs.push_back(std::move(run));
    PublishRuns(std::move(runs));
  }

  void PublishRuns(RunList runs) {
    auto list = std::make_shared<const RunList>(std::move(runs));
    const std::lock_guard lock(runs_mutex_);
    runs_.swap(list);
  }

  Status WriteRunsToBase() {
    if (runs_->empty()) return {};
    IndexBatch batch;
    for (MergingCursor cursor(*runs_, ""); cursor.current(); cursor.Advance()) {
      batch.emplace_hint(batch.end(), cursor.current()->key, cursor.current()->value);
    }
    Status status = base_->Write(batch);
    is_base_read_only_ = status.code() == kIndexReadOnlyError;
    if (status.ok()) PublishRuns({});
    return status;
  }

  const std::unique_ptr<Index> base_;
  const std::size_t buffer_size_;
  std::mutex write_mutex_;
  bool is_base_read_only_ = false;
  // Changing `runs_` takes both mutexes, and reading it either.
  std::mutex runs_mutex_;
  std::shared_ptr<const RunList> runs_ = std::make_shared<const RunList>();
};

}  // namespace

std::unique_ptr<Index> CreateBufferedIndex(std::unique_ptr<Index> base, std::size_t buffer_size) {
  return std::make_unique<BufferedIndex>(std::move(base), buffer_size);
}

}  // namespace stripeflow
