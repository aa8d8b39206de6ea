#include "redundancy/repair/fragment_recovery.h"

#include <spdlog/spdlog.h>

#include "base/scope_exit.h"
#include "redundancy/reconciler/fragment_window.h"
#include "redundancy/reconciler/member_fetch.h"
#include "redundancy/repair/loss_marker.h"
#include "redundancy/store_access.h"

namespace stripeflow {
namespace {

constexpr std::size_t kForegroundRecoveryCount = 64;
constexpr std::size_t kBackgroundRecoveryCount = 128;
// The home's link may be what made it slow, and its heartbeats share that link's queue.
constexpr std::size_t kPullFetchCount = 4;
constexpr std::size_t kMaxUnrecoverableCount = 65536;
// Longer than the holder waits for the other members, so that its own error arrives first.
constexpr Duration kReconstructTimeout = 3 * kFetchTimeout;
// With parity to fall back on, a read does not wait long for a delegate.
constexpr Duration kForegroundDelegateTimeout = 2s;
// A search of the server set can miss a group that the reconciler replaces meanwhile.
constexpr int kSearchCount = 2;
// A rebuild continues without a fragment whose recovery has failed for this long.
constexpr Duration kBlockedRebuildTimeout = 1min;

// Whether `layout` has absent disks, all of which are being rebuilt, and no other server has lost
// records. The repair after a crash may wait for the same fragment, so it does not count. A drain
// is no such rebuild, since it can take its disk back.
bool IsRebuildingDeadServers(const ClusterView& view, const Layout& layout) {
  const auto allows_rebuild = [&](ServerId id) {
    const ServerInfo* server = view.FindServer(id);
    if (server == nullptr) return false;
    if (!server->HasAbsentDisk()) return server->IsActing() || !server->is_degraded;
    return server->shard.is_rebuild_due && !server->shard.is_evacuating;
  };
  return view.HasAbsentDisk(layout) && std::ranges::all_of(layout.servers, allows_rebuild);
}

}  // namespace

FragmentRecovery::FragmentRecovery(RedundancyContext& context, LocationRevoker& revoker,
                                   const UnconfirmedFragments& unconfirmed,
                                   FragmentRevoker& fragment_revoker, ReturnHandler on_return)
    : context_(context),
      revoker_(revoker),
      unconfirmed_(unconfirmed),
      fragment_revoker_(fragment_revoker),
      on_return_(std::move(on_return)),
      foreground_permits_(context.loop, kForegroundRecoveryCount),
      background_permits_(context.loop, kBackgroundRecoveryCount),
      pull_permits_(context.loop, kPullFetchCount) {}

Task<Result<SharedBytes>> FragmentRecovery::Recover(FileId file, FragmentEntry entry,
                                                    IoPriority priority) {
  const bool is_background = priority == IoPriority::kBackground;
  Semaphore& permits = is_background ? background_permits_ : foreground_permits_;
  const Semaphore::Permit permit = co_await permits.Acquire();
  Result<ByteVector> fetched = co_await FetchDataOrWait(file, entry, priority);
  if (!fetched.ok()) co_return co_await ClassifyFailure(file, entry, fetched.status());
  const SharedBytes data = ShareBytes(std::move(*fetched));
  // A handoff relieves a slow home, so reads leave the data with the delegate.
  if (!context_.IsActing() && (is_background || entry.state != FragmentState::kRemote)) {
    const Status stored = co_await StoreData(file, entry, data, priority);
    if (is_background) SF_CO_RETURN_IF_ERROR(stored);
  } else {
    ForgetUnrecoverable(file, entry.fragment.GetKey());
  }
  co_return data;
}

Task<Status> FragmentRecovery::ClassifyFailure(FileId file, const FragmentEntry& entry,
                                               Status error) {
  if (error.code() == ESTALE) co_return error;
  if (!IsLossError(error)) co_return Status(kRetryError, error.message());
  const FragmentKey key = entry.fragment.GetKey();
  // The reconciler frees the groups of a dead fragment before the fragment itself.
  SF_CO_ASSIGN_OR_RETURN(const bool is_live, co_await IsFragmentLive(context_.store, file, key));
  SF_CO_RETURN_IF_ERROR(co_await CheckUnchanged(file, entry));
  if (is_live && !unrecoverable_.contains(file)) {
    spdlog::error("file={} has lost data at local_offset={}: {}", file, key.offset,
                  error.message());
  }
  RecordUnrecoverable(file, key);
  if (!is_live) {
    co_return MakeError(ENOENT, "the fragment at local_offset={} is overwritten or truncated",
                        key.offset);
  }
  const Status marking = co_await MarkLostFragment(context_, file, key);
  if (!marking.ok()) {
    spdlog::warn("cannot store the loss mark of file={}: {}", file, marking.message());
  }
  co_return MakeError(EIO, "local_offset={} is lost and cannot be reconstructed: {}", key.offset,
                      error.message());
}

Task<Result<SharedBytes>> FragmentRecovery::ReadOrRecover(FileId file, FragmentKey key,
                                                          IoPriority priority) {
  SF_CO_RETURN_IF_ERROR(context_.CheckNotRevoking(file, key));
  Result<SharedBytes> data = co_await ReadFragmentData(context_.store, file, key, priority);
  if (data.ok() || !IsLossError(data.status()) || key.home != context_.server_id()) co_return data;
  SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await context_.store.GetFragment(file, key));
  if (!stored) {
    co_return MakeError(ENOENT, "file={} has no fragment at offset={}", file, key.offset);
  }
  if (data.status().code() == ENOENT && stored->entry.state == FragmentState::kStored) {
    co_return co_await ReadFragmentData(context_.store, file, key, priority);
  }
  co_return co_await Recover(file, stored->entry, priority);
}

