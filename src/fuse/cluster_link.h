#pragma once

#include <memory>

#include "api/helper_threads.h"
#include "base/async.h"
#include "client/engine.h"
#include "fuse/access/permissions.h"
#include "fuse/data/write_intent_table.h"
#include "fuse/mount_options.h"
#include "fuse/names/leased_names.h"
#include "fuse/names/shared_lookups.h"
#include "meta_client/format_gate.h"
#include "meta_client/meta_session.h"

namespace stripeflow::mount {

// Keeps a session from being closed as idle. It may be copied to and destroyed on any thread.
using SessionPin = std::shared_ptr<const void>;

// Turns the failure of a file from ClusterLink::FenceFile into the error for a lost lock.
Status ConvertFenceError(Status status);

// One event loop's connections to the metadata service and the storage servers.
class ClusterLink {
 public:
  // `fence` is as in EngineOptions.
  ClusterLink(EventLoop& loop, Network& network, const MountOptions& options,
              LeasedNames& leased_names, WriteIntentTable& write_intents,
              std::function<bool()> fence = nullptr);

  EventLoop& loop() { return loop_; }
  MetaClient& meta() { return meta_; }
  FormatGate& formats() { return formats_; }
  MetaSession& session() { return session_; }
  WriteIntentTable& write_intents() { return write_intents_; }
  ClientEngine& engine() { return engine_; }
  internal::HelperThreads& helpers() { return helpers_; }
  TimePoint GetDeadline() const { return loop_.Now() + timeout_; }

  template <typename MetaRequest>
  Task<Result<typename MetaRequest::Reply>> CallMeta(const MetaRequest& request) {
    return meta_.Call(request, GetDeadline());
  }
  // `path` has one name or none.
  Task<Result<FileInfo>> LookUpPath(PathReference path) {
    return LookUpPath(std::move(path), GetDeadline());
  }
  Task<Result<FileInfo>> LookUpPath(PathReference path, TimePoint deadline);
  bool MayLookUpNames() { return formats_.IsActive(LookupPathRequest::kFormatVersion); }
  Task<Result<LookupPathReply>> LookUpNames(const LookupPathRequest& request, TimePoint deadline);
  Task<Result<FileInfo>> LookUpFile(FileId id) { return LookUpPath({.base = id}); }
  // Applies `request` if the file's current permissions allow `caller` to. Unless they have
  // changed, `known` saves their lookup.
  Task<Result<FileInfo>> SetAttributes(fuse_ctx caller, SetAttributesRequest request,
                                       std::optional<Permissions> known);

  // Hold the pin before using the session and for as long as it owns a lock or an orphan.
  SessionPin PinSession();
  // Closes the session if it was not pinned since the previous call. Renewals are writes to etcd,
  // so idle mounts must not keep sessions.
  Task<> CloseSessionIfIdle();

  // Acquires `lock`, waiting for conflicting locks until `wait_deadline`, and then returns EAGAIN.
  Task<Result<SessionId>> AcquireLock(FileId file, FileLock lock, TimePoint wait_deadline);
  // Returns when another attempt to acquire `lock` is due.
  Task<Status> WaitForLock(FileId file, FileLock lock, TimePoint wait_deadline);
  // Held from the sending of a user's lock request until LockHolders has its outcome.
  Semaphore& lock_record_mutex() { return lock_record_mutex_; }

  // Returns EIO if the locks of `session` are lost. Waits while that is unknown. The functions
  // below accept 0, for a caller that holds no lock.
  Task<Status> VerifyLocks(SessionId session);
  // Returns `file`, restricted to changes that are ordered while `session` holds its locks.
  EngineFilePtr FenceFile(SessionId session, EngineFilePtr file);
  // Writes, but fails with EIO unless the locks of `session` are held from start to end. The write
  // starts when the task does, and is cancelled when the lease runs out.
  Task<Status> WriteUnderLocks(SessionId session, EngineFilePtr file,
                               std::vector<WriteExtent> extents,
                               BufferAccess access = BufferAccess::kExclusive,
                               TimePoint* progress_time = nullptr);
  // The same for ClientEngine::WriteBack.
  Task<Status> WriteBackUnderLocks(SessionId session, EngineFilePtr file,
                                   std::vector<WriteExtent> extents,
                                   const WriteVersions* versions = nullptr,
                                   TimePoint* progress_time = nullptr);

 private:
  Task<Result<FileInfo>> SendLookup(PathReference path, TimePoint deadline);
  Task<Result<FileInfo>> SendLeasedLookup(PathReference path, TimePoint deadline);
  Task<Status> RunUnderLocks(SessionId session, Task<Status> write);

  EventLoop& loop_;
  Duration timeout_;
  MetaClient meta_;
  FormatGate formats_{meta_};
  LeasedNames& leased_names_;
  WriteIntentTable& write_intents_;
  SharedLookups lookups_;
  MetaSession session_;
  internal::HelperThreads helpers_;
  ClientEngine engine_;
  Semaphore lock_record_mutex_{loop_, 1};
  SessionPin session_pin_ = std::make_shared<char>();
  bool was_session_pinned_ = false;
};

}  // namespace stripeflow::mount
