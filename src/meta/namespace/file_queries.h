#pragma once

#include "meta/key_value/operation.h"
#include "meta/key_value/range_pager.h"
#include "meta/namespace/path_hints.h"

// The calls that only read the namespace.
namespace stripeflow::meta {

Task<Result<FileInfo>> LookUpFile(PathHints& hints, Operation& operation,
                                  const LookupRequest& request);
Task<Result<DirectoryPage>> ReadDirectory(PathHints& hints, RangePager& pager, Operation& operation,
                                          const ReadDirectoryRequest& request);
Task<Result<FilePage>> ListFiles(RangePager& pager, Operation& operation,
                                 const ListFilesRequest& request);
Task<Result<FilePage>> GetLayouts(Operation& operation, const GetLayoutsRequest& request);

// Fills in the times of a directory, which are stored apart from its record.
Task<Status> AddDirectoryTimes(Operation& operation, FileInfo& file);

}  // namespace stripeflow::meta
