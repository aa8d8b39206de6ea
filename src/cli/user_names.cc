#include "cli/user_names.h"

#include <grp.h>
#include <pwd.h>

#include <charconv>

namespace stripeflow {

std::string GetKindName(OwnerKind kind) { return kind == OwnerKind::kUser ? "user" : "group"; }

Result<QuotaOwner> ParseOwner(OwnerKind kind, const std::string& text) {
  if (kind == OwnerKind::kUser) {
    if (const passwd* const user = ::getpwnam(text.c_str())) return QuotaOwner{kind, user->pw_uid};
  } else if (const group* const entry = ::getgrnam(text.c_str())) {
    return QuotaOwner{kind, entry->gr_gid};
  }
  QuotaOwner owner{kind};
  const char* const text_end = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data(), text_end, owner.id);
  if (error == std::errc() && end == text_end && owner.id != kDefaultQuotaId) return owner;
  return MakeError(EINVAL, "{:?} is neither a {} of this host nor a {}", text, GetKindName(kind),
                   owner.GetIdName());
}

std::string FormatOwner(QuotaOwner owner) {
  if (owner.kind == OwnerKind::kUser) return FormatUser(owner.id);
  const group* const entry = ::getgrgid(owner.id);
  return entry != nullptr ? entry->gr_name : std::to_string(owner.id);
}

std::string FormatUser(std::uint32_t uid) {
  const passwd* const user = ::getpwuid(uid);
  return user != nullptr ? user->pw_name : std::to_string(uid);
}

}  // namespace stripeflow
