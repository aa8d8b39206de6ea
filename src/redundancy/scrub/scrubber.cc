#include "redundancy/scrub/scrubber.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "base/crc32c.h"
#include "protocol/shard_messages.h"
#include "redundancy/reconciler/member_fetch.h"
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

// Visits `limit` files from `start`, and returns those that are not deleted.
Task<Result<FileIdPage>> ListStoredFiles(Store& store, FileId start, std::size_t limit) {
  SF_CO_ASSIGN_OR_RETURN(const auto files, co_await store.ListFiles(start, limit));
  FileIdPage page;
  for (const FileListing& listing : files) {
    if (!listing.state.is_deleted) page.files.push_back(listing.file);
  }
  if (files.size() == limit) page.next = files.back().file + 1;
  co_return page;
}

// Runs `scrub` for each index below `record_count`. A repair frees the damaged record only when it
// commits, so those that fail with ENOSPC are repeated one at a time.
template <typename Scrub>
Task<Status> ScrubRecords(std::size_t record_count, const Scrub& scrub) {
  std::vector<std::size_t> deferred_indexes;
  const auto scrub_or_defer = [&](std::size_t index) -> Task<Status> {
    const Status status = co_await scrub(index);
    if (status.code() != ENOSPC) co_return status;
    deferred_indexes.push_back(index);
    co_return Status();
  };
  SF_CO_RETURN_IF_ERROR(co_await TryForEach(record_count, kConcurrentReadCount, scrub_or_defer));
  for (const std::size_t index : deferred_indexes) SF_CO_RETURN_IF_ERROR(co_await scrub(index));
  co_return Status();
}

}  // namespace

Scrubber::Scrubber(RedundancyContext& context, CatchUp& catch_up, FragmentRecovery& recovery,
                   ChangeTracker& tracker)
    : context_(context), catch_up_(catch_up), recovery_(recovery), tracker_(tracker) {
  context.HandleCalls(*this, &Scrubber::HandleScrub);
  context.HandleCalls(*this, &Scrubber::HandleListStoredFiles);
}

Task<> Scrubber::ScrubFile(FileId file) {
  ScrubReply progress{.next = ScrubCursor{file}};
  const auto scrub_pages = [&]() -> Task<Status> {
    while (progress.next->file == file)
      SF_CO_RETURN_IF_ERROR(co_await ScrubPage(progress, Scope::kStoredData));
    co_return Status();
  };
  co_await RetryUntilDone(context_, fmt::format("the scrub of file={}", file), scrub_pages);
}

Task<Result<ScrubReply>> Scrubber::HandleScrub(ScrubRequest request) {
  FileId id_limit = request.cursor.file_id_limit;
  if (request.cursor.file == 0) {
    change_time_ = context_.loop.Now();
    auto search = context_.IsActing() ? LoadFileList(0) : FindFileIdLimit(context_.store);
    SF_CO_ASSIGN_OR_RETURN(id_limit, co_await search);
  }
  SF_CO_ASSIGN_OR_RETURN(ScrubReply reply, co_await ScrubNextPage(request));
  if (reply.next && reply.next->file >= id_limit) reply.next.reset();
  if (reply.next) reply.next->file_id_limit = id_limit;
  if (!reply.next) SF_CO_RETURN_IF_ERROR(co_await context_.store.ScrubMetadata());
  co_return reply;
}

Task<Result<FileIdPage>> Scrubber::FindNextFile(FileId start) {
  if (!context_.IsActing()) {
    SF_CO_ASSIGN_OR_RETURN(FileIdPage page, co_await ListStoredFiles(context_.store, start, 1));
    if (!page.files.empty() || !page.next) co_return page;
    // A longer page is needed only to skip deleted files.
    co_return co_await ListStoredFiles(context_.store, start, context_.options.page_size);
  }
  if (start < listed_start_ || (listed_files_.next_id != 0 && start >= listed_files_.next_id)) {
    SF_CO_RETURN_IF_ERROR(co_await LoadFileList(start));
  }
  FileIdPage page;
  const auto file = std::ranges::lower_bound(listed_files_.files, start, {}, &ListedFile::id);
  if (file != listed_files_.files.end()) page.files.push_back(file->id);
  if (listed_files_.next_id != 0) page.next = listed_files_.next_id;
  co_return page;
}

