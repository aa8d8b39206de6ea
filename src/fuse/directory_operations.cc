#include "fuse/directory_operations.h"

#include "fuse/attribute_operations.h"

namespace stripeflow::mount {
namespace {

Task<Status> LoadFirstPage(ClusterLink& link, FileId id, DirectoryCursor& cursor) {
  const ReadDirectoryRequest request{.path = {.base = id}};
  SF_CO_ASSIGN_OR_RETURN(cursor.page, co_await link.CallMeta(request));
  DirectoryPage& page = cursor.page;
  page.has_more &= !page.entries.empty();
  page.entries.insert(page.entries.begin(), {"..", page.parent, FileType::kDirectory});
  page.entries.insert(page.entries.begin(), {".", id, FileType::kDirectory});
  cursor.first_offset = 0;
  cursor.is_loaded = true;
  co_return Status();
}

// Loads the page that contains `offset`, or the last page.
Task<Status> SeekCursor(ClusterLink& link, FileId id, DirectoryCursor& cursor,
                        std::uint64_t offset) {
  if (!cursor.is_loaded || offset == 0 || offset < cursor.first_offset) {
    SF_CO_RETURN_IF_ERROR(co_await LoadFirstPage(link, id, cursor));
  }
  while (cursor.page.has_more && !cursor.page.entries.empty() &&
         offset >= cursor.first_offset + cursor.page.entries.size()) {
    const ReadDirectoryRequest request{.path = {.base = id},
                                       .after_name = cursor.page.entries.back().name};
    SF_CO_ASSIGN_OR_RETURN(DirectoryPage page, co_await link.CallMeta(request));
    cursor.first_offset += cursor.page.entries.size();
    cursor.page = std::move(page);
  }
  co_return Status();
}

}  // namespace

Task<Status> ReadDirectory(Shard& shard, Request& request, FileId id, DirectoryCursor* cursor,
                           std::uint64_t offset, std::size_t max_size) {
  SF_CO_RETURN_IF_ERROR(co_await SeekCursor(shard.link(), id, *cursor, offset));
  std::string output(max_size, '\0');
  std::size_t size = 0;
  for (; offset - cursor->first_offset < cursor->page.entries.size(); ++offset) {
    const DirectoryEntry& entry = cursor->page.entries[offset - cursor->first_offset];
    struct stat attributes {};
    attributes.st_ino = entry.id;
    attributes.st_mode = ToTypeBits(entry.type);
    const std::size_t entry_size = fuse_add_direntry(nullptr, output.data() + size, max_size - size,
                                                     entry.name.c_str(), &attributes, offset + 1);
    if (entry_size > max_size - size) break;
    size += entry_size;
  }
  request.ReplyBytes(AsBytes(output).first(size));
  co_return Status();
}

}  // namespace stripeflow::mount
