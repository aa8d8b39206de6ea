#include "redundancy/reconciler/digest_service.h"

#include <numeric>

#include "base/mix_bits.h"
#include "protocol/parity_code.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentDigestCount = 2;
constexpr std::size_t kConcurrentCallCount = 64;
constexpr std::size_t kMaxRecordCount = 1 << 20;
// A call for several files starts no file after this many records.
constexpr std::size_t kMaxBatchRecordCount = 1 << 16;
// Servers that restart together finish their catch-up at different times.
constexpr Duration kBatchCatchUpTimeout = 10s;

// Sums of a linear checksum would cancel for regular keys.
std::uint64_t HashKey(const FragmentKey& key) {
  std::uint64_t hash = 1;
  for (const std::uint64_t field : {std::uint64_t{key.home}, key.offset, key.version, key.tag}) {
    hash = MixBits(hash + field);
  }
  return hash;
}

class DigestBuilder {
 public:
  DigestBuilder(RedundancyContext& context, const DigestRequest& request)
      : context_(context),
        file_(request.file),
        start_(request.first_bucket * kBucketSize),
        end_(start_ + request.bucket_count * kBucketSize) {}

  Task<Result<DigestReply>> Build() {
    SF_CO_RETURN_IF_ERROR(co_await AddFragments());
    SF_CO_RETURN_IF_ERROR(co_await SubtractMembers());
    co_return reply_;
  }

  std::size_t record_count() const { return record_count_; }

 private:
  // Returns false for a key past the buckets.
  bool AddKey(const FragmentKey& key, std::uint64_t hash) {
    if (key.offset >= end_) {
      reply_.next_offset = std::min(reply_.next_offset, key.offset);
      return false;
    }
    reply_.digests[(key.offset - start_) / kBucketSize] += hash;
    reply_.is_complete = ++record_count_ < kMaxRecordCount;
    return true;
  }

  Task<Status> AddFragments() {
    const std::size_t limit = context_.options.page_size;
    FragmentKey cursor{context_.server_id(), start_};
    while (reply_.is_complete) {
      SF_CO_ASSIGN_OR_RETURN(const auto fragments,
                             co_await context_.store.ListFragments(file_, cursor, limit));
      for (const StoredFragment& stored : fragments) {
        const FragmentKey key = stored.entry.fragment.GetKey();
        // No number of groups balances a fragment whose data is elsewhere.
        const std::uint64_t factor = stored.entry.state == FragmentState::kStored ? 1 : -1;
        if (key.home != cursor.home || !AddKey(key, factor * parity_count_ * HashKey(key)))
          co_return Status();
        cursor = GetNextKey(key);
      }
      if (fragments.size() < limit) break;
    }
    co_return Status();
  }

  // The rows of one group add up to the negative hash of the fragment. Other rows do not.
  std::uint64_t HashMember(const FragmentKey& key, GroupId id) const {
    if (id < kPlaceholderIdLimit) return 0;  // A placeholder protects nothing.
    const std::uint64_t hash = HashKey(key);
    const std::uint64_t factor = GetParityRow(id, parity_count_) == 0 ? parity_count_ - 1 : -1;
    return factor * MixBits(hash + GetRowId(id, 0, parity_count_)) - hash;
  }

  // Members are ordered by home, so the scan seeks to each home's part of the buckets in turn.
  Task<Status> SubtractMembers() {
    const std::size_t limit = context_.options.page_size;
    using Cursor = std::pair<FragmentKey, GroupId>;
    Cursor cursor{{0, start_}, 0};
    while (reply_.is_complete) {
      SF_CO_ASSIGN_OR_RETURN(const auto members, co_await context_.store.ListMembers(
                                                     file_, cursor.first, cursor.second, limit));
      for (const StoredMember& stored : members) {
        const FragmentKey key = stored.member.fragment.GetKey();
        cursor = std::max(cursor, Cursor{{key.home, start_}, 0});
        if (Cursor{key, stored.group} < cursor) continue;
        if (!AddKey(key, HashMember(key, stored.group))) {
          if (key.home == kNoServer) co_return Status();
          cursor = {{key.home + 1, start_}, 0};
        } else if (stored.group == std::numeric_limits<GroupId>::max()) {
          cursor = {GetNextKey(key), 0};
        } else {
          cursor = {key, stored.group + 1};
        }
      }
      if (members.size() < limit) break;
    }
    co_return Status();
  }

  RedundancyContext& context_;
  const std::size_t parity_count_ = context_.settings.parity_count;
  const FileId file_;
  const std::uint64_t start_;
  const std::uint64_t end_;
  DigestReply reply_;
  std::size_t record_count_ = 0;
};

}  // namespace

