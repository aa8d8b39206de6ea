#include "fuse/pages/change_monitor.h"

#include <algorithm>
#include <functional>

#include "base/scope_exit.h"
#include "client/extent_list.h"
#include "fuse/connection/clone_state.h"
#include "fuse/mount.h"
#include "fuse/run_on_shard.h"
#include "protocol/migration_messages.h"
#include "protocol/size_watch_messages.h"

namespace stripeflow::mount {
namespace {

bool NeedsPoll(const FileNode& node, TimePoint now) {
  // No server may hear of a file that has no record yet.
  if (node.creation && !node.creation->outcome) return false;
  if (node.pages.may_be_cached()) return true;
  // Most files are open only briefly.
  if (now < node.watch.size_time + ChangeMonitor::kInterval) return false;
  if (!node.StaysInflated()) return true;
  // Only FIONREAD takes the size from an inflated inode.
  const bool has_reader =
      node.read_write_count != 0 || node.open_count > node.kernel_size.writer_count();
  return has_reader && !node.IsBeingWritten(now - ChangeMonitor::kInterval);
}

Extent ConvertToFileRange(const Layout& layout, ServerId server, Extent range) {
  const auto index = std::ranges::find(layout.servers, server) - layout.servers.begin();
  const std::uint64_t offset = layout.ToFileOffset(index, range.offset);
  return {offset, layout.ToFileOffset(index, range.end() - 1) + 1 - offset};
}

Task<> UpdatePages(std::shared_ptr<FileNode> node) {
  const ScopeExit end_update([&] { node->watch.is_updating_pages = false; });
  const MissedChanges::Token silence = node->mapped_pages.missed_changes().BeginSilence();
  co_await node->pages.Discard({});
}

// The pages of a deleted file stay valid, but those of a migrated one miss the writes to its copy.
Task<> DiscardPagesIfMigrated(ClusterLink& link, std::shared_ptr<FileNode> node) {
  const CheckNotMigratedRequest check{node->id};
  const auto reply = co_await link.CallMeta(check);
  if (!reply.ok()) co_await node->pages.Discard({});
}

// For fchmod, fchown and futimens, the kernel checks the inode's owner without a request.
Task<> UpdateKernelOwner(ClusterLink& link, std::shared_ptr<FileNode> node) {
  if (node->open_count == 0) co_return;
  const Result<FileInfo> info = co_await link.LookUpFile(node->id);
  if (!info.ok()) co_return;
  node->UpdatePermissions(*info);
  co_await node->kernel_size.RefreshAttributes();
}

Task<> InflateInode(std::shared_ptr<FileNode> node) {
  const ScopeExit end_update([&] { node->watch.is_inflating = false; });
  co_await node->InflateForLostWatch();
}

}  // namespace

ChangeMonitor::ChangeMonitor(Shard& shard)
    : shard_(shard),
      link_(shard.link()),
      files_(shard.files()),
      size_update_ended_(shard.loop()),
      write_back_may_end_(shard.loop()) {
  link_.engine().SetSizeChangeHandler(std::bind_front(&ChangeMonitor::HandleSizeNotice, this));
  link_.engine().SetFailedWriteHandler([this](FileId file, Extent extent) {
    if (const auto node = files_.open_nodes().find(file); node != files_.open_nodes().end())
      node->second->mapped_pages.ApplyFailedWrite(extent);
  });
}

void ChangeMonitor::Stop() {
  link_.engine().SetSizeChangeHandler(nullptr);
  link_.engine().SetFailedWriteHandler(nullptr);
  tasks_.CancelAll();
}

Task<> ChangeMonitor::HandleSizeNotice(FileId file, ServerId server, std::optional<Extent> pages,
                                       WriteState state, Callback extend_timeout) {
  const bool is_owner_change = pages == Extent{.offset = kOwnerChangeSize};
  // See SizeQueryRouter.
  if (Shard& owner = shard_.mount().GetShard(file);
      &owner != &shard_ && (!pages || is_owner_change))
    co_return co_await ForwardSizeNotice(owner, file, server, pages);
  const std::shared_ptr<FileNode> node = files_.Find(file);
  if (!node) co_return;
  if (is_owner_change) co_return co_await UpdateKernelOwner(link_, node);
  ++node->watch.notice_count;
  const ScopeExit end_notice([&] { --node->watch.notice_count; });
  const MissedChanges::Token late_notice = node->mapped_pages.missed_changes().BeginNotice();
  write_back_may_end_.NotifyAll();
  if (pages == Extent{.offset = kWriteBackOnlySize}) {
    co_await node->WriteBackStores({});
    co_return co_await node->mapped_pages.SecureStores();
  }
  // After a truncate, the size comes first, so that no page past it is written back.
  if (!pages || pages->size == 0) {
    node->RecordSizeNotice();
    co_await CoverSizeChange(node);
  }
  // The barrier of an appending host could wait for the append lock, which the writer holds.
  if (!pages && shard_.mount().async_io() != nullptr && node->kernel_size.HasAmbiguousSizes())
    co_await node->kernel_size.RunBarrierIfNeeded();
  if (!pages) co_return;
  if (pages->size == 0) co_return co_await node->pages.Discard(*pages, std::move(extend_timeout));
  co_await node->mapped_pages.ApplyNotice(ConvertToFileRange(node->layout, server, *pages), server,
                                          state, std::move(extend_timeout));
}

Task<> ChangeMonitor::ForwardSizeNotice(Shard& owner, FileId file, ServerId server,
                                        std::optional<Extent> pages) {
  Task<Status> handling =
      RunOnShard<Status>(shard_, owner, [&owner, file, server, pages]() -> Task<Status> {
        const std::shared_ptr<FileNode> node = owner.files().Find(file);
        if (!node || !node->watch.relies_on_other_shard) co_return Status();
        co_await owner.change_monitor().HandleSizeNotice(file, server, pages,
                                                         WriteState::kInProgress, nullptr);
        co_return Status();
      });
  std::ignore = co_await handling;
}

Task<> ChangeMonitor::FinishWriteBack(FileNode& node) {
  bool is_visible = false;
  const auto wait_for_watchers = [&]() -> Task<> {
    co_await link_.engine().WaitForWatchers(node.id);
    is_visible = true;
    write_back_may_end_.NotifyAll();
  };
  Task<> wait = wait_for_watchers();
  wait.Start();
  while (!is_visible && node.watch.notice_count == 0) co_await write_back_may_end_.Wait();
}

Task<> ChangeMonitor::BeginPageRead(FileNode& node, Extent extent) {
  const bool is_watched = node.pages.may_be_cached();
  node.pages.RecordRead();
  // A home that is paused may have let the watch expire by the time that it serves the read.
  if (is_watched) co_return co_await RenewPageWatches(node, client::ListHomes(node.layout, extent));
  node.watch.page_time = link_.loop().Now();
  // The read fails for the same cause.
  std::ignore = co_await link_.engine().WatchPages(node.file, node.layout.servers, Duration::zero(),
                                                   link_.GetDeadline());
}

Task<> ChangeMonitor::RenewPageWatches(FileNode& node, std::vector<ServerId> servers) {
  const Duration page_age = link_.loop().Now() - node.watch.page_time + kAnswerTimeout;
  std::ignore = co_await link_.engine().WatchPages(node.file, std::move(servers), page_age,
                                                   link_.GetDeadline());
}

Task<> ChangeMonitor::CoverSizeChange(std::shared_ptr<FileNode> node) {
  if (node->open_count == 0 || node->is_size_watched()) co_return;
  // The inflation covers all later extensions too, and needs no server. Without the clone, it may
  // be impossible to end.
  const bool may_inflate =
      node->kernel_size.writer_count() != 0 || !HasCloneEnded(shard_.mount().connection());
  if (may_inflate && !node->is_exact_size_needed()) co_await node->InflateForUnknownSize();
  if (node->StaysInflated() && !node->is_exact_size_needed()) co_return;
  ChangeWatch& watch = node->watch;
  const std::uint64_t update_count = watch.size_update_count + (watch.is_updating_size ? 2 : 1);
  while (watch.size_update_count < update_count) {
    StartSizeUpdate(node);
    // The writer must not wait for a server that it does not use itself.
    const TimePoint deadline = watch.size_update_time + kAnswerTimeout;
    if (link_.loop().Now() >= deadline) co_return co_await node->InflateForLostWatch();
    if (watch.is_updating_size) co_await size_update_ended_.WaitUntil(deadline);
  }
}

Task<> ChangeMonitor::ReplaceOtherShardsWatch(std::shared_ptr<FileNode> node) {
  if (!node->watch.relies_on_other_shard || node->open_count == 0) co_return;
  const std::uint64_t shared_query_count = node->watch.shared_query_count;
  node->RecordSizeNotice();
  co_await CoverSizeChange(node);
  // After the last close, a new query may have gone to another shard.
  if (node->watch.shared_query_count == shared_query_count)
    node->watch.relies_on_other_shard = false;
}

void ChangeMonitor::PollServers() {
  const TimePoint now = link_.loop().Now();
  std::set<ServerId> late_servers;
  for (const auto& [server, start_time] : poll_start_times_) {
    if (start_time < now - kAnswerTimeout) late_servers.insert(server);
  }
  std::map<ServerId, NodeList> nodes_by_server;
  for (const auto& [id, node] : files_.open_nodes()) {
    node->kernel_size.StartBarrierIfNeeded();
    node->mapped_pages.missed_changes().RecordPoll();
    if (!NeedsPoll(*node, now)) continue;
    HandleLateServers(node, late_servers);
    for (const ServerId server : node->layout.servers) {
      if (!poll_start_times_.contains(server)) nodes_by_server[server].push_back(node);
    }
  }
  for (auto& [server, nodes] : nodes_by_server) tasks_.Spawn(PollServer(server, std::move(nodes)));
}

Task<> ChangeMonitor::PollServer(ServerId server, NodeList nodes) {
  const TimePoint start_time = poll_start_times_[server] = link_.loop().Now();
  const ScopeExit end_poll([&] { poll_start_times_.erase(server); });
  std::vector<FileId> files;
  files.reserve(nodes.size());
  for (const auto& node : nodes) files.push_back(node->id);
  const Result<std::vector<FileChange>> changes =
      co_await link_.engine().GetChanges(nodes[0]->file, server, files, link_.GetDeadline());
  const Duration latency = link_.loop().Now() - start_time;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const std::shared_ptr<FileNode>& node = nodes[index];
    if (node->open_count == 0) continue;
    const FileChange change = changes.ok() ? (*changes)[index] : FileChange{link_.loop().Now()};
    if (!changes.ok()) {
      StartPageUpdate(node);
    } else if (node->pages.may_be_cached()) {
      co_await RenewPageWatches(*node, std::vector(1, server));
    }
    // The next reply reports any change that precedes this watch.
    const bool needs_watch =
        node->NeedsSizeWatch() || (node->watch.relies_on_other_shard && node->is_size_watched());
    if (changes.ok() && !change.is_watched && needs_watch)
      link_.engine().RenewSizeWatch(node->file, server);
    // A late reply overstates the time of a change. An inflated inode can wait for the next one.
    const bool can_wait = changes.ok() && latency > kAnswerTimeout && node->StaysInflated();
    if (change.time - (can_wait ? latency : Duration::zero()) >= node->watch.size_time)
      StartSizeUpdate(node);
  }
}

