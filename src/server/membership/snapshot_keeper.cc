#include "server/membership/snapshot_keeper.h"

#include <spdlog/spdlog.h>

#include "protocol/meta_restore_messages.h"
#include "server/membership/snapshot_file.h"
#include "server/membership/witness_recorder.h"

namespace stripeflow {
namespace {

constexpr Duration kCallTimeout = 10s;
constexpr Duration kRetryDelay = 500ms;
// The published positions change without the view.
constexpr Duration kRefreshInterval = 1min;
// Between two saves by any servers of the cluster, on average, while the view keeps changing.
constexpr Duration kMinClusterSaveInterval = 20ms;

}  // namespace

Task<> SnapshotKeeper::ReportToRestores(const Store& store) {
  EventLoop& loop = meta_.loop();
  GetClusterViewRequest view_request;
  while (true) {
    co_await SleepFor(loop, kRetryDelay);
    const auto view = co_await meta_.Call(view_request, loop.Now() + kCallTimeout);
    if (view.ok()) view_request.known_revision = view->revision;
    if (!view.ok() || view->restore_state != RestoreState::kPending) continue;
    // An empty directory may be a mount point without its disk, which would know more.
    const std::optional<StoreIdentity> identity = store.GetIdentity();
    if (!identity || (store.GetLastIncarnation() == 0 && !options_.accepts_data_loss)) continue;
    ReportMembershipRequest request{identity->cluster_id, identity->server_id,
                                    ReadStoredWitness(store)};
    request.disk_id = identity->disk_id;
    request.disk_incarnation = store.GetLastIncarnation();
    request.snapshot = co_await options_.snapshot_file->Load();
    std::ignore = co_await meta_.Call(request, loop.Now() + kCallTimeout);
  }
}

void SnapshotKeeper::NoteView(const ClusterView& view) {
  server_count_ = view.servers.size();
  view_revision_ = view.revision;
  has_changed_ = true;
  changed_.NotifyAll();
  if (saver_.size() == 0) saver_.Spawn(SaveChanges());
}

Task<> SnapshotKeeper::WaitUntilSaved(Revision revision) {
  std::ignore = co_await SaveSnapshot();  // The copies of the peers are sufficient.
  const WaitForSnapshotsRequest request{revision, options_.server_id};
  while (true) {
    const auto reply = co_await meta_.Call(request, meta_.loop().Now() + kCallTimeout);
    if (reply.ok()) co_return;
    spdlog::warn("server {}: waiting for its peers: {}", options_.server_id,
                 reply.status().message());
    co_await SleepFor(meta_.loop(), kRetryDelay);
  }
}

Task<> SnapshotKeeper::SaveChanges() {
  EventLoop& loop = meta_.loop();
  while (true) {
    has_changed_ = false;
    const Status status = co_await SaveSnapshot();
    if (!status.ok()) {
      co_await SleepFor(loop, kRetryDelay);
      continue;
    }
    const Duration interval = kMinClusterSaveInterval * static_cast<int>(server_count_);
    co_await SleepFor(loop, AddJitter(loop, interval));
    if (!has_changed_) co_await changed_.WaitUntil(loop.Now() + AddJitter(loop, kRefreshInterval));
  }
}

Task<Result<EmptyReply>> SnapshotKeeper::SaveRevision(Revision revision) {
  if (file_revision_ < revision) SF_CO_RETURN_IF_ERROR(co_await SaveSnapshot(revision));
  co_return EmptyReply();
}

Task<Status> SnapshotKeeper::SaveSnapshot(Revision sufficient_revision) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (file_revision_ >= sufficient_revision) co_return Status();
  const Revision revision = view_revision_;
  const GetMembershipSnapshotRequest request;
  while (true) {
    auto reply = co_await meta_.Call(request, meta_.loop().Now() + kCallTimeout);
    if (reply.status().code() == ETIMEDOUT) continue;
    SF_CO_RETURN_IF_ERROR(reply);
    const Status status = co_await options_.snapshot_file->Save(std::move(reply->snapshot));
    if (status.ok()) {
      saved_revision_ = revision;
      file_revision_ = reply->revision;
    } else {
      spdlog::warn("cannot save the membership: {}", status.message());
    }
    co_return status;
  }
}

}  // namespace stripeflow
