#include "redundancy/unconfirmed_writes/read_protector.h"

#include "base/failover.h"
#include "base/task_group.h"
#include "protocol/parity_code.h"
#include "protocol/placement.h"
#include "protocol/reconstruction.h"
#include "redundancy/unconfirmed_writes/location_revoker.h"
#include "redundancy/unconfirmed_writes/row_survey.h"

namespace stripeflow {
namespace {

// How long a read waits for the writer's group, and for each holder of a mirror, before it also
// tries the next option.
constexpr Duration kHedgeDelay = 200ms;
// A read does not wait for the confirmation of an older fragment.
constexpr Duration kMaxWriteAge = 5s;
constexpr Duration kConfirmationPollInterval = 5ms;

// The other errors are about the fragment, and any holder would return them.
bool IsHolderError(const Status& error) {
  return !IsLossError(error) && error.code() != ESTALE && error.code() != ENOSPC;
}

}  // namespace

Task<Status> ReadProtector::ProtectFragment(FileId file, FragmentEntry entry, TimePoint deadline) {
  EventLoop& loop = context_.loop;
  const FileFragmentKey fragment{file, entry.fragment.GetKey()};
  std::shared_ptr<Attempt> attempt = attempts_[fragment].lock();
  if (!attempt) {
    attempts_[fragment] = attempt = std::make_shared<Attempt>(loop);
    attempt->task.Spawn(FindOrCreateGroup(file, entry), [&state = *attempt](Status status) {
      state.outcome = std::move(status);
      state.ended.NotifyAll();
    });
  }
  const ScopeExit remove_attempt([&] {
    if (attempt.use_count() == 1) attempts_.erase(fragment);
  });
  while (unconfirmed_.Contains(file, entry)) {
    if (attempt->outcome) co_return *attempt->outcome;
    if (loop.Now() >= deadline) {
      co_return MakeError(kRetryError,
                          "the unfinished write at local_offset={} has no parity, and no server of "
                          "another failure domain answers",
                          fragment.key.offset);
    }
    co_await attempt->ended.WaitUntil(loop.Now() + kConfirmationPollInterval);
  }
  co_return Status();
}

Task<Status> ReadProtector::FindOrCreateGroup(FileId file, FragmentEntry entry) {
  const Result<LayoutPtr> layout = co_await context_.layouts.GetLayout(file);
  // The store decides when the reads of a deleted file fail.
  if (layout.status().code() == ESTALE) co_return Status();
  if (!layout.ok()) co_return Status(kRetryError, layout.status().message());
  if (ListMirrorHolders(**layout, ListOwnServers(entry)).empty())
    co_return co_await ExposeFragment(entry);
  const TimePoint mirror_time = context_.loop.Now() + kHedgeDelay;
  RunningTask<Status> search(context_.loop, FindGroup(file, **layout, entry));
  co_await search.WaitUntil(mirror_time);
  if (unconfirmed_.IsAdmittedAfter({file, entry.fragment.GetKey()}, mirror_time - kMaxWriteAge)) {
    co_await SleepUntil(context_.loop, mirror_time);
  }
  if (!unconfirmed_.Contains(file, entry)) co_return Status();
  const Status status = co_await CreateMirrors(file, **layout, entry);
  if (status.code() == ENOSPC) co_return co_await RevokeOrExpose(file, **layout, entry);
  co_return status.code() == ENOENT ? Status(kRetryError, status.message()) : status;
}

Task<Status> ReadProtector::ExposeFragment(const FragmentEntry& entry) {
  unconfirmed_.NoteExposure(entry.fragment.version);
  return context_.WaitUntilPublished();
}

Task<Status> ReadProtector::RevokeOrExpose(FileId file, const Layout& layout,
                                           const FragmentEntry& entry) {
  if (!context_.peers.view().HasAbsentDisk(layout)) {
    const Result<bool> is_revoked =
        co_await revoker_.TryRevoke(file, layout, entry, /*is_readable=*/true);
    if (!is_revoked.ok() || *is_revoked) {
      co_return MakeError(
          kRetryError,
          "no disk has room for the parity of the unacknowledged write at local_offset={}",
          entry.fragment.GetKey().offset);
    }
  }
  unconfirmed_.NoteExposure(entry.fragment.version);
  co_return Status();
}

Task<Status> ReadProtector::FindGroup(FileId file, const Layout& layout,
                                      const FragmentEntry& entry) {
  const Fragment& fragment = entry.fragment;
  RowSurvey survey(Placement(context_.peers.view(), layout), context_.settings.parity_count, entry);
  const FindGroupRequest request{file, fragment.GetKey(), context_.options.incarnation};
  const Function<Task<Status>(ServerId)> ask_holder = [&](ServerId holder) -> Task<Status> {
    SF_CO_ASSIGN_OR_RETURN(const FindGroupReply reply,
                           co_await context_.peers.Call(holder, request, kIndexCallTimeout));
    survey.AddReply(holder, reply);
    co_return survey.HasWholeGroup() ? Status()
                                     : MakeError(ENOENT, "server={} completes no group", holder);
  };
  SF_CO_RETURN_IF_ERROR(co_await CallHolders(context_.loop, layout.servers, fragment,
                                             /*trusts_hint=*/false, ask_holder));
  unconfirmed_.Confirm({file, request.key});
  co_return Status();
}

std::vector<ServerId> ReadProtector::ListMirrorHolders(const Layout& layout,
                                                       std::vector<ServerId> occupied) const {
  const ClusterView& view = context_.peers.view();
  std::vector<ServerId> holders =
      Placement(view, layout).ExcludeDomains(layout.servers, std::move(occupied));
  std::erase_if(holders, [&](ServerId server) { return view.IsActing(server); });
  const auto is_down = [this](ServerId server) { return !context_.peers.IsLive(server); };
  if (!std::ranges::all_of(holders, is_down)) std::erase_if(holders, is_down);
  return holders;
}

Task<Status> ReadProtector::CreateMirrors(FileId file, const Layout& layout,
                                          const FragmentEntry& entry) {
  const FragmentKey key = entry.fragment.GetKey();
  regrouped_.Add(file, std::span(&key, 1));
  MirrorRequest request{file, context_.options.incarnation};
  request.member = {.fragment = entry.fragment,
                    .home_position = context_.store.GetPosition(),
                    .is_provisional = true};
  // As in a resent group: freeing the mirror does not release the fragment.
  request.member.fragment.holder_hint = request.member.fragment.second_holder_hint = kNoServer;
  if (entry.state == FragmentState::kRemote) request.member.delegate = {.server = entry.delegate};
  const GroupId id = context_.loop.GenerateRandom() | kPlaceholderIdLimit;
  std::vector<ServerId> occupied = ListOwnServers(entry);
  for (std::size_t row = 0; row < context_.settings.parity_count; ++row) {
    const std::vector<ServerId> holders = ListMirrorHolders(layout, occupied);
    if (holders.empty()) co_return co_await ExposeFragment(entry);
    request.group = GetRowId(id, row, context_.settings.parity_count);
    SF_CO_ASSIGN_OR_RETURN(const ServerId holder, co_await SendMirror(request, holders));
    occupied.push_back(holder);
  }
  unconfirmed_.Confirm({file, key});
  co_return Status();
}

Task<Result<ServerId>> ReadProtector::SendMirror(const MirrorRequest& request,
                                                 const std::vector<ServerId>& holders) {
  std::set<ServerId> full_holders;
  const auto send_request = [&](std::size_t index) -> Task<Result<ServerId>> {
    // Overlapping reads keep one attempt alive. This ends it, so that the next lists the holders.
    if (context_.peers.view().IsActing(holders[index])) {
      co_return MakeError(ENOENT, "holder={} has failed over", holders[index]);
    }
    const Status status =
        GetStatus(co_await context_.peers.Call(holders[index], request, kIndexCallTimeout));
    if (status.ok()) co_return holders[index];
    if (status.code() != ENOSPC) co_return status;
    full_holders.insert(holders[index]);
    co_return full_holders.size() == holders.size() ? status
                                                    : Status(kRetryError, status.message());
  };
  Failover failover(context_.loop, holders.size(), kHedgeDelay, IsHolderError);
  co_return co_await failover.Call<ServerId>(send_request, TimePoint::max());
}

}  // namespace stripeflow
