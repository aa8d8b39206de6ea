#include "redundancy/unconfirmed_writes/regrouped_versions.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxFileCount = 16384;

}  // namespace

void RegroupedVersions::NotePass(const PassToken& token, Version version_limit) {
  if (entries_.size() >= kMaxFileCount && !entries_.contains(token.file)) {
    entries_.clear();
    default_limit_ = version_limit;
  }
  entries_[token.file] = Entry{version_limit, token.absence_id, GetLimitBeforeAbsence(token)};
}

Version RegroupedVersions::GetLimit(FileId file) const {
  const auto found = entries_.find(file);
  return found != entries_.end() ? found->second.limit : default_limit_;
}

Version RegroupedVersions::GetLimitBeforeAbsence(const PassToken& token) const {
  const auto found = entries_.find(token.file);
  const bool is_same_absence = found != entries_.end() && token.absence_id != 0 &&
                               found->second.absence_id == token.absence_id;
  return is_same_absence ? found->second.limit_before_absence : GetLimit(token.file);
}

}  // namespace stripeflow
