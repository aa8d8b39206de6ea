#include "redundancy/failover/shard_service.h"

#include "redundancy/extents.h"
#include "redundancy/reconciler/member_fetch.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

// A listing continues into later homes, so the pages start small.
constexpr std::size_t kFirstPageSize = 16;
// In units of RedundancyOptions::page_size. A file's first listing visits all its keys.
constexpr std::size_t kMaxPageSizeFactor = 4;
// These bound the time and the size of one reply.
constexpr std::size_t kMaxPageCountPerCall = 128;
constexpr std::size_t kMaxReplyExtentCount = 4096;
constexpr std::size_t kMaxReplySize = kMaxBodySize / 2;
constexpr std::size_t kMaxReplyBoundaryCount = 8192;  // Of the truncates of one file.
constexpr std::size_t kConcurrentQueryCount = 16;
constexpr std::size_t kConcurrentCopyCount = 64;

struct ListedEntry : FragmentEntry {
  GroupId row_id = 0;
};

FragmentKey GetKey(const FragmentEntry& entry) { return entry.fragment.GetKey(); }

// The entries from `start`, by key. `end` is lowered to the first key that the page does not cover.
Task<Result<std::vector<ListedEntry>>> ListPage(RedundancyContext& context, FileId file,
                                                LogPosition position, FragmentKey start,
                                                std::size_t limit, FragmentKey& end) {
  auto member_listing = context.store.ListMembers(file, start, 0, limit);
  member_listing.Start();
  SF_CO_ASSIGN_OR_RETURN(auto copies, co_await context.store.ListFragments(file, start, limit));
  SF_CO_ASSIGN_OR_RETURN(auto members, co_await member_listing);
  if (members.size() == limit) {
    end = std::min(end, GetNextKey(members.back().member.fragment.GetKey()));
  }
  if (copies.size() == limit)
    end = std::min(end, GetNextKey(copies.back().entry.fragment.GetKey()));
  std::vector<ListedEntry> entries;
  for (StoredMember& stored : members) {
    if (position != 0 && stored.member.home_position <= position) continue;
    stored.member.fragment.holder_hint = context.server_id();
    entries.push_back({{std::move(stored.member.fragment), FragmentState::kMissing}, stored.group});
  }
  const std::size_t member_count = entries.size();
  for (StoredFragment& stored : copies) {
    entries.push_back(
        {{std::move(stored.entry.fragment), FragmentState::kRemote, context.server_id()}});
  }
  std::ranges::inplace_merge(entries, entries.begin() + member_count, {}, GetKey);
  std::erase_if(entries,
                [&](const FragmentEntry& entry) { return entry.fragment.GetKey() >= end; });
  co_return entries;
}

// Asks the holder first, so that the data of a rebuild does not pass through the acting owner. Only
// the acting owner's error says whether the fragment is lost.
Task<Result<ByteVector>> RecoverFragment(PeerTable& peers, FileId file, const Fragment& fragment) {
  for (const ServerId holder : {fragment.holder_hint, fragment.second_holder_hint}) {
    if (!peers.Contains(holder) || !peers.view().FindServer(holder)->HasLiveDisk()) continue;
    Result<ByteVector> data = co_await FetchReconstruction(peers, holder, file, fragment, {});
    if (data.ok()) co_return data;
  }
  FetchOptions options{.allows_recovery = true, .timeout = kDataCallTimeout};
  Result<ByteVector> data = co_await FetchFragment(peers, fragment.home, file, fragment, options);
  if (data.status().code() != ENOSPC) co_return data;
  // Unlike a background recovery, a foreground one needs no room at the home.
  options.priority = IoPriority::kForeground;
  co_return co_await FetchFragment(peers, fragment.home, file, fragment, options);
}

}  // namespace

Task<Result<ShardListing>> ListForeignFragments(RedundancyContext& context,
                                                const ShardQuery& query) {
  ShardListing listing;
  const FragmentKey end = query.keys.end.ToKey(query.shard);
  FragmentKey cursor = query.keys.start.ToKey(query.shard);
  std::size_t limit = std::min(kFirstPageSize, context.options.page_size);
  std::size_t extent_count = 0;
  const auto is_full = [&] {
    return extent_count >= kMaxReplyExtentCount || listing.entries.size() >= query.max_entry_count;
  };
  for (std::size_t page_count = 0; cursor < end; ++page_count) {
    if (page_count == kMaxPageCountPerCall || is_full()) {
      listing.next = WindowBound::FromKey(cursor);
      break;
    }
    FragmentKey page_end = end;
    SF_CO_ASSIGN_OR_RETURN(auto entries, co_await ListPage(context, query.file, query.position,
                                                           cursor, limit, page_end));
    for (ListedEntry& entry : entries) {
      // A member and a copy with the same key go into the same reply.
      if (is_full() && GetKey(listing.entries.back()) != GetKey(entry)) {
        page_end = GetKey(entry);
        break;
      }
      const Extent span = GetSpan(entry.fragment.extents);
      listing.max_span = std::max(listing.max_span, span.size);
      if (span.offset >= query.range.end() || span.end() <= query.range.offset) continue;
      extent_count += entry.fragment.extents.size();
      if (context.settings.parity_count > 1) listing.row_ids.push_back(entry.row_id);
      listing.entries.push_back(std::move(entry));
    }
    cursor = page_end;
    limit = std::min(2 * limit, kMaxPageSizeFactor * context.options.page_size);
  }
  co_return listing;
}

