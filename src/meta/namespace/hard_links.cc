#include "meta/namespace/hard_links.h"

namespace stripeflow::meta {
namespace {

std::string GetLinkKey(FileId file, const ResolvedPath& resolved) {
  return fmt::format("{}/{}", kLinks.GetKey(file, resolved.parent), resolved.name);
}

}  // namespace

void AddLink(Operation& operation, FileInfo& file, const ResolvedPath& resolved) {
  ++file.other_link_count;
  operation.Write(GetLinkKey(file.id, resolved), LinkRecord{resolved.parent, resolved.name});
}

Task<Status> RemoveLink(Operation& operation, FileInfo& file, const ResolvedPath& resolved) {
  --file.other_link_count;
  if (!IsRecordedName(file, resolved)) {
    operation.Delete(GetLinkKey(file.id, resolved));
    co_return Status();
  }
  const KeyRange range = kLinks.GetChildRange(file.id, 1);
  SF_CO_ASSIGN_OR_RETURN(const RangeResult links, co_await ReadRange(operation.store(), range));
  if (links.entries.empty()) co_return MakeConflictError();
  SF_CO_ASSIGN_OR_RETURN(LinkRecord link, DecodeValue<LinkRecord>(links.entries[0]));
  file.parent = link.parent;
  file.name = std::move(link.name);
  operation.Delete(links.entries[0].key);
  co_return Status();
}

void MoveLink(Operation& operation, FileInfo& file, const ResolvedPath& source,
              const ResolvedPath& target) {
  if (IsRecordedName(file, source)) {
    file.parent = target.parent;
    file.name = target.name;
    return;
  }
  operation.Delete(GetLinkKey(file.id, source));
  operation.Write(GetLinkKey(file.id, target), LinkRecord{target.parent, target.name});
}

Task<Status> TransferLinks(Operation& operation, FileInfo& original, FileInfo& copy) {
  if (original.other_link_count == 0) co_return Status();
  const KeyRange range = kLinks.GetChildRange(original.id, kMaxReplacedLinkCount);
  SF_CO_ASSIGN_OR_RETURN(const RangeResult links, co_await ReadRange(operation.store(), range));
  for (const KeyValue& entry : links.entries) {
    SF_CO_ASSIGN_OR_RETURN(const LinkRecord link, DecodeValue<LinkRecord>(entry));
    operation.Delete(entry.key);
    operation.Write(kEntries.GetKey(link.parent, link.name), EntryRecord{copy.id, copy.type});
    AddLink(operation, copy, {link.parent, link.name});
  }
  original.other_link_count = 0;
  co_return Status();
}

}  // namespace stripeflow::meta