void ChangeMonitor::HandleLateServers(const std::shared_ptr<FileNode>& node,
                                      const std::set<ServerId>& late_servers) {
  const auto late_count = std::ranges::count_if(
      node->layout.servers, [&](ServerId server) { return late_servers.contains(server); });
  if (late_count != 0) StartPageUpdate(node);
  // With parity, a second server has each size mark.
  const bool is_watch_lost = late_count > (node->layout.redundancy == Redundancy::kParity ? 1 : 0);
  const bool is_query_late = node->watch.is_updating_size &&
                             node->watch.size_update_time < link_.loop().Now() - kAnswerTimeout;
  if (!is_watch_lost && !is_query_late) {
    if (node->kernel_size.MayInflateDespiteAppends()) StartSizeUpdate(node);
  } else if (!node->is_inflated() && !std::exchange(node->watch.is_inflating, true)) {
    tasks_.Spawn(InflateInode(node));
  }
}

void ChangeMonitor::StartSizeUpdate(const std::shared_ptr<FileNode>& node) {
  if (std::exchange(node->watch.is_updating_size, true)) return;
  node->watch.size_update_time = link_.loop().Now();
  tasks_.Spawn(UpdateSize(node));
}

void ChangeMonitor::StartPageUpdate(const std::shared_ptr<FileNode>& node) {
  if (!std::exchange(node->watch.is_updating_pages, true)) tasks_.Spawn(UpdatePages(node));
}

Task<> ChangeMonitor::UpdateSize(std::shared_ptr<FileNode> node) {
  const ScopeExit end_update([&] {
    node->watch.is_updating_size = false;
    ++node->watch.size_update_count;
    size_update_ended_.NotifyAll();
  });
  const FileNode::ExactSizeToken token =
      node->kernel_size.MayInflateDespiteAppends() ? node->GetExactSizeToken() : nullptr;
  const Status status = co_await node->QuerySize(link_.GetDeadline());
  if (node->open_count == 0) co_return;
  if (status.code() == ESTALE && node->pages.may_be_cached()) {
    tasks_.Spawn(DiscardPagesIfMigrated(link_, node));
  }
  if (status.ok() && token) co_await node->kernel_size.LowerSize();
  // The reads then reach the mount, and report the error.
  Task<> update = status.ok() ? node->CorrectSize() : node->InflateForUnknownSize();
  co_await update;
  if (status.code() != ETIMEDOUT) node->watch.size_time = node->watch.size_update_time;
}

}  // namespace stripeflow::mount
