#pragma once

#include <cstdint>
#include <variant>
#include <vector>

#include "protocol/layout.h"
#include "protocol/version.h"

namespace stripeflow {

inline constexpr std::size_t kMaxOriginalCount = 64;

// What the servers of a migration's copy store about it, so that it can replace its original again
// after a restore of etcd.
struct CopyOrigin {
  Revision revision = 0;  // At which the migration began. 0 for a file that is no copy.
  // The files whose contents the copy continues, oldest first. At most kMaxOriginalCount.
  std::vector<FileId> originals;
  Layout layout;                          // Of the copy.
  std::int64_t modification_time_ns = 0;  // Of the sealed original, with its logged writes.
  // The writes to the copy until this time do not change its modification time.
  std::int64_t end_time_ns = 0;
  bool operator==(const CopyOrigin& other) const { return revision == other.revision; }
  SF_FIELDS(revision, originals, layout, modification_time_ns, end_time_ns)
};

// The seal of the migration that began at `revision`. The next number ends that seal.
inline std::uint64_t MakeSealSequence(Revision revision) {
  return 2 * static_cast<std::uint64_t>(revision) + 1;
}

// The part of a FileState that migrations change.
class MigrationState {
 public:
  MigrationState() = default;
  explicit MigrationState(std::uint64_t seal_sequence, CopyOrigin origin = {});

  std::uint64_t GetSealSequence() const;
  // No write is acknowledged while the file is sealed.
  bool IsSealed() const { return GetSealSequence() % 2 == 1; }
  const CopyOrigin& GetOrigin() const;
  // Keeps the higher seal sequence and the later origin. Returns whether this state changed.
  bool Merge(const MigrationState& update);

  bool operator==(const MigrationState& other) const {
    return GetSealSequence() == other.GetSealSequence() && GetOrigin() == other.GetOrigin();
  }

 private:
  // The index of the alternative is the seal sequence. Disk formats 1 and 2 have only these forms.
  template <int kSealSequence>
  struct ShortForm {
    SF_FIELDS()
  };
  struct LongForm {
    std::uint64_t seal_sequence = 0;
    CopyOrigin origin;
    SF_FIELDS(seal_sequence, origin)
  };

  std::variant<ShortForm<0>, ShortForm<1>, LongForm> form_;

 public:
  SF_FIELDS(form_)
};

}  // namespace stripeflow