Task<Result<RepairOutcome>> FragmentRecovery::RepairFragment(FileId file, FragmentKey key) {
  SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await context_.store.GetFragment(file, key));
  if (!stored) co_return RepairOutcome::kAbsent;
  if (IsReadable(file, stored->entry)) co_return RepairOutcome::kReadable;
  // The disk is tried first, because the read error that made it unreadable may be transient.
  const Result<SharedBytes> data = co_await ReadOrRecover(file, key, IoPriority::kBackground);
  if (data.ok()) {
    ForgetUnrecoverable(file, key);
    co_return RepairOutcome::kReadable;
  }
  if (!IsLossError(data.status())) co_return data.status();
  SF_CO_RETURN_IF_ERROR(co_await CheckUnchanged(file, stored->entry));
  co_return RepairOutcome::kUnrecoverable;
}

Task<Result<ByteVector>> FragmentRecovery::FetchDataOrWait(FileId file, const FragmentEntry& entry,
                                                           IoPriority priority) {
  const Result<LayoutPtr> layout = co_await context_.layouts.GetLayout(file);
  SF_CO_RETURN_IF_ERROR(layout);
  const bool has_absent_disk = context_.peers.view().HasAbsentDisk(**layout);
  const std::uint64_t fence_count = context_.peers.fence_count();
  // With one row, an absent disk may hold all of a group.
  const bool may_revoke = unconfirmed_.MayRevoke(file, entry) &&
                          (!has_absent_disk || context_.settings.parity_count > 1);
  Result<ByteVector> data = co_await FetchData(file, entry, priority);
  if (IsLossError(data.status()) && may_revoke) {
    const Result<bool> is_revoked =
        co_await fragment_revoker_.TryRevoke(file, **layout, entry, /*is_readable=*/false);
    if (!is_revoked.ok() || *is_revoked) {
      // The caller starts again from the index.
      co_return MakeError(kRetryError, "the data of an unacknowledged write is unreadable{}{}",
                          is_revoked.ok() ? "" : ": ", is_revoked.status().message());
    }
    // The writer's group may have arrived since the search.
    data = co_await FetchData(file, entry, priority);
  }
  const bool has_moved =
      context_.peers.view().has_failover && context_.peers.fence_count() != fence_count;
  if (!IsLossError(data.status()) || (!has_absent_disk && !has_moved)) co_return data;
  const FragmentKey key = entry.fragment.GetKey();
  const Duration blocked_time = blocked_.RecordFailure({file, key});
  const Result<bool> is_lost = co_await CountsAsLost(file, **layout, key, blocked_time);
  if (is_lost.ok() && *is_lost) {
    blocked_.RemoveFragment({file, key});
    co_return data;
  }
  co_return MakeError(kRetryError, "the data may be on an absent disk: {}",
                      data.status().message());
}

Task<Result<bool>> FragmentRecovery::CountsAsLost(FileId file, const Layout& layout,
                                                  FragmentKey key, Duration blocked_time) {
  SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await context_.store.GetFileState(file));
  if (key.version < state.GetDamageVersion(key.home) || IsUnrecoverable(file, key)) co_return true;
  // A pass also repairs the members outside its window, which may be dead. It keeps their groups.
  SF_CO_ASSIGN_OR_RETURN(const bool is_live, co_await IsFragmentLive(context_.store, file, key));
  if (!is_live) co_return true;
  // Passes keep the other members of a lost fragment's group, wherever that is, so a disk that
  // returns after the rebuild still repairs it.
  if (blocked_time >= kBlockedRebuildTimeout &&
      IsRebuildingDeadServers(context_.peers.view(), layout)) {
    co_return true;
  }
  const Dependency self{context_.server_id(), context_.options.incarnation};
  const ProbeRequest request{file, key, self, self};
  for (const ServerId server : layout.servers) {
    if (server == key.home || context_.peers.view().IsActing(server)) continue;
    SF_CO_ASSIGN_OR_RETURN(const ProbeReply reply,
                           co_await context_.peers.Call(server, request, kIndexCallTimeout));
    if (reply.has_placeholder) co_return true;
  }
  co_return false;
}