Task<Result<FileId>> Scrubber::LoadFileList(FileId start) {
  const ListFilesRequest request{start, context_.server_id()};
  SF_CO_ASSIGN_OR_RETURN(listed_files_, co_await context_.layouts.ListFiles(request));
  listed_start_ = start;
  co_return listed_files_.id_limit;
}

Task<Result<ScrubReply>> Scrubber::ScrubNextPage(ScrubRequest request) {
  ScrubReply reply{.next = request.cursor};
  SF_CO_ASSIGN_OR_RETURN(const FileIdPage page, co_await FindNextFile(request.cursor.file));
  if (page.files.empty())
    co_return page.next ? ScrubReply{.next = ScrubCursor{*page.next}} : ScrubReply{};
  const FileId file = page.files.front();
  if (file != request.cursor.file) reply.next = ScrubCursor{file};
  const Status status = co_await ScrubPage(reply, Scope::kAllData);
  if (status.code() == ESTALE) co_return ScrubReply{.next = ScrubCursor{file + 1}};
  SF_CO_RETURN_IF_ERROR(status);
  // This also protects the data of failed writes, which nothing else looks for.
  if (reply.counts.unrecoverable_count != 0) change_time_ = context_.loop.Now();
  if (reply.next->file != file) tracker_.RequestReconciliation(file, change_time_);
  co_return reply;
}

Task<Status> Scrubber::ScrubPage(ScrubReply& reply, Scope scope) {
  const TimePoint start_time = context_.loop.Now();
  SF_CO_RETURN_IF_ERROR(co_await catch_up_.WaitBrieflyUntilCaughtUp(reply.next->file));
  if (!reply.next->group) SF_CO_RETURN_IF_ERROR(co_await ScrubFragments(reply, scope));
  if (reply.next->group) SF_CO_RETURN_IF_ERROR(co_await ScrubGroups(reply));
  co_await context_.throttle.YieldToForeground(start_time);
  co_return Status();
}

