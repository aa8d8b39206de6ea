#include "redundancy/scrubber.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "base/crc32c.h"
#include "redundancy/fragment_window.h"
#include "redundancy/member_fetch.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentReadCount = 16;

// Returns an id above those of all files that `store` has at the start of the call.
Task<Result<FileId>> FindFileIdLimit(Store& store) {
  FileId limit = std::numeric_limits<FileId>::max();
  for (FileId lower_bound = 0; lower_bound < limit;) {
    const FileId middle = std::midpoint(lower_bound, limit);
    SF_CO_ASSIGN_OR_RETURN(const auto files, co_await store.ListFiles(middle, 1));
    if (files.empty()) {
      limit = middle;
    } else {
      lower_bound = std::min(files.front().file, limit - 1) + 1;
    }
  }
  co_return limit;
}

}  // namespace

Scrubber::Scrubber(RedundancyContext& context, CatchUp& catch_up, FragmentRecovery& recovery,
                   ChangeTracker& tracker)
    : context_(context), catch_up_(catch_up), recovery_(recovery), tracker_(tracker) {
  context.HandleCalls(*this, &Scrubber::HandleScrub);
  context.HandleCalls(*this, &Scrubber::HandleListDamaged);
  context.HandleCalls(*this, &Scrubber::HandleListStoredFiles);
}

Task<> Scrubber::ScrubFile(FileId file) {
  ScrubReply progress{.next = ScrubCursor{file}};
  const auto scrub_pages = [&]() -> Task<Status> {
    while (progress.next->file == file) SF_CO_RETURN_IF_ERROR(co_await ScrubPage(progress));
    co_return Status();
  };
  co_await RetryUntilDone(context_, fmt::format("the scrub of file={}", file), scrub_pages);
}

Task<Result<ScrubReply>> Scrubber::HandleScrub(ScrubRequest request) {
  FileId id_limit = request.cursor.file_id_limit;
  if (request.cursor.file == 0) {
    change_time_ = context_.loop.Now();
    SF_CO_ASSIGN_OR_RETURN(id_limit, co_await FindFileIdLimit(context_.store));
  }
  SF_CO_ASSIGN_OR_RETURN(ScrubReply reply, co_await ScrubNextPage(request));
  if (reply.next && reply.next->file >= id_limit) reply.next.reset();
  if (reply.next) reply.next->file_id_limit = id_limit;
  co_return reply;
}

Task<Result<ScrubReply>> Scrubber::ScrubNextPage(ScrubRequest request) {
  ScrubReply reply{.next = request.cursor};
  // A page of files is needed only to skip deleted ones.
  SF_CO_ASSIGN_OR_RETURN(auto files, co_await context_.store.ListFiles(request.cursor.file, 1));
  if (!files.empty() && files.front().state.is_deleted) {
    SF_CO_ASSIGN_OR_RETURN(
        files, co_await context_.store.ListFiles(request.cursor.file, context_.options.page_size));
  }
  if (files.empty()) co_return ScrubReply{};
  const auto listing = std::ranges::find_if(
      files, [](const FileListing& candidate) { return !candidate.state.is_deleted; });
  if (listing == files.end()) co_return ScrubReply{.next = ScrubCursor{files.back().file + 1}};
  const FileId file = listing->file;
  if (file != request.cursor.file) reply.next = ScrubCursor{file};
  const Status status = co_await ScrubPage(reply);
  if (status.code() == ESTALE) co_return ScrubReply{.next = ScrubCursor{file + 1}};
  SF_CO_RETURN_IF_ERROR(status);
  // This also protects the data of failed writes, which nothing else looks for.
  if (reply.counts.unrecoverable_count != 0) change_time_ = context_.loop.Now();
  if (reply.next->file != file) tracker_.RequestReconciliation(file, change_time_);
  co_return reply;
}

