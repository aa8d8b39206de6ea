#pragma once

#include <list>
#include <map>
#include <string>

#include "base/task_group.h"
#include "client/cache/read_stream.h"
#include "client/connections/latency_estimate.h"
#include "client/connections/server_pool.h"
#include "client/engine.h"
#include "client/file_clock.h"
#include "client/size/absence_table.h"
#include "client/size/notice_waiter.h"
#include "client/size/size_batcher.h"
#include "client/size/size_lease_tracker.h"
#include "client/write/staging.h"
#include "client/write/write_batcher.h"
#include "client/write/write_confirmer.h"
#include "client/write/write_order.h"
#include "client/write/write_pacer.h"
#include "client/write/write_time_check.h"
#include "protocol/placement.h"

namespace stripeflow::client {

class ModeTracker;

class ServerRequest;

// The highest truncate revision that any reply carried, and a lower bound of the size since then.
struct KnownSize {
  void Merge(Revision revision, std::uint64_t lower_bound) {
    if (revision > truncate_revision) *this = {revision, 0};
    if (revision == truncate_revision) size = std::max(size, lower_bound);
  }

  Revision truncate_revision = 0;
  std::uint64_t size = 0;
};

// See client/write/append_versions.h.
struct RecordedAppend {
  Incarnation incarnation = 0;
  TimePoint request_time;
};

struct EngineFile {
  FileHandle handle;
  KnownSize known_size;
  std::function<bool()> fence;  // Optional. See File::WithFence.
  std::uint64_t read_end = 0;   // Of the latest read.
  ReadStreamTable read_streams;
  std::uint64_t hole_size = 0;     // A lower bound, from the latest exact size query.
  std::int64_t write_time_ns = 0;  // The latest one in a size reply.
  LeasedSize size_lease;           // See ClientEngine::WatchSize.
  // By home. Each truncate up to this version is in `known_size`, or will never commit.
  std::map<ServerId, Version> resolved_truncate_versions;
  std::map<ServerId, RecordedAppend> recorded_appends;  // By home.
  std::shared_ptr<ModeTracker> mode_tracker;            // Optional, and shared between threads.
  // Shared by all EngineFiles of one open file.
  std::shared_ptr<FileClock> clock = std::make_shared<FileClock>();
  // See Call::GetPlacement. An idle file does not keep an old view in memory.
  Placement placement;
  std::weak_ptr<const ClusterView> placement_view;
};

// The state that all calls of one engine share.
struct EngineContext {
  MetaClient& meta;
  ServerPool servers;
  WriteOrder write_order;
  WriteBatcher write_batcher;
  WriteConfirmer write_confirmer{servers};
  WritePacer write_pacer{servers.loop()};
  BlockPool blocks;
  StagingLimiter write_staging;
  StagingLimiter read_staging;
  // Until then, reads keep private copies for reconstructions.
  TimePoint read_staging_end_time = TimePoint::min();
  ClientStatistics statistics;
  LatencyEstimate data_latency;  // From the start of a slice with groups until it is durable.
  LatencyEstimate parity_handshake_latency;
  NoticeWaiter notice_waiter;
  AbsenceTable absences{meta};
  SizeLeaseTracker size_leases{meta};
  SizeBatcher size_batcher{servers.loop()};
};

// One call in progress. Its steps retry without limit; the deadline ends them by cancellation.
class Call {
 public:
  // `name` is for error messages, and outlives the call like `engine`. See ClientEngine::Write for
  // `progress_time`.
  Call(EngineContext& engine, EngineFilePtr file, const char* name, TimePoint deadline,
       TimePoint* progress_time = nullptr)
      : engine_(engine),
        file_(std::move(file)),
        name_(name),
        deadline_(deadline),
        progress_time_(progress_time) {}
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;

