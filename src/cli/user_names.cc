#include "cli/user_names.h"

#include <pwd.h>

#include <charconv>

namespace stripeflow {

Result<std::uint32_t> ParseUser(const std::string& text) {
  if (const passwd* const user = ::getpwnam(text.c_str())) return user->pw_uid;
  std::uint32_t uid = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), uid);
  if (error == std::errc() && end == text.data() + text.size() && uid != UINT32_MAX) return uid;
  return MakeError(EINVAL, "{:?} is neither a user of this host nor a uid", text);
}

std::string FormatUser(std::uint32_t uid) {
  const passwd* const user = ::getpwuid(uid);
  return user != nullptr ? user->pw_name : std::to_string(uid);
}

}  // namespace stripeflow
