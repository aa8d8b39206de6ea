#include "simulator/simulated_index.h"

namespace stripeflow::simulator {
namespace {

// Returns the batch that undoes `batch`.
IndexBatch ApplyBatch(IndexContents& contents, const IndexBatch& batch) {
  IndexBatch undo_batch;
  for (const auto& [key, value] : batch) {
    std::optional<std::string>& old_value = undo_batch[key];
    if (auto node = contents.entries.extract(key)) old_value = std::move(node.mapped());
    if (value) contents.entries.emplace(key, *value);
  }
  return undo_batch;
}

}  // namespace

void DropUnflushedBatches(IndexContents& contents, Random& random) {
  std::vector<IndexBatch> undo_batches = std::exchange(contents.undo_batches, {});
  const std::size_t kept_count = random.GenerateBetween(0, undo_batches.size());
  for (; undo_batches.size() > kept_count; undo_batches.pop_back()) {
    ApplyBatch(contents, undo_batches.back());
  }
}

class SimulatedIndex::Snapshot final : public IndexSnapshot {
 public:
  explicit Snapshot(SimulatedIndex& index) : index_(index) {}

  Result<std::optional<std::string>> Get(std::string_view key) override {
    SF_RETURN_IF_ERROR(index_.DrawError());
    const auto& entries = index_.contents_.entries;
    const auto entry = entries.find(key);
    if (entry == entries.end()) return std::optional<std::string>();
    return std::optional(entry->second);
  }

  Status Scan(std::string_view begin, std::string_view end, const Visitor& visitor) override {
    SF_RETURN_IF_ERROR(index_.DrawError());
    const auto& entries = index_.contents_.entries;
    auto entry = entries.lower_bound(begin);
    while (entry != entries.end() && entry->first < end && visitor(entry->first, entry->second)) {
      ++entry;
    }
    return {};
  }

 private:
  SimulatedIndex& index_;
};

std::unique_ptr<IndexSnapshot> SimulatedIndex::TakeSnapshot() {
  return std::make_unique<Snapshot>(*this);
}

Status SimulatedIndex::Write(const IndexBatch& batch) {
  SF_RETURN_IF_ERROR(DrawError());
  contents_.undo_batches.push_back(ApplyBatch(contents_, batch));
  return {};
}

Status SimulatedIndex::Flush() {
  SF_RETURN_IF_ERROR(DrawError());
  if (options_.is_index_read_only) return MakeSystemError("simulated index", kIndexReadOnlyError);
  contents_.undo_batches.clear();
  return {};
}

Status SimulatedIndex::DrawError() {
  if (!random_.Draw(options_.index_error_probability)) return {};
  return MakeSystemError("simulated index", EIO);
}

}  // namespace stripeflow::simulator
