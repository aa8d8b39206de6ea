#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "net/frame.h"
#include "protocol/layout.h"
#include "protocol/meta_types.h"

// Limits on the files of each owner. The metadata service counts them, and mounts enforce the
// limits.
namespace stripeflow {

// Stands for every user, or every group, that has no limits of its own, except id 0.
inline constexpr std::uint32_t kDefaultQuotaId = UINT32_MAX;
// A mount that is in use reads an owner's limits this often.
inline constexpr Duration kQuotaRefreshInterval = 1s;
inline constexpr std::size_t kMaxGrownFileCount = 4096;
inline constexpr std::size_t kMaxQuotaOwnerCount = 2;

enum class OwnerKind : std::uint8_t { kUser, kGroup };

struct QuotaOwner {
  OwnerKind kind = OwnerKind::kUser;
  std::uint32_t id = 0;
  auto operator<=>(const QuotaOwner&) const = default;  // NOLINT(modernize-use-nullptr)
  SF_FIELDS(kind, id)

  const char* GetIdName() const { return kind == OwnerKind::kUser ? "uid" : "gid"; }
};
using QuotaOwners = std::vector<QuotaOwner>;

// A file counts for both.
inline QuotaOwners ListOwners(std::uint32_t uid, std::uint32_t gid) {
  return {{OwnerKind::kUser, uid}, {OwnerKind::kGroup, gid}};
}

// The sum of the file sizes, and the number of files, directories and symbolic links. As a limit, 0
// is unlimited.
struct QuotaAmount {
  std::uint64_t byte_count = 0;
  std::uint64_t file_count = 0;
  bool operator==(const QuotaAmount&) const = default;
  SF_FIELDS(byte_count, file_count)

  // Saturates, since a few sparse files can exceed 64 bits.
  QuotaAmount& operator+=(const QuotaAmount& other) {
    byte_count += std::min(other.byte_count, UINT64_MAX - byte_count);
    file_count += other.file_count;
    return *this;
  }
};

struct OwnerQuota {
  QuotaOwner owner;
  QuotaAmount limits;
  QuotaAmount usage;
  // How long ago the count of `usage` began. Unset if there is none yet.
  std::optional<std::uint64_t> usage_age_ms;
  SF_FIELDS(owner, limits, usage, usage_age_ms)
};

struct QuotaReply {
  std::vector<OwnerQuota> quotas;  // By descending bytes.
  // Whether all counts are within `max_age_ms` of the request. If not, one is under way: ask again.
  bool is_current = false;
  SF_FIELDS(quotas, is_current)
};

struct GetQuotaRequest {
  static constexpr MessageType kType = 150;
  using Reply = QuotaReply;
  QuotaOwners owners;
  // Instead of `owners`: kDefaultQuotaId and every owner of this kind with limits or files.
  std::optional<OwnerKind> listed_kind;
  // If unset, any count will do, and none is made for one of `owners` that has no limits.
  std::optional<std::uint64_t> max_age_ms;
  // Files whose size may have changed although their times are not published yet.
  std::vector<FileId> grown_files;
  SF_FIELDS(owners, listed_kind, max_age_ms, grown_files)
};

struct SetQuotaRequest {
  static constexpr MessageType kType = 151;
  using Reply = EmptyReply;
  QuotaOwner owner;
  // If both are unset, the owner's own limits are removed. Otherwise an unset one keeps its value.
  std::optional<std::uint64_t> byte_limit;
  std::optional<std::uint64_t> file_limit;
  RequestId request_id;
  SF_FIELDS(owner, byte_limit, file_limit, request_id)
};

}  // namespace stripeflow