Task<Status> Scrubber::ScrubPage(ScrubReply& reply) {
  const TimePoint start_time = context_.loop.Now();
  SF_CO_RETURN_IF_ERROR(co_await catch_up_.WaitBrieflyUntilCaughtUp(reply.next->file));
  if (!reply.next->group) SF_CO_RETURN_IF_ERROR(co_await ScrubFragments(reply));
  if (reply.next->group) SF_CO_RETURN_IF_ERROR(co_await ScrubGroups(reply));
  co_await context_.throttle.YieldToForeground(start_time);
  co_return Status();
}

Task<Status> Scrubber::ScrubFragments(ScrubReply& reply) {
  ScrubCursor& cursor = *reply.next;
  const std::size_t limit = context_.options.page_size;
  SF_CO_ASSIGN_OR_RETURN(const auto fragments, co_await context_.store.ListFragments(
                                                   cursor.file, cursor.fragment, limit));
  const auto scrub = [&](std::size_t index) {
    return ScrubFragment(cursor.file, fragments[index], reply.counts);
  };
  SF_CO_RETURN_IF_ERROR(co_await TryForEach(fragments.size(), kConcurrentReadCount, scrub));
  if (fragments.size() < limit) {
    cursor.group = 0;
  } else {
    cursor.fragment = GetNextKey(fragments.back().entry.fragment.GetKey());
  }
  co_return Status();
}

Task<Status> Scrubber::ScrubGroups(ScrubReply& reply) {
  ScrubCursor& cursor = *reply.next;
  const std::size_t limit = context_.options.page_size;
  SF_CO_ASSIGN_OR_RETURN(const auto groups,
                         co_await context_.store.ListGroups(cursor.file, *cursor.group, limit));
  const auto scrub = [&](std::size_t index) {
    return ScrubGroup(cursor.file, groups[index], reply.counts);
  };
  SF_CO_RETURN_IF_ERROR(co_await TryForEach(groups.size(), kConcurrentReadCount, scrub));
  if (groups.size() < limit || groups.back().group.id == std::numeric_limits<GroupId>::max()) {
    cursor = ScrubCursor{cursor.file + 1};
  } else {
    cursor.group = groups.back().group.id + 1;
  }
  co_return Status();
}

Task<bool> Scrubber::VerifyListedData(DataAddress address, ScrubCounts& counts) {
  const Result<SharedBytes> data =
      co_await context_.store.ReadData(address, IoPriority::kBackground);
  if (data.ok()) counts.verified_bytes += data->view.size();
  co_return data.ok();
}

// A delegate's copy is verified when its home pulls it back, which the home's scrub does.
Task<Status> Scrubber::ScrubFragment(FileId file, const StoredFragment& stored,
                                     ScrubCounts& counts) {
  const FragmentEntry& entry = stored.entry;
  const FragmentKey key = entry.fragment.GetKey();
  if (key.home != context_.server_id()) co_return Status();
  if (entry.state == FragmentState::kStored) {
    const bool is_intact = co_await VerifyListedData(stored.address, counts);
    if (is_intact) co_return Status();
    const Result<SharedBytes> data =
        co_await ReadFragmentData(context_.store, file, key, IoPriority::kBackground);
    if (data.ok()) counts.verified_bytes += data->view.size();
    if (data.ok() || data.status().code() == ENOENT) co_return Status();
    if (data.status().code() != EIO) co_return data.status();
  }
  const Result<SharedBytes> data = co_await recovery_.Recover(file, entry, IoPriority::kBackground);
  if (IsLossError(data.status())) {
    if (data.status().code() == EIO) ++counts.unrecoverable_count;
    co_return Status();
  }
  SF_CO_RETURN_IF_ERROR(data);
  counts.verified_bytes += data->view.size();
  if (entry.state != FragmentState::kRemote) ++counts.repaired_count;
  co_return Status();
}

