#include "fuse/directory_operations.h"

#include "fuse/attribute_operations.h"

namespace stripeflow::mount {
namespace {

// Loads the pages up to the one that contains `offset`.
Task<Status> SeekCursor(ClusterLink& link, FileId id, DirectoryCursor& cursor,
                        std::uint64_t offset) {
  if (offset == 0) cursor = {};
  while (cursor.has_more && offset >= cursor.entries.size()) {
    ReadDirectoryRequest request{.path = {.base = id}};
    if (!cursor.entries.empty()) request.after_name = cursor.entries.back().name;
    SF_CO_ASSIGN_OR_RETURN(DirectoryPage page, co_await link.CallMeta(request));
    if (cursor.entries.empty()) {
      cursor.entries = {{".", id, FileType::kDirectory}, {"..", page.parent, FileType::kDirectory}};
    }
    cursor.has_more = page.has_more && !page.entries.empty();
    std::ranges::move(page.entries, std::back_inserter(cursor.entries));
  }
  co_return Status();
}

}  // namespace

Task<Status> ReadDirectory(Shard& shard, Request& request, FileId id, DirectoryCursor* cursor,
                           std::uint64_t offset, std::size_t max_size) {
  SF_CO_RETURN_IF_ERROR(co_await SeekCursor(shard.link(), id, *cursor, offset));
  std::string output(max_size, '\0');
  std::size_t size = 0;
  for (; offset < cursor->entries.size(); ++offset) {
    const DirectoryEntry& entry = cursor->entries[offset];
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