Task<Result<ByteVector>> FragmentRecovery::FetchData(FileId file, const FragmentEntry& entry,
                                                     IoPriority priority) {
  SF_CO_ASSIGN_OR_RETURN(const LayoutPtr layout, co_await context_.layouts.GetLayout(file));
  const bool has_parity = layout->redundancy == Redundancy::kParity;
  const bool is_remote = entry.state == FragmentState::kRemote;
  Status error;
  if (is_remote) {
    Semaphore::Permit permit;
    if (priority == IoPriority::kBackground) permit = co_await pull_permits_.Acquire();
    FetchOptions options{priority};
    if (has_parity && priority == IoPriority::kForeground) {
      options.timeout = kForegroundDelegateTimeout;
    }
    Result<ByteVector> data =
        co_await FetchFragment(context_.peers, entry.delegate, file, entry.fragment, options);
    if (data.ok() || !has_parity) co_return data;
    error = data.status();
  }
  if (!has_parity) co_return MakeError(EIO, "file={} has no parity", file);
  for (int search = 0; search < kSearchCount; ++search) {
    Result<ByteVector> data = co_await Reconstruct(file, *layout, entry.fragment, priority);
    if (data.ok()) co_return data;
    MergeError(error, data.status());
    if (!IsLossError(error)) break;
  }
  if (entry.fragment.tag != 0 && IsLossError(error)) {
    Result<ByteVector> data = co_await RepeatTrim(file, entry.fragment, priority);
    if (data.ok()) co_return data;
    MergeError(error, data.status());
  }
  // The delegate of a rebuilt fragment may have been absent when the entry was made.
  if (IsLossError(error) && (!is_remote || error.code() != ENOENT)) {
    Result<ByteVector> data = co_await FetchOtherCopy(file, entry, priority);
    if (!IsLossError(data.status())) co_return data;
  }
  if (is_remote && error.code() == ENOENT) {
    Result<ByteVector> data = co_await FetchOtherCopy(file, entry, priority);
    if (data.status().code() != ENOENT) co_return data;
    // Whatever the outcome, the caller starts again from the index.
    const Status revoked = co_await revoker_.Revoke(file, *layout, entry);
    co_return MakeError(kRetryError, "delegate={} lost an unacknowledged write{}{}", entry.delegate,
                        revoked.ok() ? "" : ": ", revoked.message());
  }
  co_return error;
}

Task<Result<ByteVector>> FragmentRecovery::Reconstruct(FileId file, const Layout& layout,
                                                       const Fragment& fragment,
                                                       IoPriority priority) {
  const FetchOptions options{.priority = priority, .timeout = kReconstructTimeout};
  const auto ask_holder = [this, file, &fragment, options](ServerId holder) {
    return FetchReconstruction(context_.peers, holder, file, fragment, options);
  };
  return SearchHolders<ByteVector>(context_.loop, layout.servers, fragment, /*trusts_hint=*/false,
                                   ask_holder);
}

Task<Result<ByteVector>> FragmentRecovery::FetchOtherCopy(FileId file, const FragmentEntry& entry,
                                                          IoPriority priority) {
  SF_CO_ASSIGN_OR_RETURN(const LayoutPtr layout, co_await context_.layouts.GetLayout(file));
  const FetchOptions options{priority};
  Status error = MakeError(ENOENT, "no other delegate has the fragment");
  for (const ServerId server : layout->servers) {
    if (server == entry.fragment.home || server == entry.delegate) continue;
    Result<ByteVector> data =
        co_await FetchFragment(context_.peers, server, file, entry.fragment, options);
    if (data.ok()) co_return data;
    MergeError(error, data.status());
  }
  co_return error;
}

Task<Result<ByteVector>> FragmentRecovery::RepeatTrim(FileId file, const Fragment& copy,
                                                      IoPriority priority) {
  SF_CO_ASSIGN_OR_RETURN(const RangeSnapshot snapshot,
                         co_await context_.store.FindFragments(file, copy.home, copy.extents));
  Status error = MakeError(ENOENT, "the trimmed copy has neither parity nor an original");
  for (const StoredFragment& stored : snapshot.fragments) {
    const Fragment& original = stored.entry.fragment;
    if (original.version != copy.version || original.tag >= copy.tag) continue;
    Result<SharedBytes> source =
        co_await ReadFragmentData(context_.store, file, original.GetKey(), priority);
    if (!source.ok()) {
      Result<ByteVector> fetched = co_await FetchData(file, stored.entry, priority);
      if (!fetched.ok()) {
        MergeError(error, fetched.status());
        continue;
      }
      source = ShareBytes(std::move(*fetched));
    }
    Result<ByteVector> data = CopyExtents(original, source->view, copy.extents);
    if (data.ok() && CheckFragmentData(copy, *data).ok()) co_return data;
  }
  co_return error;
}

