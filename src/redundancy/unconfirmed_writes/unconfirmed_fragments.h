#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "protocol/confirmation_messages.h"
#include "redundancy/context.h"

namespace stripeflow {

// The fragments of this home that are not known to have been in a group: those of unfinished and
// failed writes. The loss or absence of one disk would return their bytes to the old value.
//
// The table is in memory. Across a restart, Variable::kConfirmedVersion bounds it: all fragments
// from that version on are unconfirmed.
class UnconfirmedFragments {
 public:
  // Stands for all fragments with a version from `start` to `end`, exclusive.
  struct VersionRange {
    Version start = 0;
    Version end = 0;
    TimePoint change_time;  // The table has the fragments that were admitted later.
    bool Contains(Version version) const { return start <= version && version < end; }
    bool operator==(const VersionRange&) const = default;
  };

  // Construct it after the CatchUp.
  explicit UnconfirmedFragments(RedundancyContext& context);

  // Call right before appending a client's fragment or location record. Returns kRetryError until
  // the logged bound covers `key`. `delegate` is that of a location record, or kNoServer.
  Status AdmitFragment(FileId file, const FragmentKey& key, ServerId delegate);
  void Confirm(const FileFragmentKey& fragment);
  bool Contains(FileId file, const FragmentEntry& entry) const;
  // Contains, but without the stored fragments that the bound at the start had covered, and with
  // the missing ones that may have a lone row.
  bool MayRevoke(FileId file, const FragmentEntry& entry) const;
  // Whether a read may have returned the fragments of `version`, or bytes that only they replace,
  // without a whole group. They are then not revoked while they are readable.
  bool MayBeExposed(Version version) const { return version <= exposed_version_; }
  void NoteExposure(Version version) { exposed_version_ = std::max(exposed_version_, version); }
  // Call right before a pass frees `keys`. Their replacements may have no group either (I14).
  void NoteFreeing(FileId file, std::span<const FragmentKey> keys);
  // Whether `fragment` is unconfirmed, and was admitted after `time`.
  bool IsAdmittedAfter(const FileFragmentKey& fragment, TimePoint time) const {
    const auto found = admissions_.find(fragment);
    return found != admissions_.end() && found->second.time > time;
  }
  // See RedundancyHost::ListUnconfirmedDelegates.
  std::optional<std::set<ServerId>> ListDelegates(FileId file) const;
  // Appends the exact bound. Call it after the last AdmitFragment, before the store is closed.
  void LogFinalBound() { LogBound(context_.host.GetLastVersion() + 1); }

  // The fragments that were last admitted before `time`, ascending.
  std::vector<FileFragmentKey> ListAdmittedBefore(TimePoint time) const;
  void ConfirmAdmittedBefore(FileId file, TimePoint time);
  // Set after a start, and after the table has overflowed.
  const std::optional<VersionRange>& unlisted_versions() const { return unlisted_versions_; }
  // Has no effect unless `versions` equals unlisted_versions().
  void ConfirmUnlistedVersions(VersionRange versions);

 private:
  struct Admission {
    TimePoint time;
    ServerId delegate = kNoServer;
  };

  // A missing fragment is known from one row, and its write may have failed before the other.
  bool MayHaveLoneRow(const FragmentEntry& entry) const;
  Task<> LogBoundPeriodically();
  // Logs the lowest unconfirmed version, or `limit` if that is lower.
  void LogBound(Version limit);
  Task<> AppendBound(Version bound);

  RedundancyContext& context_;
  const bool has_parity_;
  std::map<FileFragmentKey, Admission> admissions_;
  std::optional<VersionRange> unlisted_versions_;
  // A bounded cache of confirmed fragments that would otherwise count as unconfirmed.
  std::set<FileFragmentKey> confirmed_fragments_;
  Version exposed_version_ = context_.GetFirstVersion();
  const Version initial_bound_;
  Version appended_bound_ = initial_bound_;
  TaskScope appends_;
  TaskScope tasks_;
};

}  // namespace stripeflow
