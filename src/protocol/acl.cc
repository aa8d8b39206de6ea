#include "protocol/acl.h"

#include <sys/stat.h>

#include <algorithm>

namespace stripeflow {
namespace {

constexpr std::uint32_t kAclVersion = 2;
constexpr int kGroupShift = 3;
constexpr int kOwnerShift = 6;

bool IsNamed(const AclEntry& entry) {
  return entry.tag == AclTag::kUser || entry.tag == AclTag::kGroup;
}

Result<std::vector<AclEntry>> DecodeEntries(std::string_view value) {
  Decoder decoder(AsBytes(value));
  std::uint32_t version = 0;
  if (!decoder.Read(version) || version != kAclVersion)
    return MakeError(EINVAL, "the ACL has version={}, expected {}", version, kAclVersion);
  std::vector<AclEntry> entries;
  while (decoder.remaining_size() != 0) {
    if (entries.size() == kMaxAclEntryCount)
      return MakeError(E2BIG, "the ACL has more than entry_count={}", kMaxAclEntryCount);
    AclEntry& entry = entries.emplace_back();
    if (!decoder.Read(entry) || entry.permission_bits > S_IRWXO ||
        (IsNamed(entry) && entry.id == UINT32_MAX)) {
      return MakeError(EINVAL, "the ACL entry at index={} is malformed", entries.size() - 1);
    }
    if (!IsNamed(entry)) entry.id = UINT32_MAX;
  }
  return entries;
}

bool HasValidTags(const std::vector<AclEntry>& entries) {
  const auto count_tag = [&](AclTag tag) {
    return std::ranges::count(entries, tag, &AclEntry::tag);
  };
  const auto named_count = std::ranges::count_if(entries, IsNamed);
  const auto mask_count = count_tag(AclTag::kMask);
  return std::ranges::is_sorted(entries, {}, &AclEntry::tag) && count_tag(AclTag::kOwner) == 1 &&
         count_tag(AclTag::kOwningGroup) == 1 && count_tag(AclTag::kOther) == 1 &&
         (mask_count == 1 || mask_count + named_count == 0) &&
         std::ssize(entries) == 3 + mask_count + named_count;
}

}  // namespace

Result<Acl> ParseAcl(std::string_view value) {
  SF_ASSIGN_OR_RETURN(const std::vector<AclEntry> entries, DecodeEntries(value));
  if (!HasValidTags(entries))
    return MakeError(EINVAL, "the ACL has missing, repeated, unknown or unsorted tags");
  // The mask, or without one the owning group.
  const auto group_class = entries.end() - 2;
  const std::uint32_t mode = entries.front().permission_bits << kOwnerShift |
                             group_class->permission_bits << kGroupShift |
                             entries.back().permission_bits;
  return Acl{mode, {entries.begin() + 1, group_class}};
}

std::string FormatAcl(const Acl& acl) {
  ByteVector value = Encode(kAclVersion);
  Encoder encoder(value);
  const auto write_mode_entry = [&](AclTag tag, int shift) {
    encoder.Write(AclEntry{tag, static_cast<std::uint16_t>(acl.mode >> shift & S_IRWXO)});
  };
  write_mode_entry(AclTag::kOwner, kOwnerShift);
  for (const AclEntry& entry : acl.masked_entries) encoder.Write(entry);
  write_mode_entry(acl.masked_entries.empty() ? AclTag::kOwningGroup : AclTag::kMask, kGroupShift);
  write_mode_entry(AclTag::kOther, 0);
  return std::string(AsString(value));
}

}  // namespace stripeflow