Task<Status> Scrubber::ScrubFragments(ScrubReply& reply, Scope scope) {
  ScrubCursor& cursor = *reply.next;
  const std::size_t limit = context_.options.page_size;
  SF_CO_ASSIGN_OR_RETURN(const auto fragments, co_await context_.store.ListFragments(
                                                   cursor.file, cursor.fragment, limit));
  const auto scrub = [&](std::size_t index) -> Task<Status> {
    const bool is_stored = fragments[index].entry.state == FragmentState::kStored;
    if (scope == Scope::kStoredData && !is_stored) co_return Status();
    co_return co_await ScrubFragment(cursor.file, fragments[index], reply.counts);
  };
  SF_CO_RETURN_IF_ERROR(co_await ScrubRecords(fragments.size(), scrub));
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
  SF_CO_RETURN_IF_ERROR(co_await ScrubRecords(groups.size(), scrub));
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

Task<Status> Scrubber::RepairCopy(FileId file, const FragmentEntry& entry) {
  const StoreCopyRequest request{file, entry.fragment};
  SF_CO_RETURN_IF_ERROR(co_await context_.peers.Call(entry.delegate, request, kDataCallTimeout));
  spdlog::warn("repaired the copy of file={} at delegate={} after a checksum error", file,
               entry.delegate);
  context_.statistics.repaired_bytes += entry.fragment.GetSize();
  co_return Status();
}

Task<Status> Scrubber::ScrubCopy(FileId file, const FragmentEntry& entry, ScrubCounts& counts) {
  Status status = co_await VerifyCopyOnDisk(context_.peers, file, entry);
  if (status.code() == EIO) {
    status = co_await RepairCopy(file, entry);
    if (status.ok()) ++counts.repaired_count;
  }
  // The fragment was freed or moved after the listing, or the delegate's repair has not ended.
  if (IsLossError(status)) co_return Status(kRetryError, status.message());
  if (status.ok()) counts.verified_bytes += entry.fragment.GetSize();
  co_return status;
}

// A delegate's copy is verified by its home, which pulls it back if it has room, or by its acting
// owner.
Task<Status> Scrubber::ScrubFragment(FileId file, const StoredFragment& stored,
                                     ScrubCounts& counts) {
  const FragmentEntry& entry = stored.entry;
  const FragmentKey key = entry.fragment.GetKey();
  if (key.home != context_.server_id()) co_return Status();
  // The read errors that made it count as lost may have been transient.
  const auto note_intact_data = [&] {
    counts.verified_bytes += entry.fragment.GetSize();
    recovery_.ForgetUnrecoverable(file, key);
  };
  if (entry.state == FragmentState::kStored) {
    const bool is_intact = co_await VerifyListedData(stored.address, counts);
    if (is_intact) {
      recovery_.ForgetUnrecoverable(file, key);
      co_return Status();
    }
    const Result<SharedBytes> data =
        co_await ReadFragmentData(context_.store, file, key, IoPriority::kBackground);
    if (data.ok()) note_intact_data();
    if (data.ok() || data.status().code() == ENOENT) co_return Status();
    if (data.status().code() != EIO) co_return data.status();
  }
  bool has_damaged_copy = false;
  if (context_.IsActing() && entry.state == FragmentState::kRemote) {
    const Status status = co_await VerifyCopyOnDisk(context_.peers, file, entry);
    if (status.ok()) note_intact_data();
    if (!IsLossError(status)) co_return status;
    has_damaged_copy = status.code() == EIO;
  }
  const Result<SharedBytes> data = co_await recovery_.Recover(file, entry, IoPriority::kBackground);
  if (IsLossError(data.status())) {
    if (data.status().code() == EIO) ++counts.unrecoverable_count;
    co_return Status();
  }
  if (data.status().code() == ENOSPC && entry.state == FragmentState::kRemote &&
      !context_.peers.view().IsActing(entry.delegate)) {
    co_return co_await ScrubCopy(file, entry, counts);
  }
  SF_CO_RETURN_IF_ERROR(data);
  counts.verified_bytes += data->view.size();
  if (has_damaged_copy) SF_CO_RETURN_IF_ERROR(co_await RepairCopy(file, entry));
  if (context_.IsActing() ? has_damaged_copy : entry.state != FragmentState::kRemote)
    ++counts.repaired_count;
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
  if (parity.status().code() == ENOSPC) {
    parity = co_await ComputeParity(context_, file, group, IoPriority::kForeground);
  }
  // The reconciler replaces a group that lacks a member, and the member's home reports any loss.
  if (IsLossError(parity.status())) co_return Status();
  if (!parity.ok() && parity.status().code() != ESTALE) {
    co_return Status(kRetryError, parity.status().message());
  }
  SF_CO_RETURN_IF_ERROR(parity);
  ParityGroup repaired = group;
  repaired.crc = ComputeCrc32c(parity->view);
  const Record record = PutGroup{file, std::move(repaired)};
  SF_CO_RETURN_IF_ERROR(co_await AppendRecord(context_, record, *parity, IoPriority::kBackground,
                                              /*replaces_data=*/true));
  spdlog::warn("repaired group={} of file={} after a checksum error", group.id, file);
  context_.statistics.repaired_bytes += parity->view.size();
  counts.verified_bytes += parity->view.size();
  ++counts.repaired_count;
  co_return Status();
}

Task<Result<FileIdPage>> Scrubber::HandleListStoredFiles(ListStoredFilesRequest request) {
  if (!catch_up_.IsCaughtUp()) co_return MakeError(kRetryError, "the server is still catching up");
  co_return co_await ListStoredFiles(context_.store, request.start, context_.options.page_size);
}

}  // namespace stripeflow
