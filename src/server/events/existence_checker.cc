#include "server/events/existence_checker.h"

#include "protocol/data_messages.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxFoundFileCount = 250'000;

}  // namespace

Task<Status> ExistenceChecker::CheckFile(FileId file) {
  if (NeedsLookup(file)) {
    const Status status = (co_await layouts_.GetLayout(file)).status();
    if (!status.ok())
      co_return status.code() == ESTALE ? status : Status(kRetryError, status.message());
    if (found_files_.size() >= kMaxFoundFileCount) found_files_.clear();
    found_files_.insert(file);
  }
  if (!events_.AreEventsLate()) co_return Status();
  SF_CO_RETURN_IF_ERROR(co_await events_.WaitForLateEvents());
  SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await store_.GetFileState(file));
  co_return state.is_deleted ? MakeError(ESTALE, "file={} is deleted", file) : Status();
}

}  // namespace stripeflow
