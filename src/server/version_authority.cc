#include "server/version_authority.h"

#include <algorithm>

namespace stripeflow {
namespace {

constexpr int kSampleCountPerLifetime = 16;

}  // namespace

VersionAuthority::VersionAuthority(const Clock& clock, Incarnation incarnation, Version floor,
                                   Duration lifetime)
    : clock_(clock), lifetime_(lifetime), last_version_(MakeStamp(incarnation, 0)), floor_(floor) {
  mark_versions_.fill(last_version_);
  samples_.push_back({clock_.Now(), last_version_ + 1});
}

VersionGrant VersionAuthority::GrantVersion(FileId file, bool is_truncate) {
  Version& mark_version = mark_versions_[file % kTruncateTableSize];
  const Version version = IssueVersion();
  if (is_truncate) mark_version = version;
  return {version, mark_version};
}

Status VersionAuthority::CheckIssued(Version version) const {
  if (GetIncarnation(version) != 0 && version <= last_version_) return {};
  return MakeError(EINVAL, "version={:#x} was not issued: last_version={:#x}", version,
                   last_version_);
}

Status VersionAuthority::CheckWritable(Version version) const {
  SF_RETURN_IF_ERROR(CheckIssued(version));
  if (version >= floor_) return {};
  return MakeError(ETIMEDOUT, "version={:#x} has expired: version_floor={:#x}", version, floor_);
}

Version VersionAuthority::AdvanceFloor() {
  const TimePoint now = clock_.Now();
  while (!samples_.empty() && now - samples_.front().time >= lifetime_) {
    floor_ = std::max(floor_, samples_.front().next_version);
    samples_.pop_front();
  }
  if (samples_.empty() || now - samples_.back().time >= lifetime_ / kSampleCountPerLifetime) {
    samples_.push_back({now, last_version_ + 1});
  }
  return floor_;
}

}  // namespace stripeflow
