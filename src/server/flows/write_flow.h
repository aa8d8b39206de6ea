#pragma once

#include <memory>
#include <optional>

#include "server/flows/buffer_pool.h"
#include "server/flows/fence_service.h"
#include "server/flows/flow_scheduler.h"
#include "server/server_context.h"

namespace stripeflow {

// What the write flows of one server share.
struct WriteResources {
  const ServerContext& context;
  std::shared_ptr<BufferPool> pool;
  FlowScheduler scheduler;
  std::uint64_t delegated_size = 0;
  FenceService fence_service{context, scheduler};
};

// The server's side of one write: Ready with the version, chunks under credits, WriteAck. A credit
// is a posted buffer (I1), which is released when its chunk has committed.
class WriteFlow final : public Flow {
 public:
  // `request` is validated.
  WriteFlow(WriteResources& resources, StreamId stream_id, const WriteRequest& request);

  FileId file() const { return file_; }
  bool is_parity() const { return is_parity_; }
  std::uint32_t unreceived_count() const { return unreceived_count_; }
  std::uint32_t credit_count() const { return credit_count_; }
  bool needs_credits() const { return ungranted_count_ > 0; }
  // Verifies and appends the payload of `frame`, which is in a buffer of a write flow, unless that
  // flow has ended.
  static void ReceiveChunk(const Frame& frame);
  // The client may have used a credit before it learns of this, unless it has cancelled the flow.
  void RevokeCredits(bool expects_late_data);

  std::uint32_t GetDemand() const override;
  void OnGrant(std::uint32_t count) override;
  void OnEnd() override;
  std::optional<VersionGrant> GrantBypassVersion() override;

 private:
  class Chunk;

  // The first credits go out in Ready, with the version. On error none is sent.
  Status SendCredits(std::uint32_t count);
  void AcceptChunk(std::shared_ptr<Chunk> chunk, const Frame& frame);
  Result<Record> MakeRecord(const Frame& frame) const;
  Result<Record> MakeFragmentRecord(Fragment fragment, const Frame& frame) const;
  Result<Record> MakeParityRecord(ParityData message, const Frame& frame) const;
  Duration GetMaxCommitDelay(const Chunk& chunk) const;
  void AppendChunk(Record record, std::shared_ptr<Chunk> chunk);
  void OnChunkCommit(const Chunk& chunk, const Result<Commit>& commit);
  bool has_mark() const { return mark_ || write_time_ns_ > 0; }
  void AppendMark();
  void OnCommit(const Result<Commit>& commit);
  // Returns WriteAck::has_pending_notices.
  bool SendSizeNotices();
  void SendAck();

  WriteResources& resources_;
  const FileId file_;
  const TimePoint open_time_;
  const bool is_parity_;
  const bool uses_version_;
  const bool is_single_chunk_;
  const std::uint64_t end_offset_;  // See VersionRequest.
  // Both are reset once they are appended.
  std::optional<SizeMark> mark_;
  std::int64_t write_time_ns_;
  std::uint32_t ungranted_count_;
  std::uint32_t unreceived_count_;
  std::uint32_t credit_count_ = 0;
  std::uint32_t pending_append_count_ = 0;
  // Whether an appended chunk may yet fail for lack of space.
  bool has_closed_session_ = false;  // At the end of the flow.
  bool may_run_out_of_space_ = false;
  std::uint64_t mark_end_;
  WriteAck ack_;
};

}  // namespace stripeflow
