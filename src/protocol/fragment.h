#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "protocol/layout.h"
#include "protocol/version.h"

namespace stripeflow {

inline constexpr std::size_t kDefaultChunkSize = 64 * kKiB;
inline constexpr std::size_t kMaxChunkSize = 1 * kMiB;
inline constexpr std::size_t kMaxFragmentExtentCount = 128;
inline constexpr std::size_t kMaxGroupMemberCount = 32;
inline constexpr std::size_t kMaxParityCount = 2;

// Identifies a fragment within its file, in index order.
struct FragmentKey {
  ServerId home = 0;
  std::uint64_t offset = 0;  // Local offset of the first extent.
  Version version = 0;
  std::uint64_t tag = 0;
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 flags the generated comparison with 0.
  auto operator<=>(const FragmentKey&) const = default;
  SF_FIELDS(home, offset, version, tag)
};

// The members that a writer has chosen for one group before it sends their data. Every group that
// it sends with one of them has only these, so the homes can enumerate them without the holder.
struct PlannedGroup {
  std::uint64_t id = 0;    // Random.
  ServerId collector = 0;  // The home of one member. See ObsoleteCollector.
  std::uint8_t member_count = 0;
  bool operator==(const PlannedGroup&) const = default;
  SF_FIELDS(id, collector, member_count)
};

// Describes one immutable chunk of one write for one home. Its data is the concatenation of its
// extents. Fragments of one version hold the same bytes wherever they overlap.
struct Fragment {
  ServerId home = 0;
  Version version = 0;
  // 0 from a client. A trimmed copy keeps the version and takes a new version as its tag.
  std::uint64_t tag = 0;
  // Local extents: not empty, ascending and disjoint.
  std::vector<Extent> extents;
  std::uint32_t crc = 0;
  // The server that the writer chose for the parity. The group may be elsewhere or nowhere.
  ServerId holder_hint = kNoServer;
  // Nullopt for a batched write, a trimmed copy, and data of disk formats 1 to 3.
  std::optional<PlannedGroup> planned_group;
  // Like `holder_hint`, for row 1 of the group (see parity_code.h).
  ServerId second_holder_hint = kNoServer;
  bool operator==(const Fragment&) const = default;
  SF_FIELDS(home, version, tag, extents, crc, holder_hint, planned_group, second_holder_hint)

  // The top bits of the extent count indicate the last two fields, so older records decode
  // unchanged.
  void EncodeTo(Encoder& encoder) const;
  bool DecodeFrom(Decoder& decoder);

  FragmentKey GetKey() const { return {home, extents.front().offset, version, tag}; }
  std::uint64_t GetSize() const;
};

// Returns the total size of `extents`, or EINVAL unless each is not empty, they are ascending and
// disjoint, and they add up to at most `max_size`.
Result<std::uint64_t> ValidateExtents(std::span<const Extent> extents, std::uint64_t max_size);

// Checks a descriptor from the wire against the rules above and `chunk_size`.
Status ValidateFragment(const Fragment& fragment, std::size_t chunk_size);

enum class FragmentState : std::uint8_t {
  kStored,   // This server has the data.
  kRemote,   // A location record: `delegate` acknowledged the data.
  kMissing,  // Known from a parity group; the data must be reconstructed.
};

struct FragmentEntry {
  Fragment fragment;
  FragmentState state = FragmentState::kStored;
  ServerId delegate = kNoServer;
  SF_FIELDS(fragment, state, delegate)
};

// The incarnation of a server whose acknowledgement a request relies on. The receiver answers
// kFencedError if it knows a later one, because that acknowledgement may have been lost.
struct Dependency {
  ServerId server = 0;
  Incarnation incarnation = 0;
  SF_FIELDS(server, incarnation)
};

// Where a server has acknowledged a record.
struct ServerPosition {
  ServerId server = 0;
  LogPosition position = 0;
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 flags the generated comparison with 0.
  auto operator<=>(const ServerPosition&) const = default;
  SF_FIELDS(server, position)
};

struct GroupMember {
  Fragment fragment;
  // Where the home acknowledged the fragment or its location record.
  LogPosition home_position = 0;
  std::optional<Dependency> delegate;
  // Set by the reconciler: the writer may still send its own group with this fragment, so the
  // fragment is not freed above the version floor.
  bool is_provisional = false;
  SF_FIELDS(fragment, home_position, delegate, is_provisional)
};

using GroupId = std::uint64_t;  // Random.
// Placeholders (see BuildGroupRequest) have ids below this, so that a listing of members can tell
// them from parity. Another group with such an id only costs a repair one pass.
inline constexpr GroupId kPlaceholderIdLimit = GroupId{1} << 44;

// Describes an immutable parity record, whose data is one row of the code in parity_code.h.
// The homes, the delegates and the holder are all distinct servers.
struct ParityGroup {
  GroupId id = 0;
  std::vector<GroupMember> members;
  std::uint32_t crc = 0;
  SF_FIELDS(id, members, crc)

  // The size of the largest member.
  std::uint64_t GetSize() const;
};

Status ValidateGroup(const ParityGroup& group, ServerId holder, std::size_t chunk_size);

}  // namespace stripeflow
