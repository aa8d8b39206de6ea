#include "redundancy/unconfirmed_writes/fragment_revoker.h"

#include <spdlog/spdlog.h>

#include "base/scope_exit.h"
#include "redundancy/reconciler/fragment_window.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {

Task<Result<bool>> FragmentRevoker::TryRevoke(FileId file, const Layout& layout,
                                              const FragmentEntry& entry, bool is_readable) {
  const auto is_exposed = [&] {
    return is_readable && unconfirmed_.MayBeExposed(entry.fragment.version);
  };
  if (!unconfirmed_.MayRevoke(file, entry) || is_exposed()) co_return false;
  const FragmentKey key = entry.fragment.GetKey();
  // The reconciler frees the groups of a dead fragment before the fragment itself.
  SF_CO_ASSIGN_OR_RETURN(const bool is_live, co_await IsFragmentLive(context_.store, file, key));
  // An acting owner no longer lists a fragment whose lone row another member's home has freed, but
  // its cache still has it.
  if (!is_live && !(context_.IsActing() && entry.state == FragmentState::kMissing)) co_return false;
  // Without the fence first, which would end every pass that tries to repair a lost fragment.
  FindGroupRequest request{file, key, context_.options.incarnation};
  SF_CO_ASSIGN_OR_RETURN(RowSurvey survey, co_await SurveyRows(layout, entry, request));
  if (survey.MayHaveBeenProtected()) co_return false;

  SF_CO_RETURN_IF_ERROR(CheckWriterCanBeFenced(key.version));
  SF_CO_RETURN_IF_ERROR(context_.CheckNotRevoking(file, key));
  context_.revoking_fragments.emplace(file, key);
  const ScopeExit end_revocation([&] { context_.revoking_fragments.erase({file, key}); });
  request.fences_groups = true;
  SF_CO_ASSIGN_OR_RETURN(survey, co_await SurveyRows(layout, entry, request));
  if (survey.MayHaveBeenProtected()) {
    co_return MakeError(kRetryError, "the fragment at local_offset={} has got a group", key.offset);
  }
  if (is_exposed()) co_return false;  // A pass has freed what it hides, before the fence.
  // The writer may have pinned it meanwhile.
  SF_CO_RETURN_IF_ERROR(CheckWriterCanBeFenced(key.version));
  // The fragment would be listed again from a row or from its copy.
  for (const RowSurvey::Row& row : survey.rows()) {
    const FreeRowRequest freeing{file, key, request.home_incarnation, row.found.id};
    SF_CO_RETURN_IF_ERROR(co_await context_.peers.Call(row.holder, freeing, kIndexCallTimeout));
  }
  if (context_.IsActing() && entry.state == FragmentState::kRemote) {
    const FreeCopiesRequest release{file, std::vector<FragmentKey>(1, key),
                                    Dependency{key.home, request.home_incarnation}};
    SF_CO_RETURN_IF_ERROR(co_await context_.peers.Call(entry.delegate, release, kIndexCallTimeout));
  }
  const Record revocation = FreeFragment{file, key};
  SF_CO_RETURN_IF_ERROR(co_await AppendRecord(context_, revocation));
  spdlog::warn("removed the unprotected data of a failed write to file={} at local_offset={}", file,
               key.offset);
  co_return true;
}

Task<Result<RowSurvey>> FragmentRevoker::SurveyRows(const Layout& layout,
                                                    const FragmentEntry& entry,
                                                    const FindGroupRequest& request) {
  RowSurvey survey(Placement(context_.peers.view(), layout), context_.settings.parity_count, entry);
  const auto ask_server = [&](std::size_t index) -> Task<Status> {
    const ServerId server = layout.servers[index];
    SF_CO_ASSIGN_OR_RETURN(const FindGroupReply reply,
                           co_await context_.peers.Call(server, request, kIndexCallTimeout));
    survey.AddReply(server, reply);
    co_return Status();
  };
  const std::size_t count = layout.servers.size();
  const Status status = co_await TryForEach(count, count, ask_server);
  if (!survey.MayHaveBeenProtected()) SF_CO_RETURN_IF_ERROR(status);
  co_return survey;
}

Status FragmentRevoker::CheckWriterCanBeFenced(Version version) const {
  if (version < context_.host.GetVersionFloor() || writer_fence_.IsFenced(version) ||
      writer_fence_.IsExpired(version)) {
    return {};
  }
  return MakeError(kRetryError, "the writer of version={:#x} may still send its parity", version);
}

}  // namespace stripeflow
