#include "meta/namespace/file_id_allocator.h"

namespace stripeflow::meta {
namespace {

constexpr FileId kBlockIdCount = 16384;

}  // namespace

Task<Result<FileId>> FileIdAllocator::Allocate(Revision view_revision) {
  const auto has_id = [&] { return next_id_ < end_id_ && view_revision <= block_view_revision_; };
  if (has_id()) co_return next_id_++;
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (!has_id()) {
    auto reservation =
        runner_.Run<Block>([this](Operation& operation) { return ReserveBlock(operation); });
    SF_CO_ASSIGN_OR_RETURN(const Block block, co_await reservation);
    next_id_ = block.first_id;
    block_revision_ = block.revision;
    end_id_ = next_id_ + kBlockIdCount;
    block_view_revision_ = view_revision;
  }
  co_return next_id_++;
}

Task<Result<FileIdAllocator::Block>> FileIdAllocator::ReserveBlock(Operation& operation) {
  SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await operation.Read<FileId>(kNextFileIdKey));
  const FileId first_id = std::max(stored.value, kRootDirectoryId + 1);
  operation.Write(kNextFileIdKey, first_id + kBlockIdCount);
  co_return Block{first_id};
}

}  // namespace stripeflow::meta
