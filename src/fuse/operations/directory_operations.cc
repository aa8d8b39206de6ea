#include "fuse/operations/directory_operations.h"

#include "fuse/mount.h"
#include "fuse/operations/attribute_operations.h"
#include "fuse/operations/create_operations.h"

namespace stripeflow::mount {
namespace {

constexpr std::size_t kMaxRemovedNameCount = 65536;

std::uint64_t AssignOffset(DirectoryCursor& cursor, const std::string& name) {
  const auto [entry, is_new] = cursor.offsets_by_name.emplace(name, cursor.names.size() + 1);
  if (is_new) cursor.names.push_back(&entry->first);
  return entry->second;
}

// Returns the index in `cursor.page` of the entry at `offset`.
Task<Result<std::size_t>> SeekCursor(Shard& shard, pid_t thread_id, FileId id,
                                     DirectoryCursor& cursor, std::uint64_t offset) {
  if (offset == 0 &&
      cursor.names.size() > std::exchange(cursor.returned_count, 0) + kMaxRemovedNameCount) {
    cursor = {};
  }
  AssignOffset(cursor, ".");
  const std::uint64_t first_name_offset = AssignOffset(cursor, "..");
  // An offset that this cursor has not returned yet, as from another descriptor, counts entries.
  while (true) {
    const std::uint64_t known_offset = std::min<std::uint64_t>(offset, cursor.names.size());
    const std::string name = known_offset == 0 ? "" : *cursor.names[known_offset - 1];
    const auto previous = std::ranges::find(cursor.page, name, &DirectoryEntry::name);
    std::size_t index = previous - cursor.page.begin() + 1;
    if (index > cursor.page.size() || (index == cursor.page.size() && cursor.has_more)) {
      const ReadDirectoryRequest request{
          .path = {.base = id}, .after_name = known_offset > first_name_offset ? name : ""};
      SF_CO_ASSIGN_OR_RETURN(DirectoryPage page, co_await shard.link().CallMeta(request));
      shard.mount().hints().listings().AddPage(thread_id, id, page.entries,
                                               request.after_name.empty(), shard.loop().Now());
      cursor.page = {{".", id, FileType::kDirectory}, {"..", page.parent, FileType::kDirectory}};
      if (known_offset > first_name_offset) cursor.page = {{name}};
      index = std::min<std::size_t>(known_offset, cursor.page.size());
      cursor.has_more = page.has_more && !page.entries.empty();
      std::ranges::move(page.entries, std::back_inserter(cursor.page));
      for (const DirectoryEntry& entry : cursor.page) AssignOffset(cursor, entry.name);
    }
    if (known_offset == offset) co_return index;
    if (cursor.names.size() == known_offset) co_return cursor.page.size();
  }
}

}  // namespace

Task<Status> ReadDirectory(Shard& shard, Request& request, FileId id, DirectoryCursor* cursor,
                           std::uint64_t offset, std::size_t max_size) {
  if (&shard == &shard.mount().GetNamespaceShard()) {
    // inotify has reported those names already.
    if (offset == 0) co_await WaitForCommits(shard, id);
    shard.mount().GetShard(id).Submit(std::move(request), ReadDirectory, id, cursor, offset,
                                      max_size);
    co_return Status();
  }
  SF_CO_ASSIGN_OR_RETURN(std::size_t index,
                         co_await SeekCursor(shard, request.caller().pid, id, *cursor, offset));
  std::string output(max_size, '\0');
  std::size_t size = 0;
  for (; index < cursor->page.size(); ++index) {
    const DirectoryEntry& entry = cursor->page[index];
    struct stat attributes {};
    attributes.st_ino = entry.id;
    attributes.st_mode = ToTypeBits(entry.type);
    const std::size_t entry_size =
        fuse_add_direntry(nullptr, output.data() + size, max_size - size, entry.name.c_str(),
                          &attributes, AssignOffset(*cursor, entry.name));
    if (entry_size > max_size - size) break;
    size += entry_size;
    ++cursor->returned_count;
  }
  request.ReplyBytes(AsBytes(output).first(size));
  co_return Status();
}

}  // namespace stripeflow::mount
