#pragma once

#include "protocol/meta_membership_messages.h"
#include "store/store.h"

// A rebuild continues without a fragment that it cannot recover. The only group of that fragment
// may be on the dead disk, and no survivor knows its other members. While a file has both a
// placeholder and such a disk, it therefore keeps all fragments from before the absence (I20).
namespace stripeflow {

// Whether `layout` has a rebuilt shard whose disk may still return.
bool HasRebuiltDeadDisk(const ClusterView& view, const Layout& layout);

Task<Result<bool>> HasPlaceholder(Store& store, FileId file);

}  // namespace stripeflow
