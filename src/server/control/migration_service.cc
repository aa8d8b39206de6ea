#include "server/control/migration_service.h"

#include <limits>

#include "protocol/migration_messages.h"
#include "store/log/commit_record.h"

namespace stripeflow {
namespace {

// With the largest origins, a page still fits kMaxBodySize.
constexpr std::size_t kPageFileCount = 200;

// A mount's kernel would go on serving the original's pages and size after a write to the copy.
Task<> RevokeCachedState(const ServerContext& context, FileId file, std::uint64_t session_id) {
  context.size_watches.SendPageNotices(file, Extent{}, session_id);
  context.size_watches.SendNotices(file, {std::numeric_limits<Revision>::max()}, session_id);
  co_await context.size_watches.WaitForWatchers(file, session_id, TimePoint::max());
}

Task<Result<MigrationState>> UpdateMigration(const ServerContext& context, SessionPtr session,
                                             UpdateMigrationRequest request) {
  const CopyOrigin& origin = request.update.GetOrigin();
  if (origin.originals.size() > kMaxOriginalCount ||
      origin.layout.servers.size() > kMaxServerSetSize) {
    co_return MakeError(EINVAL, "original_count={} or server_count={} is too large",
                        origin.originals.size(), origin.layout.servers.size());
  }
  if (request.update.IsSealed()) {
    context.seals.AddSeal(request.file, request.update.GetSealSequence(), session,
                          request.yields_to_writes);
    if (request.suspends_reads) {
      context.seals.SuspendReads(request.file, request.update.GetSealSequence());
      co_await RevokeCachedState(context, request.file, session->id());
    }
    co_await context.store.WaitForPendingAppends();
  }
  Record record = UpdateFile{request.file, {.migration = request.update}};
  SF_CO_RETURN_IF_ERROR(co_await CommitRecord(context.loop, context.store, std::move(record)));
  // The copy must have the truncates that were committed before its migration began.
  if (request.update.IsSealed()) SF_CO_RETURN_IF_ERROR(co_await context.events.Synchronize());
  // The copy may be written once this returns, and a sealed file gets no further lease.
  const TimePoint lease_expiry = context.changes.RevokeLeases(request.file);
  context.size_leases.RecallLeases(request.file);
  co_await context.size_leases.WaitForRecalls(request.file, /*writer_session_id=*/0);
  if (lease_expiry > context.loop.Now()) co_await SleepUntil(context.loop, lease_expiry);
  SF_CO_ASSIGN_OR_RETURN(FileState state, co_await context.store.GetFileState(request.file));
  context.seals.NoteState(request.file, state);
  SF_CO_RETURN_IF_ERROR(co_await context.WaitUntilPublished());
  SF_CO_RETURN_IF_ERROR(context.lease.Check());
  co_return std::move(state.migration);
}

Task<Result<MigrationPage>> ListMigrations(Store& store, ListMigrationsRequest request) {
  SF_CO_ASSIGN_OR_RETURN(const auto files, co_await store.ListFiles(request.start, kPageFileCount));
  MigrationPage page;
  for (const FileListing& listing : files) {
    const MigrationState& state = listing.state.migration;
    if (state.IsSealed() || state.GetOrigin().revision != 0) {
      page.files.push_back({listing.file, state});
    }
  }
  if (files.size() == kPageFileCount) page.next = files.back().file + 1;
  co_return page;
}

}  // namespace

void RegisterMigrationHandlers(const ServerContext& context) {
  context.service.HandleCalls<UpdateMigrationRequest>(
      [&context](CallContext& call, UpdateMigrationRequest request) {
        return UpdateMigration(context, call.session, std::move(request));
      });
  context.service.HandleCalls<ListMigrationsRequest>(
      [&context](CallContext& /*call*/, ListMigrationsRequest request) {
        return ListMigrations(context.store, request);
      });
}

}  // namespace stripeflow
