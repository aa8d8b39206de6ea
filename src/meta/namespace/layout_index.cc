#include "meta/namespace/layout_index.h"

#include <algorithm>

namespace stripeflow::meta {
namespace {

constexpr std::uint32_t kPageEntryCount = 2048;
constexpr std::size_t kMaxReplySize = kMaxBodySize / 2;
constexpr Revision kOutdatedRevision = -1;

FileId GetRangeStart(FileId id) { return id / kFileRangeSize * kFileRangeSize; }

std::size_t GetMemorySize(const ListedFile& file) {
  return sizeof(file) + file.layout.servers.size() * sizeof(ServerId);
}

// `files` has all regular files from `request.first_id` up to `end_id`.
FilePage SelectFiles(const std::vector<ListedFile>& files, FileId end_id,
                     const ListFilesRequest& request) {
  FilePage reply{.next_id = end_id < request.end_id ? end_id : 0};
  std::size_t size = 0;
  for (auto file = std::ranges::lower_bound(files, request.first_id, {}, &ListedFile::id);
       file != files.end() && file->id < end_id; ++file) {
    if (!request.SelectsLayout(file->layout)) continue;
    if (size >= kMaxReplySize) {
      reply.next_id = file->id;
      break;
    }
    reply.files.push_back(request.includes_layouts ? *file : ListedFile{file->id});
    size += GetMemorySize(reply.files.back());
  }
  return reply;
}

}  // namespace

Task<Result<FilePage>> LayoutIndex::ListFiles(ListFilesRequest request) {
  const std::uint64_t call_number = ++call_count_;
  const FileId first_id = request.first_id;
  PagePtr page = FindPage(first_id);
  FileId end_id = std::min(page ? page->end_id : first_id, request.end_id);
  SF_CO_ASSIGN_OR_RETURN(const Markers markers, co_await ReadMarkers(first_id, end_id));
  if (first_id >= request.end_id) co_return FilePage{.id_limit = markers.id_limit};
  const auto is_unchanged = [&](const Markers& cached) {
    return cached.restore_revision == markers.restore_revision &&
           (cached.sweep_revision == markers.sweep_revision || !page->has_unmarked_file) &&
           std::equal(cached.ranges.lower_bound(GetRangeStart(first_id)),
                      cached.ranges.lower_bound(end_id), markers.ranges.begin(),
                      markers.ranges.end());
  };
  if (!page || !is_unchanged(page->markers)) {
    const Semaphore::Permit permit = co_await load_mutex_.Acquire();
    page = FindPage(first_id);
    if (!page || page->load_number < call_number) {
      SF_CO_ASSIGN_OR_RETURN(page, co_await LoadPage(first_id, markers.read_revision));
    }
    end_id = std::min(page->end_id, request.end_id);
  }
  page->use_number = call_count_;
  FilePage reply = SelectFiles(page->files, end_id, request);
  reply.id_limit = std::max(markers.id_limit, page->markers.id_limit);
  co_return reply;
}

LayoutIndex::PagePtr LayoutIndex::FindPage(FileId id) const {
  const auto next = pages_.upper_bound(id);
  if (next == pages_.begin() || id >= std::prev(next)->second->end_id) return nullptr;
  return std::prev(next)->second;
}

Task<Result<LayoutIndex::Markers>> LayoutIndex::ReadMarkers(FileId first_id, FileId end_id) {
  Transaction read;
  read.reads = {{kRestoreKey}, {kNextFileIdKey}, {kFileRangeSweepKey}};
  if (first_id < end_id)
    read.reads.push_back({kFileRanges.GetKey(GetRangeStart(first_id)), kFileRanges.GetKey(end_id)});
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await store_.Execute(read));
  SF_CO_ASSIGN_OR_RETURN(const auto next_id, DecodeStored<FileId>(result.ranges[1]));
  Markers markers{.read_revision = result.revision, .id_limit = next_id.value};
  for (const KeyValue& entry : result.ranges[0].entries) markers.restore_revision = entry.revision;
  for (const KeyValue& entry : result.ranges[2].entries) markers.sweep_revision = entry.revision;
  if (first_id >= end_id) co_return markers;
  for (const KeyValue& entry : result.ranges[3].entries)
    markers.ranges[kFileRanges.ParseId(entry.key)] = entry.revision;
  co_return markers;
}

Task<Result<LayoutIndex::PagePtr>> LayoutIndex::LoadPage(FileId first_id, Revision start_revision) {
  const auto page = std::make_shared<Page>();
  page->load_number = page->use_number = call_count_;
  const KeyRange range = kFiles.GetRange(first_id, kPageEntryCount);
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult read, co_await pager_.ReadPage(store_, range));
  const RangeResult& records = read.ranges[0];
  page->end_id = records.has_more ? kFiles.ParseId(records.entries.back().key) + 1 : kMaxFileId;
  for (const KeyValue& entry : records.entries) {
    SF_CO_ASSIGN_OR_RETURN(FileInfo file, DecodeValue<FileInfo>(entry));
    if (file.type != FileType::kRegular) continue;
    page->files.push_back({file.id, std::move(file.layout)});
    page->size += GetMemorySize(page->files.back());
  }
  SF_CO_ASSIGN_OR_RETURN(page->markers, co_await ReadMarkers(first_id, page->end_id));
  // The records may be older than a change since `start_revision`.
  const auto invalidate_if_later = [start_revision](Revision& revision) {
    if (revision > start_revision) revision = kOutdatedRevision;
  };
  invalidate_if_later(page->markers.restore_revision);
  invalidate_if_later(page->markers.sweep_revision);
  page->has_unmarked_file = std::ranges::any_of(page->files, [&](const ListedFile& file) {
    return !page->markers.ranges.contains(GetRangeStart(file.id));
  });
  for (auto& entry : page->markers.ranges) invalidate_if_later(entry.second);
  InsertPage(first_id, page);
  co_return page;
}

void LayoutIndex::InsertPage(FileId first_id, PagePtr page) {
  const PagePtr last_overlapped = FindPage(page->end_id);
  if (const PagePtr previous = FindPage(first_id); previous && previous != last_overlapped)
    previous->end_id = first_id;
  std::erase_if(pages_, [&](const auto& entry) {
    return entry.second == last_overlapped ||
           (entry.first >= first_id && entry.first < page->end_id);
  });
  if (last_overlapped) pages_[page->end_id] = last_overlapped;
  pages_[first_id] = std::move(page);

  std::size_t size = 0;
  for (const auto& entry : pages_) size += sizeof(Page) + entry.second->size;
  while (size > max_cache_size_) {
    const auto oldest = std::ranges::min_element(
        pages_, {}, [](const auto& entry) { return entry.second->use_number; });
    size -= sizeof(Page) + oldest->second->size;
    pages_.erase(oldest);
  }
}

}  // namespace stripeflow::meta
