#pragma once

#include "meta/key_value/operation.h"

namespace stripeflow::meta {

// Hands out file ids from blocks that it reserves in the store. No id is returned twice, by this or
// any other allocator.
class FileIdAllocator {
 public:
  explicit FileIdAllocator(OperationRunner& runner) : runner_(runner), mutex_(runner.loop(), 1) {}

  // The id is from a block that was reserved after the membership change `view_revision`, which
  // makes PendingRepair::file_id_limit exact.
  Task<Result<FileId>> Allocate(Revision view_revision);
  // Of the transaction that has reserved the latest block.
  Revision block_revision() const { return block_revision_; }

 private:
  struct Block {
    FileId first_id = 0;
    Revision revision = kCommitRevision;
    SF_FIELDS(first_id, revision)
    friend void ResolveRevision(Block& block, Revision revision) { block.revision = revision; }
  };

  Task<Result<Block>> ReserveBlock(Operation& operation);

  OperationRunner& runner_;
  Semaphore mutex_;
  FileId next_id_ = 0;
  FileId end_id_ = 0;
  Revision block_revision_ = 0;
  Revision block_view_revision_ = 0;
};

}  // namespace stripeflow::meta
