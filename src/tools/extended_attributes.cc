#include "tools/extended_attributes.h"

#include <sys/stat.h>

#include <algorithm>

namespace stripeflow {

Result<std::optional<std::uint32_t>> GetAclUmask(FileSystem& directory) {
  SF_ASSIGN_OR_RETURN(const FileAttributes own, directory.LookUp("."));
  SF_ASSIGN_OR_RETURN(const ExtendedMetadata metadata, directory.GetExtendedMetadata(".", own.id));
  const auto found =
      std::ranges::find(metadata.attributes, kDefaultAclName, &ExtendedAttribute::name);
  if (found == metadata.attributes.end()) return std::optional<std::uint32_t>();
  // That of another file system may exceed the limit of ParseAcl.
  const Result<Acl> acl = ParseAcl(found->value);
  return std::optional<std::uint32_t>(acl.ok() ? ~acl->mode & ACCESSPERMS : S_IRWXG | S_IRWXO);
}

Result<DirectoryPtr> MakeDirectoryWithUmask(const Location& entry, std::uint32_t mode,
                                            std::uint32_t umask) {
  if (umask != 0) {
    SF_ASSIGN_OR_RETURN(const auto acl_umask, GetAclUmask(*entry.directory));
    mode &= ~acl_umask.value_or(umask);
  }
  return entry.directory->MakeDirectory(entry.path, mode);
}

Status ApplyExtendedAttributes(const Location& target, std::uint64_t id,
                               ExtendedAttributes attributes, const ExtendedAttributes& previous) {
  // The access ACL may take the write permission that the others need.
  std::stable_partition(
      attributes.begin(), attributes.end(),
      [](const ExtendedAttribute& attribute) { return IsUserAttributeName(attribute.name); });
  for (const auto& [name, value] : attributes)
    SF_RETURN_IF_ERROR(target.directory->SetExtendedAttribute(target.path, id, name, value));
  for (const auto& [name, value] : previous) {
    if (IsAclName(name) && std::ranges::count(attributes, name, &ExtendedAttribute::name) == 0)
      SF_RETURN_IF_ERROR(target.directory->SetExtendedAttribute(target.path, id, name, {}));
  }
  return {};
}

}  // namespace stripeflow
