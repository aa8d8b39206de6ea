#pragma once

#include <string>

#include "base/result.h"
#include "protocol/meta_quota_messages.h"

namespace stripeflow {

// Returns "user" or "group".
std::string GetKindName(OwnerKind kind);
// `text` is a name or a number.
Result<QuotaOwner> ParseOwner(OwnerKind kind, const std::string& text);
// These two return the number if this host knows no name.
std::string FormatOwner(QuotaOwner owner);
std::string FormatUser(std::uint32_t uid);

}  // namespace stripeflow