Task<Status> Scrubber::ScrubGroup(FileId file, const StoredGroup& stored, ScrubCounts& counts) {
  const bool is_intact = co_await VerifyListedData(stored.address, counts);
  if (is_intact) co_return Status();
  const ParityGroup& group = stored.group;
  Result<SharedBytes> parity =
      co_await ReadParityData(context_.store, file, group.id, IoPriority::kBackground);
  if (parity.ok()) counts.verified_bytes += parity->view.size();
  if (parity.ok() || parity.status().code() == ENOENT) co_return Status();
  if (parity.status().code() != EIO) co_return parity.status();
  parity = co_await ComputeParity(context_, file, group);
  // The reconciler replaces a group that lacks a member, and the member's home reports any loss.
  if (IsLossError(parity.status())) co_return Status();
  if (!parity.ok() && parity.status().code() != ESTALE) {
    co_return Status(kRetryError, parity.status().message());
  }
  SF_CO_RETURN_IF_ERROR(parity);
  ParityGroup repaired = group;
  repaired.crc = ComputeCrc32c(parity->view);
  const Record record = PutGroup{file, std::move(repaired)};
  SF_CO_RETURN_IF_ERROR(co_await AppendRecord(context_, record, *parity));
  spdlog::warn("repaired group={} of file={} after a checksum error", group.id, file);
  context_.statistics.repaired_bytes += parity->view.size();
  counts.verified_bytes += parity->view.size();
  ++counts.repaired_count;
  co_return Status();
}

Task<Result<FileIdPage>> Scrubber::HandleListDamaged(ListDamagedRequest request) {
  if (!catch_up_.IsCaughtUp()) co_return MakeError(kRetryError, "the server is still catching up");
  const std::size_t limit = context_.options.page_size;
  const std::uint64_t record_count = context_.damage_record_count;
  if (unmarked_.damage_record_count != record_count) unmarked_ = {record_count, 0};
  const FileId start = std::min(std::max(request.start, unmarked_.end),
                                recovery_.FindUnrecoverableFile(request.start));
  SF_CO_ASSIGN_OR_RETURN(const auto files, co_await context_.store.ListFiles(start, limit));
  FileIdPage page;
  if (files.size() == limit) page.next = files.back().file + 1;
  FileId unmarked_end = page.next.value_or(std::numeric_limits<FileId>::max());
  for (const FileListing& listing : files) {
    const FileState& state = listing.state;
    SF_CO_ASSIGN_OR_RETURN(const bool has_lost_fragment,
                           co_await HasLostLiveFragment(listing.file));
    const Version damage_version = state.GetDamageVersion(context_.server_id());
    const bool is_marked =
        damage_version != 0 && state.GetVisibleEnd(context_.server_id(), damage_version) != 0;
    if (is_marked) unmarked_end = std::min(unmarked_end, listing.file);
    if (is_marked || has_lost_fragment) page.files.push_back(listing.file);
  }
  if (unmarked_.damage_record_count == record_count && start <= unmarked_.end) {
    unmarked_.end = std::max(unmarked_.end, unmarked_end);
  }
  co_return page;
}

Task<Result<bool>> Scrubber::HasLostLiveFragment(FileId file) {
  for (const FragmentKey& key : recovery_.ListUnrecoverable(file)) {
    SF_CO_ASSIGN_OR_RETURN(const bool is_live, co_await IsFragmentLive(context_.store, file, key));
    if (is_live) co_return true;
    recovery_.ForgetUnrecoverable(file, key);
  }
  co_return false;
}

Task<Result<FileIdPage>> Scrubber::HandleListStoredFiles(ListStoredFilesRequest request) {
  if (!catch_up_.IsCaughtUp()) co_return MakeError(kRetryError, "the server is still catching up");
  const std::size_t limit = context_.options.page_size;
  SF_CO_ASSIGN_OR_RETURN(const auto files, co_await context_.store.ListFiles(request.start, limit));
  FileIdPage page;
  for (const FileListing& listing : files) {
    if (!listing.state.is_deleted) page.files.push_back(listing.file);
  }
  if (files.size() == limit) page.next = files.back().file + 1;
  co_return page;
}

}  // namespace stripeflow
