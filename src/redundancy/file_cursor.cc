#include "redundancy/file_cursor.h"

#include "redundancy/task_helpers.h"

namespace stripeflow {

Task<Result<std::vector<ListedFile>>> FileCursor::ListNextPage() {
  SF_CO_ASSIGN_OR_RETURN(FilePage page, co_await context_.layouts.ListFiles(cursor_.request()));
  if (cursor_.request().first_id == 0) id_limit_ = page.id_limit;
  cursor_.AdvancePast(page);
  // A file with a server that the view lacks is newer than the view, or is deleted and only listed
  // by a restored etcd.
  const auto is_known = [this](ServerId server) { return context_.peers.Contains(server); };
  std::erase_if(page.files, [&](const ListedFile& file) {
    return file.id >= id_limit_ || !std::ranges::all_of(file.layout.servers, is_known);
  });
  co_return std::move(page.files);
}

Task<std::uint64_t> ForEachFileOfServer(RedundancyContext& context, std::size_t concurrency,
                                        Function<Task<>(const ListedFile&)> visit) {
  FileCursor cursor(context);
  std::vector<ListedFile> files;
  const auto list_next_page = [&]() -> Task<Status> {
    SF_CO_ASSIGN_OR_RETURN(files, co_await cursor.ListNextPage());
    co_return Status();
  };
  const auto visit_index = [&](std::size_t index) { return visit(files[index]); };
  std::uint64_t file_count = 0;
  while (cursor.has_more()) {
    co_await RetryUntilDone(context, "the listing of files", list_next_page);
    co_await ForEachConcurrently(files.size(), concurrency, visit_index);
    file_count += files.size();
  }
  co_return file_count;
}

}  // namespace stripeflow
