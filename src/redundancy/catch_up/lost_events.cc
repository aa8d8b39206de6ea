#include "redundancy/catch_up/lost_events.h"

#include "protocol/shard_messages.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentFileCount = 128;

Task<Status> ExchangeFileEvents(RedundancyContext& context, ServerId peer, const FileListing& local,
                                const ScanCursor& cursor, const ScanReply& page) {
  const auto scanned = std::ranges::lower_bound(page.files, local.file, {}, &ScannedFile::file);
  const bool is_listed = scanned != page.files.end() && scanned->file == local.file;
  const bool has_earlier_page = local.file == cursor.file && cursor.truncate_revision != 0;
  const bool is_deleted =
      !is_listed && !has_earlier_page && local.file < page.watermark && !page.loss;
  const Revision peer_revision = std::max(is_listed ? scanned->state.GetTruncateRevision() : 0,
                                          has_earlier_page ? cursor.truncate_revision - 1 : 0);
  if (local.state.is_deleted ||
      (!is_deleted && local.state.GetTruncateRevision() <= peer_revision)) {
    co_return Status();
  }
  SF_CO_ASSIGN_OR_RETURN(const LayoutPtr layout, co_await context.layouts.GetLayout(local.file));
  if (!IsInServerSet(*layout, peer)) co_return Status();
  if (is_deleted) {
    const Record deletion = UpdateFile{local.file, {.is_deleted = true}};
    co_return co_await AppendRecord(context, deletion);
  }
  for (const Truncate& truncate : local.state.truncates) {
    if (truncate.revision <= peer_revision) continue;
    MergeStateRequest request{local.file};
    request.state.truncates.push_back(truncate);
    SF_CO_RETURN_IF_ERROR(co_await context.peers.Call(peer, request, kIndexCallTimeout));
  }
  co_return Status();
}

}  // namespace

Task<Status> ExchangeLostEvents(RedundancyContext& context, ServerId peer, const ScanCursor& cursor,
                                const ScanReply& page) {
  // A file is compared with its last page.
  FileId start = cursor.file;
  const FileId end = page.next ? page.next->file : std::numeric_limits<FileId>::max();
  const std::size_t limit = context.options.page_size;
  while (start < end) {
    SF_CO_ASSIGN_OR_RETURN(const auto files, co_await context.store.ListFiles(start, limit));
    const auto exchange_events = [&](std::size_t index) -> Task<Status> {
      if (files[index].file >= end) co_return Status();
      const Status status = co_await ExchangeFileEvents(context, peer, files[index], cursor, page);
      co_return status.code() == ESTALE ? Status() : status;
    };
    SF_CO_RETURN_IF_ERROR(co_await TryForEach(files.size(), kConcurrentFileCount, exchange_events));
    start = files.size() < limit ? end : files.back().file + 1;
  }
  co_return Status();
}

}  // namespace stripeflow
