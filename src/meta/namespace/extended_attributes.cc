#include "meta/namespace/extended_attributes.h"

#include <sys/stat.h>

#include "meta/namespace/path_resolver.h"
#include "protocol/permissions.h"

namespace stripeflow::meta {
namespace {

constexpr std::size_t kAttributeOverheadBytes = 8;

Task<Result<FileInfo>> ReadFileAndPrefetch(Operation& operation, FileId id) {
  std::vector<KeyRange> keys = {{kFiles.GetKey(id)}, {kUserAttributes.GetKey(id)}};
  SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(std::move(keys)));
  co_return co_await ReadFile(operation, id);
}

Task<Result<ExtendedAttributes>> ReadUserAttributes(Operation& operation, FileId id) {
  SF_CO_ASSIGN_OR_RETURN(auto stored,
                         co_await operation.Read<ExtendedAttributes>(kUserAttributes.GetKey(id)));
  co_return std::move(stored.value);
}

bool IsFailedWrite(const ExtendedAttribute& attribute) {
  return attribute.name == kFailedWriteAttributeName;
}

std::size_t MeasureSize(const ExtendedAttributes& attributes) {
  std::size_t size = 0;
  for (const auto& [name, value] : attributes)
    size += kAttributeOverheadBytes + name.size() + value.size();
  return size;
}

Status ValidateName(const std::string& name) {
  if (name.size() > kMaxNameSize)
    return MakeError(ERANGE, "attribute name size={} exceeds {}", name.size(), kMaxNameSize);
  if (!IsSupportedAttributeName(name))
    return MakeError(EOPNOTSUPP, "attribute name={:?} is neither user.* nor a POSIX ACL", name);
  if (name == kUserAttributePrefix || name.find('\0') != std::string::npos)
    return MakeError(EINVAL, "attribute name={:?} is empty or has a null byte", name);
  return {};
}

Status EditUserAttributes(const SetExtendedAttributeRequest& request,
                          ExtendedAttributes& attributes) {
  const auto found = std::ranges::find(attributes, request.name, &ExtendedAttribute::name);
  if (found == attributes.end()) {
    if (!request.value || request.must_replace)
      return MakeError(ENODATA, "file={} has no attribute {:?}", request.file, request.name);
    attributes.push_back({request.name, *request.value});
  } else if (request.must_create) {
    return MakeError(EEXIST, "file={} has the attribute {:?}", request.file, request.name);
  } else if (request.value) {
    found->value = *request.value;
  } else {
    attributes.erase(found);
  }
  const std::size_t size = MeasureSize(attributes);
  if (size <= kMaxUserAttributeBytes) return {};
  return MakeError(ENOSPC, "the user attributes would have size={}, which exceeds {}", size,
                   kMaxUserAttributeBytes);
}

// These two return whether the attribute has changed.
Task<Result<bool>> SetUserAttribute(Operation& operation,
                                    const SetExtendedAttributeRequest& request, SpaceLimiter& space,
                                    FileInfo& file) {
  if (request.caller) SF_CO_RETURN_IF_ERROR(CheckUserAttributeChange(*request.caller, file));
  SF_CO_ASSIGN_OR_RETURN(const ExtendedAttributes previous,
                         co_await ReadUserAttributes(operation, file.id));
  ExtendedAttributes attributes = previous;
  const Status status = EditUserAttributes(request, attributes);
  bool has_cleared_intents = false;
  if (request.name == kFailedWriteAttributeName && !request.value) {
    SF_CO_ASSIGN_OR_RETURN(has_cleared_intents, co_await ClearWriteIntents(operation, file));
  }
  if (!has_cleared_intents) SF_CO_RETURN_IF_ERROR(status);
  // A mount must be able to mark a file for as long as renames work.
  const bool is_failure_mark = request.name == kFailedWriteAttributeName && !request.caller;
  if (!is_failure_mark && MeasureSize(attributes) > MeasureSize(previous)) {
    SF_CO_RETURN_IF_ERROR(
        space.CheckFreeSpace(WriteClass::kCreation, request.caller ? request.caller->uid : 0));
  }
  ++file.user_attribute_version;
  operation.Write(kUserAttributes.GetKey(file.id), attributes);
  co_return attributes != previous;
}

Result<bool> SetAcl(const SetExtendedAttributeRequest& request, FileInfo& file) {
  if (request.caller) SF_RETURN_IF_ERROR(CheckOwner(*request.caller, file));
  std::optional<Acl> acl;
  if (request.value) {
    SF_ASSIGN_OR_RETURN(acl, ParseAcl(*request.value));
  }
  ++file.permission_version;
  if (request.name == kDefaultAclName) {
    if (acl && file.type != FileType::kDirectory)
      return MakeError(EACCES, "file={} is not a directory, so it has no default ACL", file.id);
    return std::exchange(file.default_acl, acl) != acl;
  }
  const Acl previous{file.mode, std::exchange(file.acl_entries, {})};
  if (acl) {
    file.mode = (file.mode & ~ACCESSPERMS) | acl->mode;
    file.acl_entries = std::move(acl->masked_entries);
    if (request.caller && !MaySetGroupId(*request.caller, file)) file.mode &= ~S_ISGID;
  }
  return file.mode != previous.mode || file.acl_entries != previous.masked_entries;
}

}  // namespace

