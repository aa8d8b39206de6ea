#pragma once

#include "store/index/query_runner.h"
#include "store/log/log_reader.h"
#include "store/log/log_verifier.h"

namespace stripeflow {

// Implements Store::FindFilesInReplacedSegments while the store runs. Recovery reads only a bounded
// number of segments; this reads the first header of each other one.
struct ReplacedSegmentSearch {
  Task<Result<std::vector<FileId>>> FindFiles();
  Task<Status> CheckFirstHeader(SegmentUsage usage);

  LogDevice& device;
  const LogGeometry& geometry;
  const SegmentTable& segments;
  QueryRunner& queries;
  LogReader& reader;
  VerificationBacklog backlog;
};

}  // namespace stripeflow
