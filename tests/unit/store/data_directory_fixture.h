#pragma once

#include "net/epoll_loop.h"
#include "store/data_directory.h"
#include "support/test_helpers.h"
#include "unit/store/simulated_store.h"

namespace stripeflow::store_test {

// Uses real files, threads and RocksDB.
class DataDirectoryTest : public testing::Test {
 protected:
  Status Open() {
    opened_ = {};
    SF_ASSIGN_OR_RETURN(opened_,
                        loop_->RunTask(OpenDataDirectory(*loop_, path_, options_, loss_permit_)));
    return {};
  }
  Status Restart() {
    SF_RETURN_IF_ERROR(Open());
    return loop_->RunTask(store().Start(kIdentity, ++incarnation_));
  }
  template <typename T>
  T RunTask(Task<T> task) {
    return loop_->RunTask(std::move(task));
  }
  Store& store() const { return *opened_.store; }

  Status Write(const std::vector<PutFragment>& fragments) {
    return RunTask(AppendRecords(*loop_, store(), {fragments.begin(), fragments.end()}));
  }

  const test::TemporaryDirectory parent_;
  std::filesystem::path path_ = parent_.GetPath("server/data");
  StoreOptions options_ = {
      .capacity = 32 * kSegmentSize, .chunk_size = kChunkSize, .segment_size = kSegmentSize};
  std::optional<LossPermit> loss_permit_;
  const std::unique_ptr<EpollLoop> loop_ = test::GetValue(EpollLoop::Create());
  DirectoryStore opened_;
  Incarnation incarnation_ = 0;
};

}  // namespace stripeflow::store_test