Task<Result<ExtendedAttributesReply>> GetExtendedAttributes(
    Operation& operation, const GetExtendedAttributesRequest& request) {
  ExtendedAttributesReply reply;
  // The service may have cached the record, but not the user attributes.
  SF_CO_ASSIGN_OR_RETURN(reply.file, co_await ReadFile(operation, request.file));
  if (reply.file.user_attribute_version != 0) {
    SF_CO_ASSIGN_OR_RETURN(reply.file, co_await ReadFileAndPrefetch(operation, request.file));
    SF_CO_ASSIGN_OR_RETURN(reply.attributes, co_await ReadUserAttributes(operation, request.file));
    SF_CO_ASSIGN_OR_RETURN(auto cause, co_await DescribeDeadWriteIntent(operation, reply.file));
    if (cause && std::ranges::none_of(reply.attributes, IsFailedWrite))
      reply.attributes.push_back({std::string(kFailedWriteAttributeName), std::move(*cause)});
  }
  std::ranges::move(ListAcls(Permissions::FromFile(reply.file)),
                    std::back_inserter(reply.attributes));
  co_return reply;
}

Task<Result<FileInfo>> SetExtendedAttribute(Operation& operation,
                                            const SetExtendedAttributeRequest& request,
                                            const Clock& clock, SpaceLimiter& space,
                                            std::uint64_t generation) {
  SF_CO_RETURN_IF_ERROR(ValidateName(request.name));
  SF_CO_ASSIGN_OR_RETURN(FileInfo file, co_await ReadFileAndPrefetch(operation, request.file));
  if (file.type == FileType::kSymlink) {
    co_return MakeError(IsAclName(request.name) ? EOPNOTSUPP : EPERM, "file={} is a symbolic link",
                        file.id);
  }
  if (IsAclName(request.name)) {
    file.permission_version =
        std::max(file.permission_version, GetMinPermissionVersion(generation));
  }
  if (request.GetVersion(file) != request.expected_version)
    co_return MakeError(kPreconditionError, "the attributes of file={} have changed", file.id);
  bool has_changed = false;
  if (IsAclName(request.name)) {
    SF_CO_ASSIGN_OR_RETURN(has_changed, SetAcl(request, file));
  } else {
    SF_CO_ASSIGN_OR_RETURN(has_changed, co_await SetUserAttribute(operation, request, space, file));
  }
  if (has_changed) file.change_time_ns = std::max(clock.GetUnixTimeNs(), request.call_time_ns);
  // Even without a change, the new version refuses delayed requests.
  operation.Write(kFiles.GetKey(file.id), file);
  co_return file;
}

Task<Status> CheckNoFailedWrite(Operation& operation, const FileInfo& file, WriterProbes& probes) {
  if (file.user_attribute_version != 0 && file.type == FileType::kRegular) {
    SF_CO_ASSIGN_OR_RETURN(const ExtendedAttributes attributes,
                           co_await ReadUserAttributes(operation, file.id));
    const auto found = std::ranges::find_if(attributes, IsFailedWrite);
    if (found != attributes.end()) co_return MakeFailedWriteError(file.id, found->value);
  }
  co_return co_await CheckWriteIntents(operation, file, probes);
}

Task<Status> ClearFailedWrite(Operation& operation, FileInfo& file) {
  if (file.user_attribute_version == 0) co_return Status();
  SF_CO_RETURN_IF_ERROR(co_await ClearWriteIntents(operation, file));
  SF_CO_ASSIGN_OR_RETURN(ExtendedAttributes attributes,
                         co_await ReadUserAttributes(operation, file.id));
  if (std::erase_if(attributes, IsFailedWrite) == 0) co_return Status();
  ++file.user_attribute_version;
  operation.Write(kUserAttributes.GetKey(file.id), attributes);
  co_return Status();
}

Task<Status> CopyExtendedAttributes(Operation& operation, const FileInfo& original,
                                    FileInfo& copy) {
  copy.acl_entries = original.acl_entries;
  if (original.user_attribute_version == 0 && copy.user_attribute_version == 0) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(const ExtendedAttributes attributes,
                         co_await ReadUserAttributes(operation, original.id));
  ++copy.user_attribute_version;
  operation.Write(kUserAttributes.GetKey(copy.id), attributes);
  co_return co_await MoveWriteIntents(operation, original, copy.id, original.parent);
}

}  // namespace stripeflow::meta
