#pragma once

#include <fcntl.h>

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "fuse/access/permissions.h"
#include "fuse/async_io/path_rotation.h"
#include "fuse/data/appender.h"
#include "fuse/data/write_behind.h"
#include "fuse/data/write_routing.h"
#include "fuse/inodes/kernel_size.h"
#include "fuse/inodes/size_query_router.h"
#include "fuse/jobs/job_table.h"
#include "fuse/locks/lock_holders.h"
#include "fuse/names/file_creation.h"
#include "fuse/pages/backing_file.h"
#include "fuse/pages/mapped_pages.h"
#include "fuse/pages/page_copies.h"

namespace stripeflow::mount {

// A file that has lost its name and lives on until it is released.
struct Orphan {
  SessionId session = 0;
  SessionPin pin;
  // The kernel has removed the name itself. Otherwise an inotify watch would keep the inode.
  bool is_known_to_kernel = false;
};

// What a lookup or create returned, kept for the getattr request that follows in the same system
// call.
struct LookupResult {
  FileInfo info;
  bool is_new_file = false;
  bool precedes_truncate = false;  // The call is an open with O_TRUNC.
  pid_t thread_id = 0;
  std::size_t open_count = 0;
  TimePoint expiry;
};

// The ChangeMonitor's state of an open file.
struct ChangeWatch {
  // The kernel's size and its cached pages reflect all changes before these times.
  TimePoint size_time = TimePoint::min();
  TimePoint page_time = TimePoint::min();
  TimePoint size_update_time;           // When the latest update began.
  std::uint64_t size_update_count = 0;  // Of the updates that have ended.
  std::size_t notice_count = 0;         // Of the notices that have no answer yet.
  bool is_updating_size = false;
  bool is_updating_pages = false;
  bool is_inflating = false;
  // Whether another shard may have the size watch, and how many queries have left one there.
  bool relies_on_other_shard = false;
  std::uint64_t shared_query_count = 0;
};

// The state of a regular file that is open or was recently used. It belongs to one shard.
class FileNode {
 public:
  // Held from before a size query until the reply that ends the inode's inflation with its result.
  using ExactSizeToken = std::shared_ptr<const void>;

  FileNode(ClusterLink& link, const KernelAccess& kernel, WriteBehindBudget& budget,
           const FileInfo& info, EngineFilePtr file);

  // Returns a counterpart of `file` for another shard.
  EngineFilePtr OpenEngineFile() const;

  // Updates queried_size, and watches the size if that may be needed. With `shard`, which is the
  // node's, the query is for a getattr request: it may share a round with those of other shards.
  Task<Status> QuerySize(TimePoint deadline, Shard* shard = nullptr);
  // The exact size, including buffered writes, according to the finished query that began last. It
  // is valid for every caller whose own query has finished, and never becomes older.
  std::uint64_t queried_size() const { return queried_size_; }
  // The size less the holes that the servers have reported with it.
  std::uint64_t queried_data_size() const { return queried_data_size_; }
  void RecordWrite(std::uint64_t end_offset);

  // Another host has changed the size, which the queries so far may have missed.
  void RecordSizeNotice() { unwatched_query_count_ = query_count_; }
  // Whether each extension by another host is in queried_size, or will cause a notice.
  bool is_size_watched() const { return last_finished_query_ > unwatched_query_count_; }
  // Whether a new mapping could end, or an append start, at an outdated size.
  bool NeedsSizeWatch() const {
    return open_count != 0 && (!StaysInflated() || pages.may_be_cached());
  }
  ExactSizeToken GetExactSizeToken() const { return exact_size_token_; }
  bool is_exact_size_needed() const {
    return exact_size_token_.use_count() > 1 || pages.may_be_cached() || backing.is_mapped();
  }
  // Queries the size, and returns the result of KernelSize::LowerSize for one of the inodes.
  Task<Result<bool>> LowerKernelSize(KernelSize& inode_size);

