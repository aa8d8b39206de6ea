#pragma once

#include "protocol/meta_namespace_messages.h"

// The extended attributes of regular files and directories: the two ACLs, and "user.*".
namespace stripeflow {

inline constexpr std::string_view kUserAttributePrefix = "user.";
// For the encoded user attributes of one file, each of which has 8 bytes besides name and value.
inline constexpr std::size_t kMaxUserAttributeBytes = 64 * kKiB;

// A file with this attribute lacks data of a write that had returned, so it gets no new name. The
// value is the cause. A truncate to the size 0 removes it.
inline constexpr std::string_view kFailedWriteAttributeName = "user.stripeflow.failed_write";

inline Status MakeFailedWriteError(FileId file, std::string_view cause) {
  return MakeError(EIO,
                   "file={} cannot get a new name, because a buffered write to it has failed with "
                   "{:?}: empty the file, or remove its attribute {}",
                   file, cause, kFailedWriteAttributeName);
}

inline bool IsUserAttributeName(std::string_view name) {
  return name.starts_with(kUserAttributePrefix);
}
inline bool IsSupportedAttributeName(std::string_view name) {
  return IsUserAttributeName(name) || IsAclName(name);
}

struct ExtendedAttribute {
  std::string name;
  std::string value;
  bool operator==(const ExtendedAttribute&) const = default;
  SF_FIELDS(name, value)
};
using ExtendedAttributes = std::vector<ExtendedAttribute>;

struct ExtendedAttributesReply {
  FileInfo file;
  ExtendedAttributes attributes;  // With the ACLs.
  SF_FIELDS(file, attributes)
};

struct GetExtendedAttributesRequest {
  static constexpr MessageType kType = 500;
  using Reply = ExtendedAttributesReply;
  FileId file = 0;
  SF_FIELDS(file)
};

// Serves setxattr and removexattr. Use MetaClient::SetExtendedAttribute, which fills in
// `expected_version`. The reply for a directory lacks the times of its entries' changes.
struct SetExtendedAttributeRequest {
  static constexpr MessageType kType = 501;
  using Reply = FileInfo;
  FileId file = 0;
  std::string name;
  std::optional<std::string> value;  // Unset for a removal.
  // XATTR_CREATE and XATTR_REPLACE. As on Linux, they do not apply to ACLs.
  bool must_create = false;
  bool must_replace = false;
  std::uint64_t expected_version = 0;  // See GetVersion.
  std::optional<Caller> caller;
  std::int64_t call_time_ns = 0;  // As in SetAttributesRequest.
  RequestId request_id;
  SF_FIELDS(file, name, value, must_create, must_replace, expected_version, caller, call_time_ns,
            request_id)

  // The counter that this request is conditional on, and increases.
  std::uint64_t GetVersion(const FileInfo& info) const {
    return IsAclName(name) ? info.permission_version : info.user_attribute_version;
  }
};

}  // namespace stripeflow
