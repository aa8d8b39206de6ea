#pragma once

#include <memory>

#include "store/index/index.h"

namespace stripeflow {

enum class IndexMode : std::uint8_t { kReadWrite, kReadOnly };

// Opens the index's files. The previous result is destroyed before each call.
using IndexOpener = Function<Result<std::unique_ptr<Index>>(IndexMode)>;

// Opens an index in a file system that is full: it reads the files and keeps its updates in memory.
// Each Flush, and the Write that first fills its buffer, asks `has_space` and then tries to write
// the files. Flush returns kIndexReadOnlyError until that succeeds, and from then on the index is
// an ordinary one.
Result<std::unique_ptr<Index>> OpenOverlayIndex(IndexOpener open, Function<bool()> has_space);

}  // namespace stripeflow
