#include "redundancy/catch_up/scan_service.h"

#include <set>

#include "redundancy/failover/shard_service.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentScanCount = 8;
constexpr std::size_t kMaxReplySize = 256 * kKiB;
// Bounds the time of one call, which may find nothing to report among the members that it visits.
constexpr std::size_t kMaxPageCountPerCall = 128;
constexpr std::size_t kMinMemberPageSize = 32;

// Builds one reply. Each Add method returns false once it has set `reply_.next`.
class ScanPageBuilder {
 public:
  ScanPageBuilder(RedundancyContext& context, const ScanRequest& request)
      : context_(context),
        request_(request),
        has_members_(request.includes_copies || context.store.GetMaxEarlierMemberPosition(
                                                    request.requester) > request.position) {}

  Task<Result<ScanReply>> Build() {
    if (request_.lists_files) SF_CO_RETURN_IF_ERROR(co_await AddFiles());
    reply_.loss = context_.GetRecordLoss();
    reply_.may_have_members = has_members_;
    co_return std::move(reply_);
  }

 private:
  Task<Status> AddFiles() {
    Store& store = context_.store;
    const std::size_t limit = context_.options.page_size;
    reply_.watermark = store.GetVariable(Variable::kFileIdWatermark);
    const LogPosition min_position =
        request_.is_stale ? 0 : store.GetVariable(Variable::kStablePosition);
    SF_CO_ASSIGN_OR_RETURN(std::vector<FileListing> files,
                           co_await store.ListFiles(request_.cursor.file, limit, min_position));
    std::optional<ScanCursor> next_page;
    if (files.size() == limit) next_page = ScanCursor{files.back().file + 1};
    if (!request_.is_stale && context_.peers.GetServerCount() > kMaxOwnLookupServerCount)
      SF_CO_RETURN_IF_ERROR(co_await RemoveForeignFiles(files));
    for (const FileListing& listing : files) {
      ScanCursor cursor{listing.file};
      if (listing.file == request_.cursor.file) cursor = request_.cursor;
      if (!AddState(listing.state, cursor)) break;
      if (has_members_ && !listing.state.is_deleted) {
        SF_CO_ASSIGN_OR_RETURN(const bool has_room, co_await AddMembers(cursor));
        // A deletion since the listing has hidden the members.
        SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await store.GetFileState(listing.file));
        if (state.is_deleted) reply_.files.back().state = state;
        if (!has_room) break;
      }
    }
    if (!reply_.next) reply_.next = next_page;
    const auto check_layout = [this](std::size_t index) {
      return CheckLayout(reply_.files[index]);
    };
    co_return co_await TryForEach(reply_.files.size(), limit, check_layout);
  }

  // In a large cluster, most files of this server lack the requester, and so have no members.
  Task<Status> RemoveForeignFiles(std::vector<FileListing>& files) {
    std::set<FileId> foreign_files;
    const auto check_file = [&](std::size_t index) -> Task<Status> {
      const FileListing& listing = files[index];
      if (listing.state.is_deleted) co_return Status();
      const Result<LayoutPtr> layout = co_await context_.layouts.GetLayout(listing.file);
      if (layout.ok() && !IsInServerSet(**layout, request_.requester.server))
        foreign_files.insert(listing.file);
      co_return layout.status().code() == ESTALE ? Status() : layout.status();
    };
    SF_CO_RETURN_IF_ERROR(
        co_await TryForEach(files.size(), context_.options.page_size, check_file));
    std::erase_if(files,
                  [&](const FileListing& listing) { return foreign_files.contains(listing.file); });
    co_return Status();
  }

  Task<Status> CheckLayout(ScannedFile& scanned) {
    const auto needs_lookup = [this](const SizeMark& mark) {
      return request_.checks_all_layouts || mark.home == context_.server_id();
    };
    if (request_.is_stale || std::ranges::none_of(scanned.state.marks, needs_lookup)) {
      co_return Status();
    }
    const Result<LayoutPtr> layout = co_await context_.layouts.GetLayout(scanned.file);
    if (layout.status().code() == ESTALE) {
      // Only its event tells a deleted file from one that a restored etcd lacks.
      SF_CO_RETURN_IF_ERROR(co_await context_.host.SyncFileEvents());
      SF_CO_ASSIGN_OR_RETURN(const FileState state,
                             co_await context_.store.GetFileState(scanned.file));
      scanned.state = {.is_deleted = state.is_deleted};
      scanned.is_excluded = true;
      co_return Status();
    }
    SF_CO_RETURN_IF_ERROR(layout);
    const ServerId requester = request_.requester.server;
    scanned.coordinator = GetCoordinator(**layout, requester);
    scanned.is_excluded = !IsInServerSet(**layout, requester);
    if (scanned.is_excluded) scanned.state = {};
    co_return Status();
  }

  bool CheckPageLimit(const ScanCursor& cursor) {
    if (size_ < kMaxReplySize && page_count_ < kMaxPageCountPerCall) return true;
    reply_.next = cursor;
    return false;
  }

  bool AddState(const FileState& state, ScanCursor& cursor) {
    if (!CheckPageLimit(cursor)) return false;
    ScannedFile& scanned = reply_.files.emplace_back(ScannedFile{cursor.file});
    if (!request_.is_stale && !state.is_deleted)
      scanned.recent_ranges = context_.recent_ranges.ListRanges(cursor.file);
    size_ += scanned.recent_ranges.size() * sizeof(Extent);
    FileState& output = scanned.state;
    output.is_deleted = state.is_deleted;
    output.migration = state.migration;
    if (state.migration != MigrationState()) size_ += Encode(state.migration).size();
    // After an unclean shutdown, the event log still has every truncate that the disk lacks.
    for (const Truncate& truncate : state.truncates) {
      if (!request_.is_stale || truncate.revision < cursor.truncate_revision) continue;
      if (!CheckPageLimit(cursor)) return false;
      output.truncates.push_back(truncate);
      size_ += Encode(truncate).size();
      cursor.truncate_revision = truncate.revision + 1;
    }
    output.marks = state.marks;
    output.damage_marks = state.damage_marks;
    output.loss_marks = state.loss_marks;
    size_ += (state.marks.size() + state.damage_marks.size()) * sizeof(SizeMark) +
             state.loss_marks.size() * sizeof(LossMark);
    return true;
  }

  Task<Result<bool>> AddMembers(ScanCursor cursor) {
    if (request_.includes_copies) co_return co_await AddMembersAndCopies(cursor);
    const ServerId home = request_.requester.server;
    const LogPosition current_start = MakeStamp(request_.requester.incarnation, 0);
    cursor.member = std::max(cursor.member, FragmentKey{home});
    GroupId start_group = 0;
    // The listing continues into later homes, so the pages start small.
    for (std::size_t limit = kMinMemberPageSize; CheckPageLimit(cursor); ++page_count_) {
      SF_CO_ASSIGN_OR_RETURN(
          const auto members,
          co_await context_.store.ListMembers(cursor.file, cursor.member, start_group, limit));
      for (const StoredMember& stored : members) {
        const GroupMember& member = stored.member;
        if (member.fragment.home != home) co_return true;
        cursor.member = member.fragment.GetKey();
        start_group = stored.group;
        if (!CheckPageLimit(cursor)) co_return false;
        if (member.home_position > request_.position && member.home_position < current_start) {
          AddMember(member);
        }
      }
      if (members.size() < limit) co_return true;
      limit = std::max(limit, std::min(2 * limit, context_.options.page_size));
    }
    co_return false;
  }

  Task<Result<bool>> AddMembersAndCopies(ScanCursor cursor) {
    const ServerId home = request_.requester.server;
    const ShardQuery query{
        .file = cursor.file,
        .shard = home,
        .keys = {WindowBound::FromKey(cursor.member)},
        .range = kAllOffsets,
        .max_entry_count = static_cast<std::uint32_t>(context_.options.page_size),
        .position = request_.position};
    SF_CO_ASSIGN_OR_RETURN(ShardListing listing, co_await ListForeignFragments(context_, query));
    ++page_count_;
    size_ += Encode(listing.entries).size();
    reply_.files.back().members = std::move(listing.entries);
    if (!listing.next) co_return true;
    cursor.member = listing.next->ToKey(home);
    reply_.next = cursor;
    co_return false;
  }

  void AddMember(const GroupMember& member) {
    FragmentEntry entry{member.fragment, FragmentState::kMissing};
    entry.fragment.holder_hint = context_.server_id();
    if (member.delegate) {
      entry.state = FragmentState::kRemote;
      entry.delegate = member.delegate->server;
    }
    std::vector<FragmentEntry>& members = reply_.files.back().members;
    if (!members.empty() && members.back().fragment == entry.fragment) return;
    size_ += sizeof(entry) + entry.fragment.extents.size() * sizeof(Extent);
    members.push_back(std::move(entry));
  }

  RedundancyContext& context_;
  const ScanRequest& request_;
  const bool has_members_;  // False after a plain crash, which loses nothing.
  ScanReply reply_;
  std::size_t size_ = 0;
  std::size_t page_count_ = 0;
};

}  // namespace

