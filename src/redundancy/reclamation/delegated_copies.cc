#include "redundancy/reclamation/delegated_copies.h"

#include "redundancy/store_access.h"

namespace stripeflow {

DelegatedCopies::DelegatedCopies(RedundancyContext& context, CatchUp& catch_up)
    : context_(context), catch_up_(catch_up) {
  context.HandleCalls(*this, &DelegatedCopies::HandleRelease);
  context.HandleCalls(*this, &DelegatedCopies::HandleFreeCopies);
}

Task<Result<bool>> DelegatedCopies::ReleaseCopies(FileId file, Function<bool()> is_rewritten) {
  bool has_copies = false;
  FragmentKey cursor;
  while (true) {
    if (cursor.home == context_.server_id()) cursor = {cursor.home + 1};
    SF_CO_ASSIGN_OR_RETURN(const auto fragments, co_await context_.store.ListFragments(
                                                     file, cursor, context_.options.page_size));
    if (fragments.empty()) co_return has_copies;
    cursor = fragments.front().entry.fragment.GetKey();
    if (cursor.home == context_.server_id()) continue;
    ReleaseRequest request{file};
    for (const StoredFragment& stored : fragments) {
      const Fragment& fragment = stored.entry.fragment;
      if (fragment.home == cursor.home) request.keys.push_back(fragment.GetKey());
    }
    const std::uint64_t fence_count = context_.peers.fence_count();
    Result<KeyList> released = KeyList();
    const bool is_acting = context_.peers.view().IsActing(cursor.home);
    if (!is_acting)
      released = co_await context_.peers.Call(cursor.home, request, kIndexCallTimeout);
    if (is_acting || !released.ok()) {
      has_copies = true;
      cursor = {cursor.home + 1};
      continue;
    }
    // A copy is sent again after its home has lost the disk that the answer came from.
    co_await context_.store.WaitForPendingAppends();
    // A later owner of the shard may have listed the copies, and then relies on them.
    if (is_rewritten() || context_.peers.fence_count() != fence_count) co_return true;
    SF_CO_RETURN_IF_ERROR(co_await FreeCopies(file, released->keys));
    has_copies |= released->keys.size() < request.keys.size();
    cursor = GetNextKey(request.keys.back());
  }
}

Task<Result<KeyList>> DelegatedCopies::HandleRelease(ReleaseRequest request) {
  if (context_.IsActing() || context_.repair.has_unverified_data()) co_return KeyList();
  SF_CO_RETURN_IF_ERROR(co_await catch_up_.WaitBrieflyUntilCaughtUp(request.file));
  // After the wait, no location record below the floor or of an earlier incarnation can appear.
  const Version version_floor =
      std::max(context_.host.GetVersionFloor(), context_.GetFirstVersion());
  co_await context_.store.WaitForPendingAppends();
  KeyList released;
  for (const FragmentKey& key : request.keys) {
    if (key.home != context_.server_id()) {
      co_return MakeError(EINVAL, "home={} is not server={}", key.home, context_.server_id());
    }
    SF_CO_ASSIGN_OR_RETURN(const auto stored,
                           co_await context_.store.GetFragment(request.file, key));
    const bool is_stored = stored && stored->entry.state == FragmentState::kStored;
    if (is_stored || (!stored && key.version < version_floor)) released.keys.push_back(key);
  }
  co_return released;
}

Task<Result<EmptyReply>> DelegatedCopies::HandleFreeCopies(FreeCopiesRequest request) {
  if (request.acting_owner) SF_CO_RETURN_IF_ERROR(context_.peers.CheckFence(*request.acting_owner));
  SF_CO_RETURN_IF_ERROR(co_await FreeCopies(request.file, request.keys));
  co_return EmptyReply{};
}

Task<Status> DelegatedCopies::FreeCopies(FileId file, const std::vector<FragmentKey>& keys) {
  std::vector<Record> records;
  for (const FragmentKey& key : keys) {
    if (key.home == context_.server_id()) {
      co_return MakeError(EINVAL, "home={} is this server, so the fragment is no copy", key.home);
    }
    records.emplace_back(FreeFragment{file, key});
  }
  SF_CO_RETURN_IF_ERROR(co_await AppendRecords(context_, std::move(records)));
  for (const FragmentKey& key : keys) context_.recent_ranges.Note(file, key);
  context_.statistics.freed_record_count += keys.size();
  co_return Status();
}

}  // namespace stripeflow
