#include "server/data_path.h"

#include <spdlog/spdlog.h>

#include "server/membership/position_publisher.h"

#include "protocol/format_messages.h"
#include "store/log/commit_record.h"

namespace stripeflow {
namespace {

constexpr int kFloorUpdateCountPerLifetime = 16;

// The margin covers the error between a client's clock rate and the server's.
Duration GetFloorDelay(const ClusterSettings& settings) {
  return settings.GetVersionLifetime() * 9 / 8;
}

RedundancyOptions MakeRedundancyOptions(const ServerOptions& options,
                                        const RegisterReply& registration) {
  return {.server_id = options.server_id,
          .incarnation = registration.incarnation,
          .cluster_key = options.cluster_key,

          .repair_order = registration.repair,
          .is_acting = options.IsActing(),
          .page_size = options.scan_page_size,
          .reserve_policy = options.reserve_policy,
          .rebuild_percent = options.rebuild_percent};
}

// Connections that the client ended are routine.
void LogClosedSession(ServerId server_id, const Session& session, const Status& reason) {
  if (reason.code() == ECONNRESET || reason.code() == EPIPE) return;
  spdlog::warn("server {}: closed the connection from {}: {}", server_id, session.GetPeerAddress(),
               reason.message());
}

}  // namespace

DataPath::DataPath(const Dependencies& dependencies, const ServerOptions& options,
                   const RegisterReply& registration, std::shared_ptr<BufferPool> write_pool)
    : loop_(dependencies.meta.loop()),
      store_(dependencies.store),
      set_data_path_(dependencies.set_data_path),
      membership_(dependencies.membership),
      publisher_(dependencies.publisher),
      events_(dependencies.events),
      existence_(dependencies.meta, store_, events_),
      versions_(loop_, registration.incarnation, store_.GetVariable(Variable::kVersionFloor),
                GetFloorDelay(registration.view.settings)),
      changes_(loop_),
      reported_times_(loop_, registration.incarnation > 1),
      seals_(dependencies.meta, store_),
      size_leases_(loop_, dependencies.service, changes_),
      size_watches_(loop_, dependencies.service, changes_, size_leases_,
                    registration.incarnation > 1),
      redundancy_(loop_, dependencies.network, dependencies.service, store_, dependencies.meta,
                  *this, MakeRedundancyOptions(options, registration), membership_.view()),
      context_{loop_,
               dependencies.service,
               store_,
               membership_.lease(),
               events_,
               existence_,
               versions_,
               changes_,
               reported_times_,
               seals_,
               appends_,
               size_leases_,
               size_watches_,
               redundancy_,
               dependencies.health,
               membership_,
               publisher_,
               dependencies.peer_positions,
               options.server_id,
               options.IsActing(),
               registration.view.settings.chunk_size},
      writes_(context_, options.flows, std::move(write_pool)),
      reads_(context_, options.flows),
      control_(context_, events_) {
  RegisterSharedHandlers(dependencies.service);
  tasks_.Spawn(LogVersionFloor(registration.view.settings.GetVersionLifetime() /
                               kFloorUpdateCountPerLifetime));
  if (set_data_path_) set_data_path_(this);
}

DataPath::~DataPath() {
  if (set_data_path_) set_data_path_(nullptr);
}

void DataPath::NoteFileEvent(FileId file, const FileState& update) {
  changes_.RecordChange(file);
  if (update.is_deleted) return;
  changes_.RevokeLeases(file);
  redundancy_.NoteTruncate(file);
  for (const Truncate& truncate : update.truncates) {
    // See AnnounceTruncate for the servers that get the announcement.
    const auto boundary =
        std::ranges::find(truncate.boundaries, context_.server_id, &TruncateBoundary::server);
    if (boundary - truncate.boundaries.begin() <= membership_.view().settings.parity_count)
      size_watches_.ExpectAnnouncement(file, truncate.revision, truncate.size);
  }
}

Task<Status> DataPath::WaitUntilPublished(TimePoint deadline) {
  return publisher_.WaitUntilPublished(deadline);
}

void DataPath::RegisterSharedHandlers(Service& service) {
  service.SetReplyCheck([this] { return context_.lease.Check(); });
  service.SetCloseHandler([this](const SessionPtr& session, const Status& reason) {
    LogClosedSession(context_.server_id, *session, reason);
    writes_.scheduler().RemoveSession(*session);
    reads_.scheduler().RemoveSession(*session);
    size_watches_.AbandonNotices(session->id());
  });
  service.HandleFrames(Cancel::kType, [this](const SessionPtr& session, const Frame& frame) {
    writes_.CancelFlow(*session, frame.stream_id);
    reads_.CancelFlow(*session, frame.stream_id);
  });
  service.HandleFrames(LivenessProbe::kType,
                       [this](const SessionPtr& session, const Frame& /*frame*/) {
                         writes_.scheduler().RecordProbeAnswer(*session);
                         reads_.scheduler().RecordProbeAnswer(*session);
                       });
  service.HandleFrames(GetSupportedFormatsRequest::kType,
                       [](const SessionPtr& session, const Frame& frame) {
                         session->SendReply(frame.stream_id, GetSupportedFormatVersions());
                       });
  service.HandleFrames(PingRequest::kType, [this](const SessionPtr& session, const Frame& frame) {
    session->SendReply(frame.stream_id, PingReply{writes_.scheduler().GetLoadReport(),
                                                  reads_.scheduler().GetLoadReport(),
                                                  context_.health.ReportStalls()});
  });
}

// A failed append fails the store, which ends the server.
Task<> DataPath::LogVersionFloor(Duration interval) {
  while (true) {
    co_await SleepFor(loop_, interval);
    const Version floor = versions_.AdvanceFloor();
    if (floor == GetVersionFloor()) continue;
    Record record = SetVariable{Variable::kVersionFloor, floor};
    // After ENOSPC, the next interval tries again.
    std::ignore = co_await CommitRecord(loop_, store_, std::move(record));
  }
}

void DataPath::CollectMetrics(ServerMetrics& metrics) const {
  metrics.write_latencies = writes_.scheduler().latencies();
  metrics.read_latencies = reads_.scheduler().latencies();
  metrics.redundancy = redundancy_.GetStatistics();
  ServerStatus& status = metrics.status;
  status.revoked_credit_count = writes_.revoked_credit_count();
  status.writes = writes_.scheduler().GetStatus();
  status.reads = reads_.scheduler().GetStatus();
  status.handoff = {control_.handed_off_size(), writes_.delegated_size(),
                    metrics.redundancy.returned_bytes};
  status.rebuild = {metrics.redundancy.rebuilt_bytes, metrics.redundancy.remaining_bytes,
                    metrics.redundancy.blocked_file};
}

}  // namespace stripeflow