  EngineContext& engine() const { return engine_; }
  EventLoop& loop() const { return engine_.servers.loop(); }
  ServerPool& servers() const { return engine_.servers; }
  ClientStatistics& statistics() const { return engine_.statistics; }
  const EngineOptions& options() const { return engine_.servers.options(); }
  ModeTracker* mode_tracker() const { return file_->mode_tracker.get(); }
  FileId file() const { return file_->handle.id; }
  const Layout& layout() const { return file_->handle.layout; }
  bool accepts_lost_size() const { return file_->handle.accepts_lost_size; }
  SessionId lock_session() const { return file_->handle.lock_session; }
  bool has_parity() const { return layout().redundancy == Redundancy::kParity; }
  // The rows of each parity group, or 0 without parity. It needs a view.
  std::size_t GetParityCount() { return has_parity() ? servers().GetSettings().parity_count : 0; }
  KnownSize& known_size() const { return file_->known_size; }
  std::uint64_t& hole_size() const { return file_->hole_size; }
  LeasedSize& size_lease() const { return file_->size_lease; }
  std::int64_t write_time_ns() const { return file_->write_time_ns; }
  // Takes the write time that a server has logged.
  void RecordWriteTime(std::int64_t time_ns);
  std::int64_t IssueFileTime();
  FileClock& file_clock() const { return *file_->clock; }
  WriteTimeCheck& write_time_check() { return write_time_check_; }
  std::uint64_t& read_end() const { return file_->read_end; }
  void RecordProgress() const {
    if (progress_time_ != nullptr) *progress_time_ = loop().Now();
  }
  TimePoint deadline() const { return deadline_; }
  std::map<ServerId, Version>& resolved_truncate_versions() const {
    return file_->resolved_truncate_versions;
  }
  std::map<ServerId, RecordedAppend>& recorded_appends() const { return file_->recorded_appends; }
  // The highest SizeReply::buffered_end_offset of this call.
  std::uint64_t& buffered_end_offset() { return buffered_end_offset_; }
  // While it is set, the call's size queries carry it as SizeRequest::append.
  std::optional<AppendAnnouncement>& announced_append() { return announced_append_; }
  // Optional. It runs just before a size query of this call is sent through the link.
  Function<void(ServerLink&)>& before_size_query() { return before_size_query_; }

  // Call it between receiving a version and using it.
  Status CheckFence() const {
    if ((!file_->fence || file_->fence()) && (!options().fence || options().fence())) return {};
    return {ENOLCK, "the fence rejected the call"};
  }

  // By the latest view. The next call may replace the result's contents.
  const Placement& GetPlacement();
  std::size_t GetChunkSize() const { return servers().GetSettings().chunk_size; }
  // The most chunks in one flow.
  std::size_t GetFlowChunkCount() const;

  // Runs the whole call. `T` is Status or a Result. Errors name the call and the file.
  template <typename T>
  Task<T> Run(Task<T> task) {
    RunningTask<T> running(loop(), std::move(task));
    bool is_done = false;
    do {
      is_done = co_await running.WaitUntil(GetPollTime());
      if (!is_done) PollDeliveries();
    } while (!is_done && loop().Now() < deadline_);
    T result = is_done ? running.TakeResult() : T(DescribeTimeout("deadline exceeded"));
    if (result.ok()) co_return result;
    co_return GetStatus(result).WithContext(fmt::format("{} of file {}", name_, file()));
  }

  // Runs a step that uses versions. Servers free what is older than the version lifetime, so the
  // step is cancelled then and never succeeds later. `start_time` is for versions from before it.
  Task<Status> RunWithinVersionLifetime(Task<Status> task,
                                        std::optional<TimePoint> start_time = std::nullopt);

  // Call it with each acknowledgement.
  void RecordAck(ServerId server, const WriteAck& ack);
  // The servers at which this call may have to wait for watchers.
  std::set<ServerId>& notifying_servers() { return notifying_servers_; }

  // Records why work moved away from a server, for the message of a later timeout.
  void RecordFailover(const Status& error);

 private:
  friend class ServerRequest;

  TimePoint GetPollTime() const;
  // On a slow link, all flows of a wide write send for seconds before the first has an answer.
  void PollDeliveries();
  // Names the servers that the call is waiting for.
  Status DescribeTimeout(std::string_view reason) const;

  EngineContext& engine_;
  EngineFilePtr file_;
  const char* name_;
  TimePoint deadline_;
  TimePoint* progress_time_;
  std::uint64_t buffered_end_offset_ = 0;
  std::optional<AppendAnnouncement> announced_append_;
  Function<void(ServerLink&)> before_size_query_;
  std::list<ServerRequest*> requests_;
  WriteTimeCheck write_time_check_{*this};
  std::set<ServerId> notifying_servers_;
  std::string last_failover_;
  Placement placement_;
  std::shared_ptr<const ClusterView> placement_view_;
};

}  // namespace stripeflow::client