Task<Status> FragmentRecovery::StoreData(FileId file, const FragmentEntry& entry, SharedBytes data,
                                         IoPriority priority) {
  SF_CO_RETURN_IF_ERROR(co_await CheckUnchanged(file, entry));
  // An earlier incarnation may be an acting owner, which accepts more data than this disk holds.
  // That data can stay at its delegate, but new parity needs room here.
  // This incarnation may have handed data off for lack of room, and must keep its rebuild reserve.
  const std::uint64_t pull_size = entry.state == FragmentState::kRemote ? data.view.size() : 0;
  const auto has_room = [&] {
    const Store& store = context_.store;
    const std::uint64_t size = pending_pull_bytes_ + pull_size;
    if (entry.fragment.version < context_.GetFirstVersion()) return size <= GetSpareBytes(store);
    return store.HasFreeSpace(size) || store.GetStatistics().withheld_bytes == 0;
  };
  if (pull_size != 0 && !has_room()) {
    co_return MakeError(ENOSPC, "the disk is full: no room for size={} from delegate={}", pull_size,
                        entry.delegate);
  }
  pending_pull_bytes_ += pull_size;
  const ScopeExit end_pull([&] { pending_pull_bytes_ -= pull_size; });
  const Record record = PutFragment{file, {entry.fragment}};
  SF_CO_RETURN_IF_ERROR(co_await AppendRecord(
      context_, record, data, priority, /*replaces_data=*/entry.state == FragmentState::kStored));
  ForgetUnrecoverable(file, entry.fragment.GetKey());
  RedundancyStatistics& statistics = context_.statistics;
  const std::uint64_t size = data.view.size();
  if (entry.state == FragmentState::kStored) {
    statistics.repaired_bytes += size;
    spdlog::warn("repaired file={} at local_offset={} after a checksum error", file,
                 entry.fragment.extents.front().offset);
  } else if (entry.state == FragmentState::kRemote) {
    statistics.returned_bytes += size;
    on_return_(file, entry.fragment.GetKey());
  } else {
    statistics.rebuilt_bytes += size;
    statistics.remaining_bytes -= std::min(size, statistics.remaining_bytes);
  }
  co_return Status();
}

Task<Status> FragmentRecovery::CheckUnchanged(FileId file, const FragmentEntry& entry) {
  const FragmentKey key = entry.fragment.GetKey();
  SF_CO_ASSIGN_OR_RETURN(const auto current, co_await context_.store.GetFragment(file, key));
  if (current && current->entry.state == entry.state) co_return Status();
  co_return MakeError(EAGAIN, "the fragment at offset={} changed during its recovery", key.offset);
}

bool FragmentRecovery::IsReadable(FileId file, const FragmentEntry& entry) const {
  return entry.state == FragmentState::kStored && !IsUnrecoverable(file, entry.fragment.GetKey());
}

bool FragmentRecovery::IsUnrecoverable(FileId file, const FragmentKey& key) const {
  const auto found = unrecoverable_.find(file);
  return found != unrecoverable_.end() && found->second.contains(key);
}

std::vector<FragmentKey> FragmentRecovery::ListUnrecoverable(FileId file) const {
  const auto found = unrecoverable_.find(file);
  if (found == unrecoverable_.end()) return {};
  return {found->second.begin(), found->second.end()};
}

FileId FragmentRecovery::FindUnrecoverableFile(FileId start) const {
  const auto found = unrecoverable_.lower_bound(start);
  return found == unrecoverable_.end() ? std::numeric_limits<FileId>::max() : found->first;
}

void FragmentRecovery::RecordUnrecoverable(FileId file, const FragmentKey& key) {
  std::set<FragmentKey>& keys = unrecoverable_[file];
  std::uint64_t& count = context_.statistics.unrecoverable_fragment_count;
  if (count >= kMaxUnrecoverableCount && !keys.empty()) {
    keys.erase(keys.begin());
    --count;
  }
  if (keys.insert(key).second) ++count;
}

void FragmentRecovery::ForgetUnrecoverable(FileId file, const FragmentKey& key) {
  blocked_.RemoveFragment({file, key});
  const auto found = unrecoverable_.find(file);
  if (found == unrecoverable_.end()) return;
  context_.statistics.unrecoverable_fragment_count -= found->second.erase(key);
  if (found->second.empty()) unrecoverable_.erase(found);
}

}  // namespace stripeflow
