#include "fuse/inodes/file_node.h"

#include <algorithm>

#include "base/scope_exit.h"
#include "client/call.h"
#include "client/write/mode_change.h"
#include "fuse/callers/caller.h"
#include "fuse/data/wal_databases.h"
#include "fuse/mount.h"
#include "protocol/write_time.h"

namespace stripeflow::mount {
namespace {

constexpr std::size_t kMaxWriteBackThreadCount = 128;

// How long a size query waits for another one.
constexpr Duration kMaxQueryDelay = 250ms;
// A watch expires after 2 s. The rest is for the first poll.
constexpr Duration kMaxWatchAge = 1s;

}  // namespace

FileNode::FileNode(ClusterLink& link, const KernelAccess& kernel, WriteBehindBudget& budget,
                   const FileInfo& info, EngineFilePtr engine_file)
    : id(info.id),
      layout(info.layout),
      file(std::move(engine_file)),
      pages(kernel, id),
      kernel_size(kernel, id, last_known_size, pages),
      backing(kernel, id, last_known_size),
      appender(link, id, file, kernel_size),
      fragmented_write_back_mutex(link.loop(), 1),
      write_behind(link, budget, layout, file),
      mapped_pages(link, kernel, *this),
      link_(link),
      last_info_(info),
      permissions_(Permissions::FromFile(info)),
      attribute_mutex_(link.loop(), 1),
      write_back_permits_(link.loop(), kMaxWriteBackThreadCount),
      query_ended_(link.loop()) {
  file->mode_tracker = std::make_shared<client::ModeTracker>();
  file->clock->ObserveRecord(info);
}

EngineFilePtr FileNode::OpenEngineFile() const {
  EngineFilePtr other = *ClientEngine::OpenFile({id, layout});
  other->mode_tracker = file->mode_tracker;
  other->clock = file->clock;
  other->known_size = file->known_size;
  return other;
}

SizeQueryKind FileNode::ChooseGetattrQueryKind() const {
  // The lease is for the open that may follow, and for its first calls.
  if (open_count == 0 && write_behind.GetEndOffset() == 0) return SizeQueryKind::kWithWatchAndLease;
  // This mount's own writes would end another shard's watch.
  return open_count != 0 && !NeedsSizeWatch() && !is_exact_size_needed()
             ? SizeQueryKind::kWithoutWatch
             : SizeQueryKind::kWithWatch;
}

Task<Status> FileNode::QuerySize(TimePoint deadline, Shard* shard) {
  // The thousands of opens of a shared file would each ask every server. Any query that starts
  // after this call did can answer it.
  const std::uint64_t earlier_query_count = query_count_;
  const TimePoint call_time = link_.loop().Now();
  const TimePoint wait_deadline = call_time + std::min((deadline - call_time) / 2, kMaxQueryDelay);
  while (!written_ends_.empty() && link_.loop().Now() < wait_deadline) {
    co_await query_ended_.WaitUntil(wait_deadline);
    if (last_finished_query_ > earlier_query_count) co_return Status();
  }
  const std::uint64_t query_number = ++query_count_;
  const std::uint64_t& written_end = written_ends_[query_number];
  const ScopeExit end_query([&] {
    written_ends_.erase(query_number);
    query_ended_.NotifyAll();
  });
  // An answer from the lease relies on the watch of the query that took it.
  if (!is_size_watched()) file->size_lease = {};
  const TimePoint now = link_.loop().Now();
  const bool is_leased = file->size_lease.IsCurrent(now);
  const TimePoint start_time = is_leased ? query_start_time_ : now;
  // Taken first, because a batch may finish after the servers have answered.
  std::uint64_t buffered_end = write_behind.GetEndOffset();
  const Revision buffered_revision = write_behind.GetTruncateRevision();
  const SizeQueryKind kind = is_leased ? SizeQueryKind::kWithWatch : ChooseGetattrQueryKind();
  if (shard != nullptr && kind == SizeQueryKind::kWithoutWatch) RecordSizeNotice();
  Task<Result<std::uint64_t>> query =
      shard != nullptr ? shard->mount().size_queries().QuerySize(*shard, *this, kind, deadline)
                       : link_.engine().WatchSize(file, deadline);
  SF_CO_ASSIGN_OR_RETURN(std::uint64_t size, co_await query);
  if (IsBeingWritten(now)) file->size_lease = {};
  if (buffered_end > size && file->known_size.truncate_revision > buffered_revision) {
    // Only the servers know which of the buffered writes that truncate has cut.
    co_await write_behind.Drain();
    buffered_end = 0;
    SF_CO_ASSIGN_OR_RETURN(size, co_await link_.engine().WatchSize(file, deadline));
  }
  if (query_number > last_finished_query_) {
    if (query_number > unwatched_query_count_) kernel_size.RecordKnownSize();
    query_start_time_ = start_time;
    last_finished_query_ = query_number;
    queried_size_ = std::max(size, buffered_end);
    queried_data_size_ = queried_size_ - (buffered_end != 0 ? 0 : std::min(size, file->hole_size));
    last_known_size = std::max(queried_size_, written_end);
  }
  co_return Status();
}

Task<Result<bool>> FileNode::LowerKernelSize(KernelSize& inode_size) {
  const ExactSizeToken token = GetExactSizeToken();
  SF_CO_RETURN_IF_ERROR(co_await QuerySize(link_.GetDeadline()));
  co_return co_await inode_size.LowerSize();
}

Task<> FileNode::CorrectSize() {
  co_await backing.CorrectSize();
  co_await kernel_size.CorrectSize();
}

Task<> FileNode::InflateForUnknownSize() {
  if (backing.NeedsSizeUpdates()) co_await backing.kernel_size().InflateForUnknownSize();
  co_await kernel_size.InflateForUnknownSize();
}

Task<> FileNode::InflateForLostWatch() {
  if (backing.NeedsSizeUpdates()) co_await backing.kernel_size().InflateForLostWatch();
  co_await kernel_size.InflateForLostWatch();
}

Task<> FileNode::WriteBackStoresForTransfer(Extent extent, Executor& executor) {
  if (!MayHaveStores()) co_return;
  const Semaphore::Permit permit = co_await write_back_permits_.Acquire();
  co_await WriteBackStores(extent, &executor);
}

Task<> FileNode::WriteBackStores(Extent extent, Executor* executor) {
  if (!MayHaveStores()) co_return;
  co_await backing.WriteBack(extent, executor);
  co_await mapped_pages.WaitForDeferredStores(extent);
}

void FileNode::RecordWrite(std::uint64_t end_offset) {
  for (auto& [query_number, end] : written_ends_) end = std::max(end, end_offset);
  last_known_size = std::max(last_known_size, end_offset);
  last_write_time_ = link_.loop().Now();
  // Another shard may hold the lease, and a write-back does not wait for its recall.
  file->size_lease = {};
  last_write_unix_time_ns_ = link_.engine().IssueFileTime(file);
}

Task<> FileNode::WaitUntilVisible() {
  co_await write_behind.Drain();
  co_await link_.engine().WaitForWatchers(id);
}

void FileNode::RecordFirstOpen() {
  // Only the polls of an open file keep its watches from expiring.
  if (query_start_time_ < link_.loop().Now() - kMaxWatchAge) RecordSizeNotice();
  watch.size_time = query_start_time_;
  watch.page_time = link_.loop().Now();
  // It would answer fgetxattr.
  DropKernelAcl();
}

std::uint64_t FileNode::ChooseLookupSize() const {
  if (open_count != 0 || kernel_size.StaysInflated()) return kernel_size.size();
  return std::min(last_known_size, kernel_size.size());
}

void FileNode::ApplyWriteTimes(std::int64_t buffered_time_ns, FileInfo& info) const {
  ApplyLoggedWriteTime(file->write_time_ns, info);
  if (buffered_time_ns != 0) ApplyWriteTime(buffered_time_ns, info);
}

Task<Result<FileInfo>> FileNode::SetAttributes(const fuse_ctx& caller,
                                               SetAttributesRequest request) {
  if (request.modification_time_ns) {
    // Each of these would log a later time.
    co_await WriteBackStores({});
    co_await mapped_pages.SecureStores();
    co_await write_behind.Drain();
    co_await link_.engine().LoadWriteTime(file);
  }
  const Semaphore::Permit permit = co_await attribute_mutex_.Acquire();
  request.call_time_ns = link_.engine().IssueFileTime(file);
  Result<FileInfo> info = co_await link_.SetAttributes(caller, request, permissions_);
  if (info.ok()) UpdatePermissions(*info);
  co_return info;
}

bool FileNode::UpdatePermissions(const FileInfo& info) {
  file->clock->ObserveRecord(info);
  if (info.permission_version >= permissions_.version) last_info_ = info;
  if (info.permission_version <= permissions_.version) return false;
  permissions_ = Permissions::FromFile(info);
  have_permissions_changed_ = true;
  return true;
}

void FileNode::RecordModeQuery(TimePoint start_time) {
  lookup_time = std::max(lookup_time, start_time);
  file->mode_tracker->RecordMode(permissions_.mode, permissions_.gid, start_time);
}

bool FileNode::MayKernelLackPermissions() const {
  // A node without a lookup replaces an evicted one, which may have seen any change.
  return permissions_.version != 0 && (!was_looked_up || have_permissions_changed_);
}

Task<> FileNode::RefreshKernelPermissions() {
  const std::uint64_t version = permissions_.version;
  if (!MayKernelLackPermissions() || refreshed_permission_version_ == version) co_return;
  const bool is_refreshed = co_await kernel_size.RefreshAttributes();
  has_permission_refresh_failed_ |= !is_refreshed;
  refreshed_permission_version_ = version;
}

ExtendedAttributes FileNode::PrepareAclReply() {
  ExtendedAttributes acls = ListAcls(permissions_);
  if (!oldest_acl_reply_) oldest_acl_reply_ = acls;
  may_kernel_have_acl_ = true;
  return acls;
}

bool FileNode::DropKernelAcl() {
  if (!std::exchange(may_kernel_have_acl_, false)) return false;
  kernel_size.DiscardPendingReplies();
  may_have_discarded_lookup_ = true;
  return true;
}

bool FileNode::TakeAclChange() {
  if (std::exchange(may_have_discarded_lookup_, false) && have_permissions_changed_) return true;
  if (!oldest_acl_reply_ || *oldest_acl_reply_ == ListAcls(permissions_)) return false;
  oldest_acl_reply_.reset();
  return true;
}

Status FileNode::RecheckOpen(const fuse_ctx& caller, int flags) const {
  if (permissions_.version == 0) return {};
  const bool is_refreshed = caller.pid == 0 && !has_permission_refresh_failed_ &&
                            refreshed_permission_version_ == permissions_.version;
  return CheckOpen(caller, permissions_, flags,
                   /*accepts_unknown_caller=*/is_refreshed || !MayKernelLackPermissions());
}

Status Handle::TakeWriteBackFailure() {
  if (known_write_back_failure == node->write_back_failure) return {};
  known_write_back_failure = node->write_back_failure;
  return *known_write_back_failure;
}

Task<Status> Handle::SecureStores() {
  co_await node->mapped_pages.SecureStores();
  if (known_store_failure == node->store_failure) co_return Status();
  known_store_failure = node->store_failure;
  co_return *known_store_failure;
}

bool Handle::MayBufferNow() const { return may_buffer() && !HasOpenWalIndex(node->name); }

BufferedWriter Handle::IdentifyWriter(pid_t thread_id) {
  if (std::exchange(last_writer_thread_id, thread_id) != thread_id) {
    last_writer_process_id = ReadProcessId(thread_id);
  }
  return {id, last_writer_process_id, job.is_ambiguous ? JobConnections() : job.connections};
}

}  // namespace stripeflow::mount
