#include "redundancy/reclamation/truncate_purge.h"

#include "redundancy/extents.h"
#include "redundancy/failover/rebuilt_disks.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentCallCount = 256;
// With more, the purge frees only groups.
constexpr std::size_t kMaxKeptCount = 16384;
// A call starts no page after this long.
constexpr Duration kMaxCallDuration = 1s;
// Index updates delay the commits behind them, so each covers about this many entries for each unit
// of `page_size`.
constexpr std::size_t kEntryCountPerPageUnit = 4;

class Purge {
 public:
  Purge(RedundancyContext& context, const Layout& layout, const PurgeRequest& request)
      : context_(context),
        layout_(layout),
        request_(request),
        servers_(layout.redundancy == Redundancy::kParity ? layout.servers
                                                          : std::vector{context.server_id()}),
        token_{request.file, context.loop.GenerateRandom()} {}

  // Homes purge last: their dead fragments are what makes them ask again after a failure.
  Task<Status> Run() {
    SF_CO_RETURN_IF_ERROR(co_await CallAllServers(&Purge::OpenPass));
    token_.dependencies = std::move(incarnations_);
    for (const Dependency& server : token_.dependencies) {
      SF_CO_RETURN_IF_ERROR(context_.peers.CheckFence(server));
    }
    // An absent disk cannot report its groups, so this is left to the passes (I20).
    const ClusterView& view = context_.peers.view();
    if (view.HasAbsentDisk(layout_) || (has_placeholder_ && HasRebuiltDeadDisk(view, layout_)))
      co_return Status();
    SF_CO_RETURN_IF_ERROR(co_await CallAllServers(&Purge::PurgeGroups));
    if (kept_keys_.size() > kMaxKeptCount) co_return Status();
    co_return co_await CallAllServers(&Purge::PurgeFragments);
  }

 private:
  Task<Status> CallAllServers(Task<Status> (Purge::*step)(ServerId)) {
    const auto run_step = [&](std::size_t index) { return (this->*step)(servers_[index]); };
    co_return co_await TryForEach(servers_.size(), kConcurrentCallCount, run_step);
  }

  // A home that has not applied the truncate may still need a dead group for a read.
  Task<Status> OpenPass(ServerId server) {
    const OpenWindowRequest request{.token = token_,
                                    .range = {kEndOfFile, kEndOfFile},
                                    .min_truncate_revision = request_.truncate.revision,
                                    .finds_placeholder = true};
    SF_CO_ASSIGN_OR_RETURN(const Window window,
                           co_await context_.peers.Call(server, request, kIndexCallTimeout));
    incarnations_.push_back({server, window.incarnation});
    has_placeholder_ |= window.has_placeholder;
    co_return Status();
  }

  Task<Status> PurgeGroups(ServerId holder) {
    for (std::optional<GroupId> cursor = 0; cursor;) {
      const PurgeGroupsRequest request{token_, request_.truncate, *cursor};
      SF_CO_ASSIGN_OR_RETURN(const PurgeGroupsReply reply,
                             co_await context_.peers.Call(holder, request, kDataCallTimeout));
      if (kept_keys_.size() <= kMaxKeptCount) {
        kept_keys_.insert(reply.kept_keys.begin(), reply.kept_keys.end());
      }
      cursor = reply.next;
    }
    co_return Status();
  }

  Task<Status> PurgeFragments(ServerId home) {
    PurgeFragmentsRequest request{token_, request_.truncate};
    request.kept_keys.assign(kept_keys_.lower_bound({home}), kept_keys_.lower_bound({home + 1}));
    while (true) {
      SF_CO_ASSIGN_OR_RETURN(const PurgeFragmentsReply reply,
                             co_await context_.peers.Call(home, request, kDataCallTimeout));
      if (!reply.next) co_return Status();
      request.start = *reply.next;
    }
  }

  RedundancyContext& context_;
  const Layout& layout_;
  const PurgeRequest& request_;
  const std::vector<ServerId> servers_;
  PassToken token_;
  std::vector<Dependency> incarnations_;
  bool has_placeholder_ = false;
  std::set<FragmentKey> kept_keys_;
};

}  // namespace

Task<Status> PurgeTruncated(RedundancyContext& context, const Layout& layout,
                            const PurgeRequest& request) {
  Purge purge(context, layout, request);
  co_return co_await purge.Run();
}

PurgeService::PurgeService(RedundancyContext& context, PassService& passes,
                           ResentPredicate is_recently_resent)
    : context_(context), passes_(passes), is_recently_resent_(std::move(is_recently_resent)) {
  context.HandleCalls(*this, &PurgeService::HandlePurgeGroups);
  context.HandleCalls(*this, &PurgeService::HandlePurgeFragments);
}

