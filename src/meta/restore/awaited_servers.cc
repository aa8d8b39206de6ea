#include "meta/restore/awaited_servers.h"

#include "meta/active_format.h"

namespace stripeflow::meta {
namespace {

// A generation. It has no meaning for the other ones.
constexpr const char* kLosslessRestoreKey = "/stripeflow/lossless_restore";
constexpr std::uint32_t kLosslessRestoreFormatVersion = 9;

}  // namespace

Task<Status> MarkRestoreLossless(Operation& operation, std::uint64_t generation) {
  const Status format = co_await CheckFormatIsActive(operation, kLosslessRestoreFormatVersion);
  if (format.code() == EPROTONOSUPPORT) co_return Status();
  SF_CO_RETURN_IF_ERROR(format);
  SF_CO_ASSIGN_OR_RETURN(const auto earlier, co_await operation.Read<RestoreRecord>(kRestoreKey));
  SF_CO_ASSIGN_OR_RETURN(const bool is_lossless,
                         co_await IsRestoreLossless(operation, earlier.value));
  if (!earlier.value.is_pending || is_lossless) operation.Write(kLosslessRestoreKey, generation);
  co_return Status();
}

Task<Result<bool>> IsRestoreLossless(Operation& operation, const RestoreRecord& restore) {
  SF_CO_ASSIGN_OR_RETURN(const auto generation,
                         co_await operation.Read<std::uint64_t>(kLosslessRestoreKey));
  co_return generation.exists() && generation.value == restore.generation;
}

}  // namespace stripeflow::meta
