#include "server/flows/write_flow.h"

#include <algorithm>
#include "protocol/mode_age.h"

namespace stripeflow {
namespace {

// See GetMaxCommitDelay and journal/cpu-per-unit.md.
constexpr std::uint64_t kMinCommitDelayFlowCount = 8;
constexpr Duration kMaxPromptResponseTime = 4ms;
constexpr int kCommitDelayDivisor = 4;
constexpr Duration kMaxCommitDelay = 8ms;

Status CheckPayload(const Frame& frame, std::uint64_t expected_size, std::uint32_t expected_crc) {
  if (frame.payload_size != expected_size) {
    return MakeError(EINVAL, "payload_size={} differs from the descriptor's size={}",
                     frame.payload_size, expected_size);
  }
  if (frame.payload_crc == expected_crc) return {};
  return MakeError(kRetryError, "received data has crc={:#010x}, expected crc={:#010x}",
                   frame.payload_crc, expected_crc);
}

}  // namespace

// The buffer of one credit. The session holds it until its payload has arrived, and then the store,
// which may outlive the server.
class WriteFlow::Chunk {
 public:
  explicit Chunk(WriteFlow& flow)
      : credit_time(flow.resources_.context.loop.Now()),
        reservation_(flow.resources_.scheduler, flow),
        pool_(flow.resources_.pool),
        data_(pool_->AcquireBuffer(), flow.resources_.context.chunk_size) {}
  ~Chunk() { pool_->ReleaseBuffer(data_.data()); }

  MutableByteView data() const { return data_; }
  void Shrink(std::size_t size) { data_ = data_.first(size); }
  // Null once the server is destroyed.
  WriteFlow* GetFlow() const {
    return reservation_.GetScheduler() ? static_cast<WriteFlow*>(&reservation_.flow()) : nullptr;
  }

  const TimePoint credit_time;
  std::optional<FragmentKey> key;  // Nullopt for parity.
  Extent range;                    // Of a fragment.
  std::uint64_t session_id = 0;
  TimePoint append_time;

