#include "redundancy/unconfirmed_writes/mark_copies.h"

#include "protocol/placement.h"
#include "protocol/shard_messages.h"

namespace stripeflow {

Result<ServerId> ChooseMarkHolder(RedundancyContext& context, const Layout& layout) {
  std::vector<ServerId> targets =
      Placement(context.peers.view(), layout).ExcludeDomains(layout.servers, {context.server_id()});
  std::erase_if(targets, [&](ServerId id) {
    return !context.peers.Contains(id) || !context.peers.view().FindServer(id)->HasLiveDisk();
  });
  if (targets.empty()) {
    return MakeError(kRetryError, "no domain but that of server={} has a live disk",
                     context.server_id());
  }
  return targets[context.loop.GenerateRandom() % targets.size()];
}

Task<Status> CopyMarksToOtherDomain(RedundancyContext& context, FileId file, const Layout& layout) {
  if (context.IsActing()) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await context.store.GetFileState(file));
  if (state.marks.empty() && state.damage_marks.empty()) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(const ServerId target, ChooseMarkHolder(context, layout));
  const MergeStateRequest request{file, {.marks = state.marks, .damage_marks = state.damage_marks}};
  const auto reply = co_await context.peers.Call(target, request, kIndexCallTimeout);
  co_return reply.status();
}

}  // namespace stripeflow
