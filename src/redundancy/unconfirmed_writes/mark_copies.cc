#include "redundancy/unconfirmed_writes/mark_copies.h"

#include "protocol/placement.h"
#include "protocol/shard_messages.h"

namespace stripeflow {

Result<std::vector<ServerId>> ChooseMarkHolders(RedundancyContext& context, const Layout& layout) {
  const Placement placement(context.peers.view(), layout);
  std::vector<ServerId> targets = placement.ExcludeDomains(layout.servers, {context.server_id()});
  std::erase_if(targets, [&](ServerId id) {
    return !context.peers.Contains(id) || !context.peers.view().FindServer(id)->HasLiveDisk();
  });
  if (targets.empty()) {
    return MakeError(kRetryError, "no domain but that of server={} has a live disk",
                     context.server_id());
  }
  std::vector<ServerId> holders;
  while (!targets.empty() && holders.size() < context.settings.parity_count) {
    holders.push_back(targets[context.loop.GenerateRandom() % targets.size()]);
    targets = placement.ExcludeDomains(std::move(targets), holders);
  }
  return holders;
}

Task<Status> SendToOtherDomains(RedundancyContext& context, FileId file, const Layout& layout,
                                FileState state) {
  SF_CO_ASSIGN_OR_RETURN(const std::vector<ServerId> holders, ChooseMarkHolders(context, layout));
  const MergeStateRequest request{file, std::move(state)};
  for (const ServerId holder : holders)
    SF_CO_RETURN_IF_ERROR(co_await context.peers.Call(holder, request, kIndexCallTimeout));
  co_return Status();
}

Task<Status> CopyMarksToOtherDomains(RedundancyContext& context, FileId file,
                                     const Layout& layout) {
  if (context.IsActing()) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await context.store.GetFileState(file));
  if (state.marks.empty() && state.damage_marks.empty()) co_return Status();
  const FileState marks{.marks = state.marks, .damage_marks = state.damage_marks};
  co_return co_await SendToOtherDomains(context, file, layout, marks);
}

}  // namespace stripeflow