  // The functions of KernelSize, for both inodes.
  bool is_inflated() const { return kernel_size.is_inflated() && !backing.MayEndEarly(); }
  bool StaysInflated() const { return kernel_size.StaysInflated() && !backing.MayEndEarly(); }
  Task<> CorrectSize();
  Task<> InflateForUnknownSize();
  Task<> InflateForLostWatch();

  // Whether a mapping may have dirty pages, or pages that a read is filling.
  bool MayHaveStores() const { return !page_copies.is_empty(); }
  // See BackingFile::WriteBack.
  Task<> WriteBackStores(Extent extent, Executor* executor = nullptr);
  // The same for a read or write. Each takes a thread, and with async I/O there can be thousands.
  Task<> WriteBackStoresForTransfer(Extent extent, Executor& executor);
  void RecordStoreFailure(const Status& status) {
    store_failure = std::make_shared<Status>(status);
  }

  // Whether a write is in progress, or has ended since `time`.
  bool IsBeingWritten(TimePoint time) const {
    return kernel_size.has_active_write() || last_write_time_ >= time;
  }
  // Waits until the earlier buffered writes and write-backs have ended, and other hosts' mappings
  // show them.
  Task<> WaitUntilVisible();
  // Call it before the first handle is added.
  void RecordFirstOpen();

  // Only the kernel's inode gets the size in a lookup reply. A getattr follows before stat reports
  // a size, and before an open.
  std::uint64_t ChooseLookupSize() const;

  // The Unix time in ns of the latest write that is still buffered, or 0.
  std::int64_t GetBufferedWriteTime() const {
    return write_behind.GetEndOffset() != 0 ? last_write_unix_time_ns_ : 0;
  }
  // Gives `info` the times of the writes that the servers have reported, and of the one at
  // `buffered_time_ns`, if that is not 0.
  void ApplyWriteTimes(std::int64_t buffered_time_ns, FileInfo& info) const;
  // Applies `request` for `caller`.
  Task<Result<FileInfo>> SetAttributes(const fuse_ctx& caller, SetAttributesRequest request);

  // The newest mode, owner and ACL that this mount has seen.
  const Permissions& permissions() const { return permissions_; }
  // The attributes that came with them last.
  const FileInfo& last_info() const { return last_info_; }
  // Returns whether they have changed.
  bool UpdatePermissions(const FileInfo& info);
  // Call it after UpdatePermissions, for a request that was sent after `start_time`.
  void RecordModeQuery(TimePoint start_time);
  // Await it before each getattr reply, which a write or a change of the size can make the kernel
  // discard. It acts once for each change of the permissions.
  Task<> RefreshKernelPermissions();
  // Returns the ACL for a getxattr reply, which the kernel may cache.
  ExtendedAttributes PrepareAclReply();
  // Makes the kernel drop that ACL. Returns false if it cannot have one. Otherwise the node must
  // stay for the lookups in progress, whose replies the kernel then discards.
  bool DropKernelAcl();
  // Returns true once if such a reply has become outdated, or DropKernelAcl may hide a change.
  bool TakeAclChange();
  // Returns EACCES if a change that the kernel may have missed forbids an open with `flags`.
  Status RecheckOpen(const fuse_ctx& caller, int flags) const;

  const FileId id;
  const Layout layout;
  const EngineFilePtr file;
  std::string name;                   // As of the last lookup.
  std::uint64_t last_known_size = 0;  // For replies that cannot wait for a query.
  std::optional<LookupResult> last_lookup;
  TimePoint lookup_time = TimePoint::min();  // No copy had replaced the file by then.
  std::shared_ptr<FileCreation> creation;
  bool was_looked_up = false;
  std::size_t open_count = 0;
  std::size_t read_write_count = 0;  // The handles through which a mapping can store.
  ChangeWatch watch;
  KernelPages pages;
  KernelSize kernel_size;
  BackingFile backing;
  std::shared_ptr<const Status> write_back_failure;  // The latest one of the backing inode.
  // The latest loss of mapped stores that no reply to a write-back has reported.
  std::shared_ptr<const Status> store_failure;
  bool has_all_page_copies = false;  // Of the backing inode's cached pages.
  bool is_unlinked = false;
  // This mount has removed one of several names. The kernel may have decremented a link count that
  // already lacked it.
  bool has_lost_link = false;
  std::vector<Orphan> orphans;  // Each session that may own the unlinked file.
  LockHolders lock_holders;
  Appender appender;
  PageCopies page_copies;
  Semaphore fragmented_write_back_mutex;  // Bounds the memory for their extents.
  WriteBehindBuffer write_behind;
  SmallWriteRouter small_writes;
  MappedPages mapped_pages;  // Its tasks use the members above.