Task<Result<ScanReply>> FetchScanSummary(RedundancyContext& context, ServerId peer,
                                         Duration timeout) {
  const ScanRequest request{.requester = {context.server_id(), context.options.incarnation},
                            .position = context.options.repair_order->position,
                            .lists_files = false};
  co_return co_await context.peers.Call(peer, request, timeout);
}

ScanService::ScanService(RedundancyContext& context)
    : context_(context), permits_(context.loop, kConcurrentScanCount) {
  context.HandleCalls(*this, &ScanService::HandleScan);
  if (!context.IsActing()) return;
  for (const ServerInfo& server : context.peers.view().servers) {
    initial_incarnations_[server.id] = server.incarnation;
  }
}

Version ScanService::GetForeignVersionLimit(const Dependency& requester) {
  if (!context_.IsActing())
    return context_.repair.IsScanningAfterReturn() ? context_.GetFirstVersion() : 0;
  const auto initial = initial_incarnations_.find(requester.server);
  const bool has_started_later =
      initial != initial_incarnations_.end() && initial->second >= requester.incarnation;
  return has_started_later ? context_.GetFirstVersion() : context_.host.AllocateVersion();
}

Task<Result<ScanReply>> ScanService::HandleScan(CallContext& call, ScanRequest request) {
  context_.peers.RaiseFence(request.requester);
  // A later page follows a first page, or a restart of this server, which ends its appends too.
  if (request.cursor.file == 0) co_await context_.store.WaitForPendingAppends();
  Semaphore::Permit permit;
  if (request.lists_files) permit = co_await permits_.Acquire();
  // The requester has timed out, and its retry is further back in the queue.
  if (!call.session->is_open()) co_return MakeError(ENOTCONN, "the session is closed");
  ScanPageBuilder builder(context_, request);
  SF_CO_ASSIGN_OR_RETURN(ScanReply reply, co_await builder.Build());
  // A later incarnation may have finished the requester's repair. The requester would count this
  // server's `loss` as a concurrent one, and mark intact files as damaged.
  SF_CO_RETURN_IF_ERROR(context_.peers.CheckFence(request.requester));
  reply.foreign_version_limit = GetForeignVersionLimit(request.requester);
  co_return std::move(reply);
}

}  // namespace stripeflow