Status ValidateDigestFiles(const std::vector<FileId>& files) {
  if (files.size() <= kMaxDigestFileCount) return {};
  return MakeError(EINVAL, "file_count={} exceeds {}", files.size(), kMaxDigestFileCount);
}

DigestService::DigestService(RedundancyContext& context, CatchUp& catch_up)
    : context_(context), catch_up_(catch_up), permits_(context.loop, kConcurrentDigestCount) {
  context.HandleCalls(*this, &DigestService::HandleDigest);
  context.HandleCalls(*this, &DigestService::HandleFileDigests);
}

Task<Result<WindowRange>> DigestService::FindUnprotectedRange(FileId file, LayoutPtr layout,
                                                              WindowRange range) {
  const std::uint64_t first_bucket = range.start.offset / kBucketSize;
  const std::uint64_t bucket_count = range.end.offset / kBucketSize + 1 - first_bucket;
  const DigestRequest request{
      file, first_bucket,
      static_cast<std::uint32_t>(std::min<std::uint64_t>(bucket_count, kDigestBucketCount))};
  DigestReply total;
  const auto add_server = [&](std::size_t index) -> Task<Status> {
    SF_CO_ASSIGN_OR_RETURN(
        const DigestReply reply,
        co_await context_.peers.Call(layout->servers[index], request, kDataCallTimeout));
    std::ranges::transform(total.digests, reply.digests, total.digests.begin(), std::plus());
    total.next_offset = std::min(total.next_offset, reply.next_offset);
    total.is_complete &= reply.is_complete;
    co_return Status();
  };
  SF_CO_RETURN_IF_ERROR(
      co_await TryForEach(layout->servers.size(), kConcurrentCallCount, add_server));
  if (!total.is_complete) co_return range;
  const auto first =
      std::ranges::find_if(total.digests, [](std::uint64_t sum) { return sum != 0; });
  const auto get_bound = [&](auto bucket) {
    const std::uint64_t offset =
        (request.first_bucket + (bucket - total.digests.begin())) * kBucketSize;
    return std::clamp(WindowBound{offset}, range.start, range.end);
  };
  if (first == total.digests.end()) {
    const WindowBound next = std::min(WindowBound{total.next_offset}, range.end);
    co_return WindowRange{next, next};
  }
  co_return WindowRange{get_bound(first), get_bound(std::find(first, total.digests.end(), 0))};
}

Task<Result<DigestReply>> DigestService::HandleDigest(DigestRequest request) {
  if (request.first_bucket > kMaxFileSize / kBucketSize) {
    co_return MakeError(EINVAL, "first_bucket={} is past the largest file", request.first_bucket);
  }
  if (request.bucket_count > kDigestBucketCount) {
    co_return MakeError(EINVAL, "bucket_count={} exceeds {}", request.bucket_count,
                        kDigestBucketCount);
  }
  SF_CO_RETURN_IF_ERROR(co_await catch_up_.WaitBrieflyUntilCaughtUp(request.file));
  // The pause holds the permit, which bounds this server's share however many coordinators ask.
  const Semaphore::Permit permit = co_await permits_.Acquire();
  const TimePoint start_time = context_.loop.Now();
  DigestBuilder builder(context_, request);
  const Result<DigestReply> reply = co_await builder.Build();
  co_await context_.throttle.YieldToForeground(start_time);
  co_return reply;
}

Task<Result<FileDigestsReply>> DigestService::HandleFileDigests(FileDigestsRequest request) {
  SF_CO_RETURN_IF_ERROR(ValidateDigestFiles(request.files));
  const TimePoint deadline = context_.loop.Now() + kBatchCatchUpTimeout;
  for (const FileId file : request.files) {
    SF_CO_RETURN_IF_ERROR(co_await catch_up_.WaitUntilCaughtUp(file, deadline));
  }
  const Semaphore::Permit permit = co_await permits_.Acquire();
  const TimePoint start_time = context_.loop.Now();
  FileDigestsReply reply;
  std::size_t record_count = 0;
  for (const FileId file : request.files) {
    std::optional<std::uint64_t>& sum = reply.digests.emplace_back();
    if (record_count >= kMaxBatchRecordCount) continue;
    DigestBuilder builder(context_, {file});
    SF_CO_ASSIGN_OR_RETURN(const DigestReply digest, co_await builder.Build());
    record_count += builder.record_count();
    if (digest.is_complete && digest.next_offset == kEndOfFile.offset) {
      sum = std::reduce(digest.digests.begin(), digest.digests.end());
    }
  }
  co_await context_.throttle.YieldToForeground(start_time);
  co_return reply;
}

}  // namespace stripeflow
