#include "redundancy/scrub/replaced_segment_repair.h"

#include <spdlog/spdlog.h>

#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

Task<> RepairReplacedSegments(RedundancyContext& context, Scrubber& scrubber) {
  std::vector<FileId> files;
  const auto find_files = [&]() -> Task<Status> {
    SF_CO_ASSIGN_OR_RETURN(files, co_await context.store.FindFilesInReplacedSegments());
    co_return Status();
  };
  co_await RetryUntilDone(context, "the verification of the log", find_files);
  if (files.empty()) co_return;
  spdlog::error("server {}: a part of the log is damaged or outdated; scrubbing file_count={}",
                context.server_id(), files.size());
  for (const FileId file : files) co_await scrubber.ScrubFile(file);
}

}  // namespace

ReplacedSegmentRepair::ReplacedSegmentRepair(RedundancyContext& context, Scrubber& scrubber) {
  task_.Spawn(RepairReplacedSegments(context, scrubber));
}

}  // namespace stripeflow