Task<Result<PurgeGroupsReply>> PurgeService::HandlePurgeGroups(PurgeGroupsRequest request) {
  const TimePoint deadline = context_.loop.Now() + kMaxCallDuration;
  const FileState state{.truncates = {std::move(request.truncate)}};
  if (request.start == 0) {
    SF_CO_RETURN_IF_ERROR(passes_.RaiseFences(request.token));
    passes_.writer_fence().RaiseForTruncate(request.token.file, state);
    // After the wait, no group with a truncated member can appear, unless that member is pinned.
    co_await context_.store.WaitForPendingAppends();
  }
  PurgeGroupsReply reply{.next = request.start};
  while (reply.next && context_.loop.Now() < deadline && reply.kept_keys.size() <= kMaxKeptCount) {
    const TimePoint start_time = context_.loop.Now();
    SF_CO_RETURN_IF_ERROR(co_await PurgeGroupPage(request.token, state, reply));
    if (reply.next) co_await context_.throttle.YieldToForeground(start_time);
  }
  co_return reply;
}

Task<Status> PurgeService::PurgeGroupPage(const PassToken& token, const FileState& state,
                                          PurgeGroupsReply& reply) {
  const std::size_t limit =
      context_.options.page_size * kEntryCountPerPageUnit / kMaxGroupMemberCount + 1;
  SF_CO_ASSIGN_OR_RETURN(const auto groups,
                         co_await context_.store.ListGroups(token.file, *reply.next, limit));
  FreeRequest freeing{.token = token, .offsets = kAllOffsets};
  for (const StoredGroup& stored : groups) {
    std::vector<FragmentKey> dead_keys;
    for (const GroupMember& member : stored.group.members) {
      const FragmentKey key = member.fragment.GetKey();
      if (IsTruncated(state, key)) dead_keys.push_back(key);
    }
    // A pass frees a pinned fragment before the version floor only if it sees its group. The other
    // members stay too, so that their homes ask for that pass.
    if (dead_keys.size() == stored.group.members.size() &&
        !is_recently_resent_(token.file, stored.group)) {
      freeing.groups.push_back(stored.group.id);
    } else {
      reply.kept_keys.insert(reply.kept_keys.end(), dead_keys.begin(), dead_keys.end());
    }
  }
  const bool is_last =
      groups.size() < limit || groups.back().group.id == std::numeric_limits<GroupId>::max();
  reply.next = is_last ? std::nullopt : std::optional(groups.back().group.id + 1);
  co_return co_await passes_.FreeRecords(std::move(freeing));
}

Task<Result<PurgeFragmentsReply>> PurgeService::HandlePurgeFragments(
    PurgeFragmentsRequest request) {
  const TimePoint deadline = context_.loop.Now() + kMaxCallDuration;
  const FileState state{.truncates = {request.truncate}};
  std::ranges::sort(request.kept_keys);
  PurgeFragmentsReply reply{.next = request.start};
  while (reply.next && context_.loop.Now() < deadline) {
    const TimePoint start_time = context_.loop.Now();
    SF_CO_RETURN_IF_ERROR(co_await PurgeFragmentPage(request, state, reply));
    if (reply.next) co_await context_.throttle.YieldToForeground(start_time);
  }
  co_return reply;
}

Task<Status> PurgeService::PurgeFragmentPage(const PurgeFragmentsRequest& request,
                                             const FileState& state, PurgeFragmentsReply& reply) {
  const FileId file = request.token.file;
  const ServerId home = context_.server_id();
  const std::size_t limit = context_.options.page_size * kEntryCountPerPageUnit;
  SF_CO_ASSIGN_OR_RETURN(const auto fragments, co_await context_.store.ListFragments(
                                                   file, reply.next->ToKey(home), limit));
  FreeRequest freeing{.token = request.token, .offsets = kAllOffsets};
  std::map<ServerId, FreeCopiesRequest> copies;
  reply.next.reset();
  for (const StoredFragment& stored : fragments) {
    const FragmentKey key = stored.entry.fragment.GetKey();
    if (key.home != home) break;
    if (fragments.size() == limit) reply.next = WindowBound::FromKey(GetNextKey(key));
    if (!IsTruncated(state, key) || passes_.writer_fence().IsPinned(key.version) ||
        std::ranges::binary_search(request.kept_keys, key)) {
      continue;
    }
    freeing.fragments.push_back(key);
    if (stored.entry.state != FragmentState::kRemote) continue;
    copies.try_emplace(stored.entry.delegate, FreeCopiesRequest{file})
        .first->second.keys.push_back(key);
  }
  SF_CO_RETURN_IF_ERROR(co_await passes_.FreeRecords(std::move(freeing)));
  // A delegate that misses this frees its copies below the home's version floor.
  const auto free_copies = [&](std::size_t /*index*/) -> Task<> {
    const auto call = copies.extract(copies.begin());
    std::ignore = co_await context_.peers.Call(call.key(), call.mapped(), kIndexCallTimeout);
  };
  co_await ForEachConcurrently(copies.size(), kConcurrentCallCount, free_copies);
  co_return Status();
}

}  // namespace stripeflow
