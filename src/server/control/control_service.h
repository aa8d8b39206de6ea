#pragma once

#include "protocol/buffered_write_messages.h"
#include "protocol/commit_messages.h"
#include "protocol/query_messages.h"
#include "protocol/status_messages.h"
#include "server/events/file_event_applier.h"
#include "server/server_context.h"

namespace stripeflow {

// Handles the calls without bulk data: versions, commit and location records and size queries.
// They use no flow buffer, so no backlog of reads or writes delays them (I4). The service's reply
// check verifies the lease after each has chosen its answer.
class ControlService {
 public:
  // Registers the handlers.
  ControlService(const ServerContext& context, FileEventApplier& events);

  std::uint64_t handed_off_size() const { return handed_off_size_; }

 private:
  // `method` may also take the id of the caller's session.
  template <typename Request, typename... SessionId>
  void RegisterHandler(
      Task<Result<typename Request::Reply>> (ControlService::*method)(Request, SessionId...));

  Task<Result<VersionGrant>> GrantWriteVersion(VersionRequest request, std::uint64_t session_id);
  Task<Result<BufferedGrant>> GrantBufferedVersion(BufferedVersionRequest request,
                                                   std::uint64_t session_id);
  Task<Result<EmptyReply>> ReleaseBufferedVersion(ReleaseBufferedVersionRequest request);
  Task<Result<TruncateGrant>> GrantTruncateVersion(TruncateVersionRequest request);
  Task<Result<CommitReply>> CommitWrite(CommitRequest request, std::uint64_t session_id);
  Task<Result<EmptyReply>> AnnounceTruncate(AnnounceTruncateRequest request,
                                            std::uint64_t session_id);
  Task<Result<WaitForWatchersReply>> WaitForWatchers(WaitForWatchersRequest request,
                                                     std::uint64_t session_id);
  Task<Result<WriteAck>> CommitLocations(LocationRequest request, std::uint64_t session_id);
  Task<Result<SizeReply>> GetSize(SizeRequest request);
  Task<Result<ChangeReply>> GetChanges(ChangeRequest request, std::uint64_t session_id);
  Task<Result<ReadLeaseReply>> UpdateReadLease(ReadLeaseRequest request);
  Task<Result<SeekReply>> Seek(SeekRequest request);

  // Returns once the disk is current for `file`, and the file events up to `revision` are applied.
  Task<Status> WaitUntilCurrent(FileId file, Revision revision);
  Status CheckMarks(const CommitRequest& request) const;
  Task<Result<WriteAck>> CommitMarks(CommitRequest& request, std::uint64_t session_id);
  Task<Result<Commit>> CommitChange(FileId file, Record record);
  Status CheckLocation(const LocationRequest& request, const FragmentLocation& location) const;
  Task<Result<Commit>> CommitLocation(FileId file, FragmentLocation location,
                                      std::uint64_t session_id);
  LoadReport GetWriteLoad() const { return context_.health.writes().stragglers.GetReport(); }

  const ServerContext& context_;
  FileEventApplier& events_;
  std::uint64_t handed_off_size_ = 0;
  TaskScope commits_;
};

}  // namespace stripeflow
