#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "fuse/access/directory_permissions.h"
#include "fuse/access/quota_table.h"
#include "fuse/async_io/async_io.h"
#include "fuse/connection/abort_process.h"
#include "fuse/connection/backing_connection.h"
#include "fuse/connection/hidden_mount.h"
#include "fuse/connection/request_reader.h"
#include "fuse/data/leased_block_table.h"
#include "fuse/data/staged_write_table.h"
#include "fuse/inodes/claim_table.h"
#include "fuse/io_uring/ring_detector.h"
#include "fuse/jobs/load_recorder.h"
#include "fuse/mount_options.h"
#include "fuse/names/directory_cursors.h"
#include "fuse/names/kernel_directories.h"
#include "fuse/names/namespace_hints.h"
#include "fuse/names/removal_table.h"
#include "fuse/names/retry_table.h"
#include "fuse/pages/mapping_registry.h"
#include "fuse/shard.h"

namespace stripeflow::mount {

// A mounted file system. Destruction finishes buffered writes, releases locks and unmounts it.
class Mount {
 public:
  // Returns once the file system is mounted. The caller runs `loop` for as long as the mount
  // exists. `on_unmounted` runs on it when someone else has unmounted the file system.
  static Result<std::unique_ptr<Mount>> Create(EventLoop& loop, MountOptions options,
                                               Callback on_unmounted);
  ~Mount();

  // These are thread-safe.
  Shard& GetShard(FileId file);
  Shard& GetShardInRotation();
  std::span<const std::unique_ptr<Shard>> GetDataShards() const {
    return std::span(shards_).first(options_.shard_count);
  }
  // It owns no file and transfers no data, so it answers promptly while the kernel holds the lock
  // of a directory.
  Shard& GetNamespaceShard() { return *shards_.back(); }
  const KernelConnection& connection() const { return connection_; }
  bool is_starting() const { return hidden_mount_->is_starting(); }
  fuse_session* session() { return session_.get(); }
  // Null unless the kernel runs libaio and io_uring calls concurrently.
  AsyncIo* async_io() { return async_io_.get(); }
  ClaimTable& claims() { return claims_; }
  DirectoryCursorTable& cursors() { return cursors_; }
  DirectoryPermissions& directories() { return directories_; }
  QuotaTable& quotas() { return quotas_; }
  JobTable& jobs() { return jobs_; }
  LeasedBlockTable& leased_blocks() { return leased_blocks_; }
  LoadRecorder& loads() { return loads_; }
  MappingRegistry& mapping_registry() { return mapping_registry_; }
  NamespaceHints& hints() { return hints_; }
  KernelDirectories& kernel_directories() { return kernel_directories_; }
  RemovalTable& removals() { return removals_; }
  RetryTable& retries() { return retries_; }
  RingDetector& rings() { return rings_; }
  RequestBufferPool& buffers() { return *buffers_; }
  SharedBufferTable& shared_buffers() { return shared_buffers_; }
  SizeQueryRouter& size_queries() { return size_queries_; }
  StagedWriteTable& staged_writes() { return staged_writes_; }
  WriteIntentTable& write_intents() { return write_intents_; }

 private:
  Mount(EventLoop& loop, MountOptions options);
  Status CreateShards();
  Session CreateSession(const fuse_lowlevel_ops& operations);
  Status MountSession();
  void RunHousekeeping();

  const MountOptions options_;
  const Clock& clock_;
  Timer housekeeping_timer_;
  std::unique_ptr<RequestBufferPool> buffers_;
  std::unique_ptr<AsyncIo> async_io_;
  SharedBufferTable shared_buffers_{clock_, options_.shared_memory_size};
  SizeQueryRouter size_queries_;
  StagedWriteTable staged_writes_{clock_};
  WriteIntentTable write_intents_;  // It runs on the namespace shard.
  ClaimTable claims_;
  DirectoryCursorTable cursors_;
  DirectoryPermissions directories_;
  NamespaceHints hints_;
  KernelDirectories kernel_directories_;
  RemovalTable removals_;
  RetryTable retries_;
  RingDetector rings_;
  QuotaTable quotas_;
  JobTable jobs_{options_.mount_point};
  LoadRecorder loads_{jobs_.usage()};
  LeasedBlockTable leased_blocks_{clock_};
  Session session_{nullptr, fuse_session_destroy};
  std::unique_ptr<BackingConnection> backing_;
  KernelConnection connection_;
  MappingRegistry mapping_registry_{connection_};
  std::jthread rejecter_;
  std::optional<HiddenMount> hidden_mount_;
  std::vector<std::unique_ptr<Shard>> shards_;
  std::atomic<std::size_t> rotation_index_ = 0;
  std::unique_ptr<RequestReader> reader_;
  std::optional<AbortProcess> abort_process_;
};

}  // namespace stripeflow::mount