 private:
  BufferReservation reservation_;
  std::shared_ptr<BufferPool> pool_;
  MutableByteView data_;
};

WriteFlow::WriteFlow(WriteResources& resources, StreamId stream_id, const WriteRequest& request)
    : Flow({.stream_id = stream_id,
            .byte_count = request.byte_count,
            .age = request.age_us * 1us,
            .timeout = request.timeout_ms * 1ms,
            .is_urgent = request.is_parity,
            .allows_bypass = request.allows_bypass}),
      resources_(resources),
      file_(request.file),
      open_time_(resources.context.loop.Now()),
      is_parity_(request.is_parity),
      uses_version_(!request.is_parity && !request.has_version),
      is_single_chunk_(request.chunk_count == 1),
      end_offset_(uses_version_ ? request.end_offset : 0),
      mark_(request.mark),
      write_time_ns_(request.write_time_ns),
      ungranted_count_(request.chunk_count),
      unreceived_count_(request.chunk_count),
      mark_end_(request.mark ? request.mark->end : 0) {}

std::uint32_t WriteFlow::GetDemand() const {
  return std::min(ungranted_count_, resources_.scheduler.ring_depth() - buffer_count());
}

void WriteFlow::OnGrant(std::uint32_t count) {
  FlowScheduler& scheduler = resources_.scheduler;
  if (const Status status = SendCredits(count); !status.ok()) {
    scheduler.FailFlow(*this, status);
    scheduler.ReleaseBuffers(*this, count);
  }
}

Status WriteFlow::SendCredits(std::uint32_t count) {
  FlowScheduler& scheduler = resources_.scheduler;
  SF_RETURN_IF_ERROR(resources_.context.lease.Check());
  VersionGrant grant;
  if (!has_started()) {
    SF_ASSIGN_OR_RETURN(
        grant, resources_.context.versions.GrantWriteVersion(file_, end_offset_, uses_version_));
    grant.mode_age_us = GetModeAgeUs(resources_.context.appends.ListAppends(file_));
    if (mark_ && mark_->version == 0) mark_->version = grant.mark_version;
  }
  ungranted_count_ -= count;
  credit_count_ += count;
  scheduler.StartAwaitingPeer(*this, count);
  for (std::uint32_t index = 0; index < count; ++index) {
    auto chunk = std::make_shared<Chunk>(*this);
    const MutableByteView buffer = chunk->data();
    session().PostBuffer(stream_id(), buffer, std::move(chunk));
  }
  if (has_started()) {
    session().Send(stream_id(), Credit{count});
  } else {
    session().Send(stream_id(), Ready{grant, count, scheduler.GetLoadReport()});
  }
  return {};
}

std::optional<VersionGrant> WriteFlow::GrantBypassVersion() {
  if (!is_parity_) resources_.context.versions.RecordHandoff(file_);
  if (is_parity_ || has_started() || !resources_.context.lease.Check().ok()) return std::nullopt;
  Result<VersionGrant> grant =
      resources_.context.versions.GrantWriteVersion(file_, end_offset_, uses_version_);
  if (!grant.ok()) return std::nullopt;
  grant->mode_age_us = GetModeAgeUs(resources_.context.appends.ListAppends(file_));
  return *grant;
}

void WriteFlow::ReceiveChunk(const Frame& frame) {
  auto chunk = std::static_pointer_cast<Chunk>(frame.buffer_owner);
  chunk->Shrink(frame.payload_size);
  WriteFlow* flow = chunk->GetFlow();
  if (flow != nullptr && flow->is_active()) flow->AcceptChunk(std::move(chunk), frame);
}

void WriteFlow::AcceptChunk(std::shared_ptr<Chunk> chunk, const Frame& frame) {
  FlowScheduler& scheduler = resources_.scheduler;
  SF_CHECK(unreceived_count_ > ungranted_count_);  // I1
  --credit_count_;
  scheduler.StopAwaitingPeer(*this, 1);
  scheduler.RecordPeerProgress(peer());
  --unreceived_count_;
  Result<Record> record = MakeRecord(frame);
  if (!record.ok()) return scheduler.FailFlow(*this, record.status());
  AppendChunk(std::move(*record), std::move(chunk));
  // The mark may share the last chunk's flush only if no chunk can fail without it (I7).
  if (unreceived_count_ == 0 && has_mark() && !may_run_out_of_space_) AppendMark();
  scheduler.RequestBuffers(*this);
}

// The append must follow these checks without a suspension: fences and the version floor rely on
// every accepted record being in the log's queue.
Result<Record> WriteFlow::MakeRecord(const Frame& frame) const {
  SF_RETURN_IF_ERROR(resources_.context.lease.Check());
  SF_RETURN_IF_ERROR(resources_.context.seals.CheckWritable(file_));
  if (frame.type == ParityData::kType) {
    SF_ASSIGN_OR_RETURN(ParityData message, Decode<ParityData>(frame.body));
    return MakeParityRecord(std::move(message), frame);
  }
  SF_ASSIGN_OR_RETURN(FragmentData message, Decode<FragmentData>(frame.body));
  return MakeFragmentRecord(std::move(message.fragment), frame);
}

Result<Record> WriteFlow::MakeFragmentRecord(Fragment fragment, const Frame& frame) const {
  if (is_parity_) return MakeError(EINVAL, "a flow with is_parity carries a fragment");
  SF_RETURN_IF_ERROR(resources_.context.CheckFragment(fragment));
  SF_RETURN_IF_ERROR(CheckPayload(frame, fragment.GetSize(), fragment.crc));
  SF_RETURN_IF_ERROR(resources_.context.redundancy.CheckFragment(file_, fragment.GetKey()));
  SF_RETURN_IF_ERROR(resources_.context.changes.CheckNotLeased(file_));
  return PutFragment{file_, {std::move(fragment)}};
}

Result<Record> WriteFlow::MakeParityRecord(ParityData message, const Frame& frame) const {
  ParityGroup& group = message.group;
  const ServerContext& context = resources_.context;
  SF_RETURN_IF_ERROR(ValidateGroup(group, context.server_id, context.chunk_size));
  SF_RETURN_IF_ERROR(CheckPayload(frame, group.GetSize(), group.crc));
  SF_RETURN_IF_ERROR(context.redundancy.CheckDomains(message.domain_revision));
  SF_RETURN_IF_ERROR(context.redundancy.CheckFence(file_, message, open_time_));
  if (message.is_resent) context.redundancy.NoteResentGroup(file_, group);
  return PutGroup{file_, std::move(group)};
}

// A client that is slow to use its credit is limited by its CPU or link, not by this commit. Its
// chunk can then wait for those of other flows, since a commit costs more CPU time than a chunk.
Duration WriteFlow::GetMaxCommitDelay(const Chunk& chunk) const {
  if (!is_single_chunk_ || resources_.scheduler.active_count() < kMinCommitDelayFlowCount)
    return {};
  const Duration excess =
      resources_.context.loop.Now() - chunk.credit_time - kMaxPromptResponseTime;
  return std::clamp<Duration>(excess / kCommitDelayDivisor, {}, kMaxCommitDelay);
}

void WriteFlow::AppendChunk(Record record, std::shared_ptr<Chunk> chunk) {
  const ServerContext& context = resources_.context;
  const ByteView data = chunk->data();
  if (const auto* put = std::get_if<PutFragment>(&record)) {
    chunk->key = put->entry.fragment.GetKey();
    chunk->range = GetEnclosingRange(put->entry.fragment.extents);
    chunk->session_id = session().id();
  }
  if (chunk->key) context.changes.BeginChange(file_);
  may_run_out_of_space_ |= has_mark() && !context.store.HasFreeSpace(data.size());
  ++pending_append_count_;
  chunk->append_time = resources_.scheduler.backlog().StartTransfer();
  context.redundancy.BeginForegroundIo();
  auto on_commit = [chunk](Result<Commit> commit) {
    if (WriteFlow* flow = chunk->GetFlow()) flow->OnChunkCommit(*chunk, commit);
  };
  const Duration max_commit_delay = GetMaxCommitDelay(*chunk);
  context.store.Append({.record = std::move(record),
                        .data = {data, std::move(chunk)},
                        .max_commit_delay = max_commit_delay,
                        .on_commit = std::move(on_commit)});
}

void WriteFlow::OnChunkCommit(const Chunk& chunk, const Result<Commit>& commit) {
  const ServerContext& context = resources_.context;
  resources_.scheduler.backlog().FinishTransfer(chunk.append_time);
  context.redundancy.EndForegroundIo();
  if (chunk.key) context.changes.EndChange(file_);
  if (commit.ok()) resources_.scheduler.RecordTransfer(*this, chunk.data().size());
  if (commit.ok() && chunk.key) {
    if (chunk.key->home != context.server_id) resources_.delegated_size += chunk.data().size();
    context.redundancy.NoteFragment(file_, *chunk.key);
    context.size_watches.SendPageNotices(file_, chunk.range, chunk.session_id);
    if (has_closed_session_) context.size_watches.AbandonNotices(chunk.session_id);
  }
  OnCommit(commit);
}

void WriteFlow::AppendMark() {
  SF_CHECK(unreceived_count_ == 0 && (pending_append_count_ == 0 || !may_run_out_of_space_));  // I7
  std::vector<SizeMark> marks;
  if (mark_) marks.push_back(*std::exchange(mark_, std::nullopt));
  ack_.reported_times = resources_.context.reported_times.GetTimes(file_);
  UpdateFile record =
      ServerContext::MakeMarkRecord(file_, std::move(marks), std::exchange(write_time_ns_, 0));
  ++pending_append_count_;
  auto on_commit = [token = resources_.scheduler.GetToken(),
                    flow = shared_from_this()](Result<Commit> commit) {
    if (token.expired()) return;
    auto& write_flow = static_cast<WriteFlow&>(*flow);
    write_flow.resources_.context.changes.RecordChange(write_flow.file_);
    write_flow.OnCommit(commit);
  };
  resources_.context.store.Append({.record = std::move(record),
                                   .follows_queued_data = true,
                                   .on_commit = std::move(on_commit)});
}

void WriteFlow::OnCommit(const Result<Commit>& commit) {
  --pending_append_count_;
  if (!is_active()) return;
  FlowScheduler& scheduler = resources_.scheduler;
  const Status commit_status = resources_.context.seals.CheckCommit(file_, commit);
  if (commit_status.ok()) {
    ack_.position = std::max(ack_.position, commit->position);
    ack_.truncate_revision = std::max(ack_.truncate_revision, commit->truncate_revision);
    ack_.write_time_ns = std::max(ack_.write_time_ns, commit->write_time_ns);
    if (unreceived_count_ > 0 || pending_append_count_ > 0) return;
  }
  const Status lease_status = resources_.context.lease.Check();
  if (!lease_status.ok()) return scheduler.FailFlow(*this, lease_status);
  if (commit_status.code() == ENOSPC) {
    const Status status =
        resources_.context.redundancy.CheckDiskStaysFull(start_time(), deadline());
    if (!status.ok()) return scheduler.FailFlow(*this, status);
  }
  if (!commit_status.ok()) return scheduler.FailFlow(*this, commit_status);
  if (has_mark()) {
    const Status seal_status = resources_.context.seals.CheckWritable(file_);
    return seal_status.ok() ? AppendMark() : scheduler.FailFlow(*this, seal_status);
  }
  SendAck();
}

bool WriteFlow::SendSizeNotices() {
  if (is_parity_ && mark_end_ == 0) return false;
  const SizeVersion version =
      mark_end_ == 0 ? SizeVersion() : SizeVersion{ack_.truncate_revision, mark_end_};
  return resources_.context.size_watches.SendNotices(file_, version, session().id());
}

void WriteFlow::SendAck() {
  FlowScheduler& scheduler = resources_.scheduler;
  ack_.has_pending_notices = SendSizeNotices();
  ack_.load = scheduler.GetLoadReport();
  if (!is_parity_) ack_.appends = resources_.context.appends.ListAppends(file_);
  SF_CHECK(ungranted_count_ == 0 &&
           ack_.position <= resources_.context.store.GetPosition());  // I16
  session().Send(stream_id(), ack_);
  scheduler.CompleteFlow(*this);
}

void WriteFlow::OnEnd() {
  has_closed_session_ = !session().is_open();
  RevokeCredits(/*expects_late_data=*/true);
}

void WriteFlow::RevokeCredits(bool expects_late_data) {
  if (credit_count_ == 0) return;
  resources_.scheduler.StopAwaitingPeer(*this, std::exchange(credit_count_, 0));
  session().RevokeBuffers(stream_id(), expects_late_data);
}

}  // namespace stripeflow
