#include "redundancy/space/excluded_bytes.h"

#include "protocol/lost_domains.h"
#include "protocol/placement.h"
#include "redundancy/file_cursor.h"
#include "redundancy/layout_cache.h"

namespace stripeflow {

Task<std::map<ServerId, std::uint64_t>> MeasureExcludedBytes(RedundancyContext& context,
                                                             std::vector<ServerId> peers) {
  std::map<ServerId, std::uint64_t> sizes;
  for (const ServerId peer : peers) sizes[peer] = 0;
  const auto add_file = [&](const ListedFile& file) -> Task<> {
    const auto is_in_set = [&file](ServerId peer) { return IsInServerSet(file.layout, peer); };
    if (std::ranges::all_of(peers, is_in_set)) co_return;
    const Result<FileSummary> summary = co_await context.store.GetFileSummary(file.id);
    if (summary.ok() && summary->state.is_deleted) co_return;
    // One unit may be a whole file, whose groups have no other member. Too large a size only
    // prevents borrowing, while too small a one takes the room of a rebuild.
    const ClusterView& view = context.peers.view();
    const bool may_be_small = summary.ok() && summary->fragment_size <= file.layout.stripe_size;
    const double factor =
        1 + (may_be_small ? GetLossBudget(view) : GetParityFraction(view, file.layout.servers));
    const std::uint64_t size = summary.ok() && summary->fragment_size
                                   ? static_cast<std::uint64_t>(*summary->fragment_size * factor)
                                   : context.store.GetStatistics().used_bytes;
    for (const ServerId peer : peers) {
      if (!is_in_set(peer)) sizes[peer] += size;
    }
  };
  co_await ForEachFileOfServer(context, /*concurrency=*/1, add_file);
  co_return sizes;
}

}  // namespace stripeflow