 private:
  SizeQueryKind ChooseGetattrQueryKind() const;
  bool MayKernelLackPermissions() const;

  ClusterLink& link_;
  FileInfo last_info_;
  Permissions permissions_;
  bool have_permissions_changed_ = false;
  std::optional<ExtendedAttributes> oldest_acl_reply_;
  bool may_kernel_have_acl_ = false;
  bool may_have_discarded_lookup_ = false;
  std::uint64_t refreshed_permission_version_ = 0;
  // An open that the kernel has allowed by an old mode may then arrive at any time.
  bool has_permission_refresh_failed_ = false;
  // For each running query, by its number, the highest end of the writes since it began.
  std::map<std::uint64_t, std::uint64_t> written_ends_;
  std::uint64_t query_count_ = 0;
  std::uint64_t last_finished_query_ = 0;
  std::uint64_t unwatched_query_count_ = 0;
  ExactSizeToken exact_size_token_ = std::make_shared<char>();
  std::uint64_t queried_size_ = 0;
  std::uint64_t queried_data_size_ = 0;
  TimePoint query_start_time_ = TimePoint::min();  // Of `queried_size_`.
  TimePoint last_write_time_ = TimePoint::min();
  std::int64_t last_write_unix_time_ns_ = 0;
  Semaphore attribute_mutex_;
  Semaphore write_back_permits_;
  Condition query_ended_;
};

// An open file description. The kernel releases it after all its other requests have their replies.
struct Handle {
  bool can_read() const { return (flags & O_ACCMODE) != O_WRONLY; }
  bool can_write() const { return (flags & O_ACCMODE) != O_RDONLY; }
  bool may_buffer() const { return can_write() && job.uses_write_behind; }
  // Whether that holds for the next write.
  bool MayBufferNow() const;
  // Returns the failure of any buffered write to the file since this handle was opened.
  Status GetBufferedWriteStatus() const {
    const bool has_failed = can_write() && node->write_behind.failure_count() != failure_count;
    return has_failed ? node->write_behind.last_failure() : Status();
  }
  // Returns the node's latest write-back failure, once, if this handle was open then.
  Status TakeWriteBackFailure();
  // Awaits MappedPages::SecureStores, and then does the same for the node's `store_failure`.
  Task<Status> SecureStores();
  // `thread_id` must be waiting for the reply to its write.
  BufferedWriter IdentifyWriter(pid_t thread_id);

  std::uint64_t id = 0;
  std::shared_ptr<FileNode> node;
  int flags = 0;
  JobSettings job;  // Of the process that opened it.
  std::uint64_t failure_count = 0;
  TransferPath transfer_path;
  PathRotation path_rotation;
  // The kernel's end of the latest request that may be an append, and whether a request at that
  // offset has failed in a call that io_uring may continue: see RecordAppendResult.
  std::optional<std::uint64_t> last_append_end;
  bool has_partial_append = false;
  pid_t last_writer_thread_id = 0;
  pid_t last_writer_process_id = 0;
  // Whether it has tried to buffer a write since the start of its last close or fsync.
  bool has_unflushed_writes = false;
  std::shared_ptr<const void> wal_index_registration;
  bool skips_flush = false;   // The kernel sends no request when it is closed.
  int kernel_file_count = 1;  // With the backing file, which a mapping keeps open, it is 2.
  std::shared_ptr<const Status> known_write_back_failure =
      node ? node->write_back_failure : nullptr;
  std::shared_ptr<const Status> known_store_failure = node ? node->store_failure : nullptr;
};

}  // namespace stripeflow::mount
