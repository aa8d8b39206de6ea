#pragma once

#include <algorithm>
#include <limits>
#include <vector>

#include "protocol/meta_watermark_messages.h"
#include "protocol/version.h"

namespace stripeflow {

// States that a server has lost records, and that their repair is unfinished.
struct RecordLoss {
  bool AffectsFile(FileId file) const {
    return std::ranges::any_of(file_ids,
                               [file](const FileIdRange& ids) { return ids.Contains(file); });
  }

  Version version = 0;  // Of the server's damage marks, if the loss exceeds what parity covers.
  std::vector<FileIdRange> file_ids = {{0, std::numeric_limits<FileId>::max()}};
  bool operator==(const RecordLoss&) const = default;
  SF_FIELDS(version, file_ids)
};

}  // namespace stripeflow
