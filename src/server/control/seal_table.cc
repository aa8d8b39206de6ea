#include "server/control/seal_table.h"

#include "protocol/data_messages.h"
#include "protocol/migration_messages.h"
#include "protocol/size_watch_messages.h"
#include "redundancy/layout_cache.h"
#include "store/log/commit_record.h"

namespace stripeflow {
namespace {

constexpr Duration kPollInterval = 250ms;
// A migration may first have to wait for a silent mount.
constexpr Duration kMaxSuspensionTime = 2 * kNoticeTimeout;

}  // namespace

Status SealTable::Seal::CheckNotMoved(FileId file) const {
  if (!yields_to_writes || abort_error_code != ESTALE) return {};
  return MakeError(ESTALE, "file={} was moved to other servers, or deleted", file);
}

void SealTable::AddSeal(FileId file, std::uint64_t sequence, SessionPtr session,
                        bool yields_to_writes) {
  Seal& seal = seals_[file];
  if (sequence >= seal.sequence) seal = {sequence, std::move(session), yields_to_writes};
  if (poller_.size() == 0) poller_.Spawn(PollSeals());
}

void SealTable::SuspendReads(FileId file, std::uint64_t sequence) {
  const auto found = seals_.find(file);
  if (found != seals_.end() && found->second.sequence == sequence)
    found->second.suspension_time = meta_.loop().Now();
}

Status SealTable::CheckReadable(FileId file) {
  const auto found = seals_.find(file);
  if (found == seals_.end()) return {};
  Seal& seal = found->second;
  SF_RETURN_IF_ERROR(seal.CheckNotMoved(file));
  if (!seal.suspension_time) return {};
  if (meta_.loop().Now() >= *seal.suspension_time + kMaxSuspensionTime) seal.session = nullptr;
  return MakeError(kRetryError, "file={} is being replaced by its copy", file);
}

void SealTable::NoteState(FileId file, const FileState& state) {
  const auto found = seals_.find(file);
  if (found == seals_.end()) return;
  const bool may_be_pending =
      state.migration.GetSealSequence() < found->second.sequence && !found->second.IsAbandoned();
  if (state.is_deleted || (!state.migration.IsSealed() && !may_be_pending)) seals_.erase(found);
}

Status SealTable::CheckWritable(FileId file) {
  const auto found = seals_.find(file);
  if (found == seals_.end()) return {};
  Seal& seal = found->second;
  if (seal.yields_to_writes) seal.session = nullptr;
  SF_RETURN_IF_ERROR(seal.CheckNotMoved(file));
  if (seal.IsAbandoned() && seal.abort_error_code == 0) {
    return MakeError(kRetryError, "file={} is being unsealed after an interrupted migration", file);
  }
  return MakeError(EROFS, "the file is being migrated from a draining server; open it again later");
}

Status SealTable::CheckCommit(FileId file, const Result<Commit>& commit) {
  if (!commit.ok() || !commit->is_sealed) return commit.status();
  NoteStoredSeal(file);
  return CheckWritable(file);
}

Task<> SealTable::PollSeals() {
  while (!seals_.empty()) {
    co_await SleepFor(meta_.loop(), kPollInterval);
    for (auto next = seals_.begin(); next != seals_.end();) {
      const FileId file = next->first;
      const int code = (co_await UnsealIfAbandoned(file)).code();
      if (const auto found = seals_.find(file); found != seals_.end()) {
        Seal& seal = found->second;
        const bool is_refused = seal.IsAbandoned() && (code == ESTALE || code == EROFS);
        seal.abort_error_code = is_refused ? code : 0;
        // The seal stays, but no migration depends on the suspension any more.
        if (is_refused) seal.suspension_time.reset();
      }
      next = seals_.upper_bound(file);
    }
  }
}

Task<Status> SealTable::UnsealIfAbandoned(FileId file) {
  SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await store_.GetFileState(file));
  NoteState(file, state);
  if (!seals_.contains(file) || !seals_.at(file).IsAbandoned()) co_return Status();
  const AbortMigrationRequest request{file, state.migration.GetSealSequence()};
  SF_CO_RETURN_IF_ERROR(co_await meta_.Call(request, meta_.loop().Now() + kMetaCallTimeout));
  Record record = UpdateFile{file, {.migration = MigrationState(request.seal_sequence + 1)}};
  co_return (co_await CommitRecord(meta_.loop(), store_, std::move(record))).status();
}

}  // namespace stripeflow
