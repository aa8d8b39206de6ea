#include "redundancy/catch_up/protection_check.h"

#include "redundancy/reconciler/digest_service.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxVerdictCount = 65536;
constexpr std::size_t kConcurrentCallCount = 64;

// A file of which only some ranges are recent may be large, and is left out.
std::vector<std::pair<ServerId, FindProtectedRequest>> GroupByCoordinator(
    const std::vector<AffectedFile>& files) {
  std::vector<std::pair<ServerId, FindProtectedRequest>> calls;
  std::map<ServerId, std::size_t> open_call_indexes;
  for (const AffectedFile& file : files) {
    if (file.coordinator == kNoServer || file.ranges != std::vector{kAllOffsets}) continue;
    const auto [open_call, is_new] = open_call_indexes.emplace(file.coordinator, calls.size());
    if (is_new) calls.emplace_back().first = file.coordinator;
    std::vector<FileId>& ids = calls[open_call->second].second.files;
    ids.push_back(file.id);
    if (ids.size() == kMaxDigestFileCount) open_call_indexes.erase(open_call);
  }
  return calls;
}

}  // namespace

ProtectionCheck::ProtectionCheck(RedundancyContext& context)
    : context_(context), mutex_(context.loop, 1) {
  context.HandleCalls(*this, &ProtectionCheck::HandleFindProtected);
}

Task<Result<ProtectedFiles>> ProtectionCheck::HandleFindProtected(FindProtectedRequest request) {
  SF_CO_RETURN_IF_ERROR(ValidateDigestFiles(request.files));
  const auto max_age_us = std::min<std::uint64_t>(request.max_age_us, Duration::max() / 2us);
  const TimePoint min_time = context_.loop.Now() - std::chrono::microseconds(max_age_us);
  const Semaphore::Permit lock = co_await mutex_.Acquire();
  if (verdicts_.size() >= kMaxVerdictCount) verdicts_.clear();
  std::vector<FileId> unchecked = request.files;
  std::erase_if(unchecked, [&](FileId file) { return verdicts_[file].start_time > min_time; });
  co_await CompareDigests(std::move(unchecked));
  std::erase_if(request.files, [&](FileId file) { return !verdicts_[file].is_protected; });
  co_return ProtectedFiles{std::move(request.files)};
}

Task<> ProtectionCheck::CompareDigests(std::vector<FileId> files) {
  const TimePoint start_time = context_.loop.Now();
  std::map<FileId, std::optional<std::uint64_t>> sums;
  std::map<ServerId, FileDigestsRequest> requests;
  const auto add_file = [&](std::size_t index) -> Task<> {
    const Result<LayoutPtr> layout = co_await context_.layouts.GetLayout(files[index]);
    if (!layout.ok()) co_return;
    sums[files[index]] = 0;
    for (const ServerId server : (*layout)->servers) requests[server].files.push_back(files[index]);
  };
  co_await ForEachConcurrently(files.size(), files.size(), add_file);
  const auto call_next_server = [&](std::size_t /*index*/) -> Task<> {
    const auto call = requests.extract(requests.begin());
    const std::vector<FileId>& ids = call.mapped().files;
    const auto reply = co_await context_.peers.Call(call.key(), call.mapped(), kDataCallTimeout);
    const bool is_valid = reply.ok() && reply->digests.size() == ids.size();
    for (std::size_t index = 0; index < ids.size(); ++index) {
      std::optional<std::uint64_t>& sum = sums[ids[index]];
      if (!is_valid || !reply->digests[index]) sum.reset();
      if (sum) *sum += *reply->digests[index];
    }
  };
  co_await ForEachConcurrently(requests.size(), kConcurrentCallCount, call_next_server);
  for (const FileId file : files) verdicts_[file] = {start_time, sums[file] == 0U};
}

Task<std::set<FileId>> FindProtectedFiles(RedundancyContext& context,
                                          const std::vector<AffectedFile>& files,
                                          TimePoint min_time) {
  auto calls = GroupByCoordinator(files);
  std::set<FileId> protected_files;
  const auto call_coordinator = [&](std::size_t index) -> Task<> {
    FindProtectedRequest& request = calls[index].second;
    request.max_age_us = ToMicroseconds(context.loop.Now() - min_time);
    const auto reply =
        co_await context.peers.Call(calls[index].first, request, 2 * kDataCallTimeout);
    if (reply.ok()) protected_files.insert(reply->files.begin(), reply->files.end());
  };
  co_await ForEachConcurrently(calls.size(), kConcurrentCallCount, call_coordinator);
  co_return protected_files;
}

}  // namespace stripeflow
