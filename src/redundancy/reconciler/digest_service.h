#pragma once

#include "redundancy/catch_up/catch_up.h"

namespace stripeflow {

Status ValidateDigestFiles(const std::vector<FileId>& files);

// Compares fragments with group members by digest. After a crash nearly all parity is still there,
// and this finds the exceptions with index scans on each server instead of passes through one.
class DigestService {
 public:
  DigestService(RedundancyContext& context, CatchUp& catch_up);

  // As the coordinator: returns the first part of `range` that needs a pass. It is empty if nothing
  // before its start does.
  Task<Result<WindowRange>> FindUnprotectedRange(FileId file, LayoutPtr layout, WindowRange range);

 private:
  Task<Result<DigestReply>> HandleDigest(DigestRequest request);
  Task<Result<FileDigestsReply>> HandleFileDigests(FileDigestsRequest request);

  RedundancyContext& context_;
  CatchUp& catch_up_;
  Semaphore permits_;
};

}  // namespace stripeflow
