#include "redundancy/repair/regrouper.h"

#include <spdlog/spdlog.h>

#include "protocol/placement.h"
#include "redundancy/file_cursor.h"
#include "redundancy/reconciler/reconcile_range.h"
#include "redundancy/task_helpers.h"
#include "redundancy/unconfirmed_writes/mark_copies.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentFileCount = 8;
constexpr const char* kTaskName = "the regrouping by failure domain";

}  // namespace

Regrouper::Regrouper(RedundancyContext& context) : context_(context) { tasks_.Spawn(Run()); }

Task<> Regrouper::Run() {
  for (Revision regrouped_revision = 0;;) {
    co_await SleepFor(context_.loop, kHeartbeatInterval);
    const ServerInfo* self = view().FindServer(context_.server_id());
    if (self == nullptr || !self->domain_id) continue;
    const Revision revision = view().domain_revision;
    const bool is_reported = self->domain.regrouped_revision >= revision;
    // After a failure, the next round tries again.
    if (NeedsDomainChange(view(), self->id) && CanChangeDomains(view())) {
      std::ignore = co_await UpdateDomain(0);
    } else if (!is_reported && view().CountDomains() > 1 && !context_.repair.IsRepairing()) {
      if (regrouped_revision != revision) co_await RegroupFiles(revision);
      if (IsOutdated(revision)) continue;
      regrouped_revision = revision;
      std::ignore = co_await ReportRegrouping(revision, is_reported);
    } else if (is_reported && self->has_single_domain_file) {
      std::ignore = co_await ReportRegrouping(revision, is_reported);
    }
  }
}

Task<Status> Regrouper::UpdateDomain(Revision regrouped_revision, bool has_single_domain_file) {
  const UpdateDomainRequest request{context_.server_id(), regrouped_revision,
                                    has_single_domain_file};
  const auto reply = co_await context_.meta.Call(request, context_.loop.Now() + kMetaCallTimeout);
  co_return reply.status();
}

Task<> Regrouper::RegroupFiles(Revision revision) {
  if (context_.settings.redundancy != Redundancy::kParity) co_return;
  // Afterwards, no server accepts a record that was placed by the earlier domains.
  co_await SleepFor(context_.loop, context_.settings.GetLeaseDuration() * 5 / 4);
  if (IsOutdated(revision) || view().CountDomains() == view().servers.size()) co_return;
  co_await context_.store.WaitForPendingAppends();
  const TimePoint start_time = context_.loop.Now();
  const auto regroup_file = [&](const ListedFile& file) -> Task<> {
    if (IsOutdated(revision) || !Placement(view(), file.layout).has_shared_domains()) co_return;
    const std::string name = fmt::format("the regrouping of file={}", file.id);
    co_await RetryUntilDone(
        context_, name, [&] { return CopyMarksToOtherDomains(context_, file.id, file.layout); });
    if (file.layout.servers[0] != context_.server_id()) co_return;
    ReconcileProgress progress{.is_repair = true};
    const auto reconcile = [&] {
      return ReconcileRange(context_, file.id, GetCoordinator(file.layout, context_.server_id()),
                            start_time, progress);
    };
    co_await RetryUntilDone(context_, name, reconcile);
  };
  co_await ForEachFileOfServer(context_, kConcurrentFileCount, regroup_file);
  spdlog::info("{} ended after {} ms", kTaskName, (context_.loop.Now() - start_time) / 1ms);
}

Task<Status> Regrouper::ReportRegrouping(Revision revision, bool is_reported) {
  SF_CO_ASSIGN_OR_RETURN(const std::optional<FileId> file, co_await FindSingleDomainFile());
  if (std::exchange(single_domain_file_, file) != file && file) {
    spdlog::warn("all servers of file={} are in one domain; replace it with a copy", *file);
  }
  if (is_reported && file) co_return Status();
  co_return co_await UpdateDomain(revision, file.has_value());
}

Task<Result<std::optional<FileId>>> Regrouper::FindSingleDomainFile() {
  // While the last one remains, the other files need not be listed.
  if (single_domain_file_) {
    const GetLayoutsRequest request{std::vector<FileId>(1, *single_domain_file_)};
    SF_CO_ASSIGN_OR_RETURN(
        const FilePage page,
        co_await context_.meta.Call(request, context_.loop.Now() + kMetaCallTimeout));
    if (!page.files.empty() && HasTooFewDomains(view(), page.files.front().layout)) {
      co_return single_domain_file_;
    }
  }
  for (FileCursor cursor(context_); cursor.has_more();) {
    SF_CO_ASSIGN_OR_RETURN(const std::vector<ListedFile> files, co_await cursor.ListNextPage());
    for (const ListedFile& file : files) {
      if (HasTooFewDomains(view(), file.layout)) co_return std::optional(file.id);
    }
  }
  co_return std::optional<FileId>();
}

}  // namespace stripeflow
