#pragma once

#include "simulator/drive.h"
#include "store/index/index.h"

namespace stripeflow::simulator {

// Undoes a random suffix of the batches since the last flush. The others become durable.
void DropUnflushedBatches(IndexContents& contents, Random& random);

// The Index of a Drive. Simulated jobs never overlap, so a snapshot is the index itself.
class SimulatedIndex final : public Index {
 public:
  SimulatedIndex(IndexContents& contents, const DriveOptions& options, Random& random)
      : contents_(contents), options_(options), random_(random) {}
  ~SimulatedIndex() override { DropUnflushedBatches(contents_, random_); }

  std::unique_ptr<IndexSnapshot> TakeSnapshot() override;
  Status Write(const IndexBatch& batch) override;
  Status Flush() override;

 private:
  class Snapshot;
  Status DrawError();

  IndexContents& contents_;
  const DriveOptions& options_;
  Random& random_;
};

}  // namespace stripeflow::simulator