ShardService::ShardService(RedundancyContext& context, ReserveKeeper& reserve,
                           Function<void(FileId, const FragmentKey&)> on_copy)
    : context_(context),
      reserve_(reserve),
      on_copy_(std::move(on_copy)),
      copy_permits_(context.loop, kConcurrentCopyCount) {
  context.HandleCalls(*this, &ShardService::HandleList);
  context.HandleCalls(*this, &ShardService::HandleStoreCopy);
  context.HandleCalls(*this, &ShardService::HandleMergeState);
  context.HandleCalls(*this, &ShardService::HandleReachability);
}

Task<Result<ListShardReply>> ShardService::HandleList(ListShardRequest request) {
  const std::vector<ShardQuery>& queries = request.queries;
  if (queries.empty() || queries.size() > kMaxShardQueryCount) {
    co_return MakeError(EINVAL, "query_count={} is not between 1 and {}", queries.size(),
                        kMaxShardQueryCount);
  }
  ListShardReply reply{context_.options.incarnation, context_.HasAbsentDisk()};
  reply.listings.resize(queries.size());
  if (context_.IsActing()) co_return reply;
  for (const Dependency& current : request.dependencies) context_.peers.RaiseFence(current);
  if (const std::uint64_t count = context_.peers.fence_count(); count > drained_fence_count_) {
    co_await context_.store.WaitForPendingAppends();
    drained_fence_count_ = std::max(drained_fence_count_, count);
  }
  const Revision revision = std::ranges::max(queries, {}, &ShardQuery::min_revision).min_revision;
  SF_CO_RETURN_IF_ERROR(co_await context_.host.WaitForFileEvents(revision));
  // The repair may end during the listing.
  reply.loss = context_.GetRecordLoss();
  const auto answer_query = [&](std::size_t index) -> Task<Status> {
    SF_CO_ASSIGN_OR_RETURN(reply.listings[index], co_await AnswerQuery(queries[index]));
    co_return Status();
  };
  SF_CO_RETURN_IF_ERROR(co_await TryForEach(queries.size(), kConcurrentQueryCount, answer_query));
  if (!reply.loss) reply.loss = context_.GetRecordLoss();
  reply.freed_group_count = context_.freed_group_count;
  while (reply.listings.size() > 1 && Encode(reply).size() > kMaxReplySize) {
    reply.listings.resize(reply.listings.size() / 2);
  }
  co_return reply;
}

Task<Result<ShardListing>> ShardService::AnswerQuery(const ShardQuery& query) {
  if (query.shard == context_.server_id() || query.max_entry_count == 0) {
    co_return MakeError(EINVAL, "server={} cannot list shard={} with max_entry_count={}",
                        context_.server_id(), query.shard, query.max_entry_count);
  }
  SF_CO_ASSIGN_OR_RETURN(ShardListing listing, co_await ListForeignFragments(context_, query));
  SF_CO_ASSIGN_OR_RETURN(listing.state, co_await context_.store.GetFileState(query.file));
  std::vector<Truncate>& truncates = listing.state.truncates;
  std::erase_if(truncates, [&](const Truncate& truncate) {
    return truncate.revision <= query.known_truncate_revision;
  });
  std::size_t count = 0;
  for (std::size_t boundary_count = 0;
       count < truncates.size() && boundary_count < kMaxReplyBoundaryCount; ++count) {
    boundary_count += truncates[count].boundaries.size() + 1;
  }
  if (count < truncates.size()) {
    ShardListing page{.has_more_truncates = true};
    std::move(truncates.begin(), truncates.begin() + count,
              std::back_inserter(page.state.truncates));
    co_return page;
  }
  co_return listing;
}

Task<Result<StoreCopyReply>> ShardService::HandleStoreCopy(StoreCopyRequest request) {
  const Fragment& fragment = request.fragment;
  SF_CO_RETURN_IF_ERROR(ValidateFragment(fragment, context_.settings.chunk_size));
  const Semaphore::Permit permit = co_await copy_permits_.Acquire();
  SF_CO_ASSIGN_OR_RETURN(ByteVector data,
                         co_await RecoverFragment(context_.peers, request.file, fragment));
  const Record record = PutFragment{request.file, {fragment}};
  const SharedBytes bytes = ShareBytes(std::move(data));
  // Before the append too, so that a release which is in progress does not free the new copy.
  on_copy_(request.file, fragment.GetKey());
  SF_CO_RETURN_IF_ERROR(co_await AppendRecord(context_, record, bytes));
  on_copy_(request.file, fragment.GetKey());
  reserve_.NoteCopy(fragment);
  context_.statistics.copied_bytes += fragment.GetSize();
  context_.throttle.AddRepairBytes(bytes.view.size());
  co_return StoreCopyReply{disk_share_.MeasureLoad()};
}

Task<Result<EmptyReply>> ShardService::HandleMergeState(MergeStateRequest request) {
  if (context_.IsActing()) co_return MakeNoDiskError(context_.server_id());
  const Record record = UpdateFile{request.file, std::move(request.state)};
  SF_CO_RETURN_IF_ERROR(co_await AppendRecord(context_, record));
  co_return EmptyReply{};
}

Task<Result<ReachabilityReply>> ShardService::HandleReachability(ReachabilityRequest request) {
  const TimePoint deadline = context_.loop.Now() + context_.settings.GetLeaseDuration() / 4;
  const bool can_connect = co_await context_.peers.router().CanConnect(request.server, deadline);
  co_return ReachabilityReply{can_connect};
}

}  // namespace stripeflow
