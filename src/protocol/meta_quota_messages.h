#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "net/frame.h"
#include "protocol/layout.h"
#include "protocol/meta_types.h"

// Limits on the files of each owner. The metadata service counts them, and mounts enforce the
// limits.
namespace stripeflow {

// Stands for every user but root that has no limits of its own.
inline constexpr std::uint32_t kDefaultQuotaUid = UINT32_MAX;
// A mount that is in use reads a user's limits this often.
inline constexpr Duration kQuotaRefreshInterval = 1s;
inline constexpr std::size_t kMaxGrownFileCount = 4096;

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

struct UserQuota {
  std::uint32_t uid = 0;
  QuotaAmount limits;
  QuotaAmount usage;
  SF_FIELDS(uid, limits, usage)
};

struct QuotaReply {
  std::vector<UserQuota> users;  // By descending bytes.
  // How long ago the count of `usage` began. Unset if there is none yet.
  std::optional<std::uint64_t> usage_age_ms;
  // Whether that is within `max_age_ms` of the request. If not, a count is under way: ask again.
  bool is_current = false;
  SF_FIELDS(users, usage_age_ms, is_current)
};

struct GetQuotaRequest {
  static constexpr MessageType kType = 150;
  using Reply = QuotaReply;
  // Unset for kDefaultQuotaUid and every user with limits or files.
  std::optional<std::uint32_t> uid;
  // If unset, any count will do, and none is made for a user without limits.
  std::optional<std::uint64_t> max_age_ms;
  // Files whose size may have changed although their times are not published yet.
  std::vector<FileId> grown_files;
  SF_FIELDS(uid, max_age_ms, grown_files)
};

struct SetQuotaRequest {
  static constexpr MessageType kType = 151;
  using Reply = EmptyReply;
  std::uint32_t uid = 0;
  // If both are unset, the user's own limits are removed. Otherwise an unset one keeps its value.
  std::optional<std::uint64_t> byte_limit;
  std::optional<std::uint64_t> file_limit;
  RequestId request_id;
  SF_FIELDS(uid, byte_limit, file_limit, request_id)
};

}  // namespace stripeflow
