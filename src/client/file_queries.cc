#include "client/file_queries.h"

#include <algorithm>
#include <numeric>

#include "client/connections/server_request.h"
#include "client/size/file_size.h"
#include "protocol/query_messages.h"

namespace stripeflow::client {
namespace {

constexpr std::uint64_t kMaxIdleTimeUs = std::uint64_t{1} << 50;
constexpr std::uint32_t kFirstSeekFragmentCount = 16;

// Lowers `found_offset` to the first match of one home, if that lies below it.
Task<Status> SeekOnHome(Call& call, std::uint32_t stripe_index, const SeekQuery& query,
                        std::uint64_t& found_offset) {
  const Layout& layout = call.layout();
  SeekRequest request{.file = call.file(),
                      .home = layout.servers[stripe_index],
                      .finds_data = query.finds_data,
                      .block_size = std::gcd(query.block_size, layout.stripe_size),
                      .fragment_count = kFirstSeekFragmentCount,
                      .min_revision = call.known_size().truncate_revision};
  std::uint64_t offset = layout.GetLocalSize(stripe_index, query.range.offset);
  while (offset < layout.GetLocalSize(stripe_index, found_offset)) {
    request.range = {offset, layout.GetLocalSize(stripe_index, found_offset) - offset};
    SF_CO_ASSIGN_OR_RETURN(const SeekReply reply,
                           co_await CallServer(call, request.home, "seek", request));
    if (reply.offset < offset + (reply.is_found ? 0 : 1) || reply.offset > request.range.end()) {
      co_return MakeError(EPROTO, "server {} answered a seek from offset={} with offset={}",
                          request.home, offset, reply.offset);
    }
    if (reply.is_found) {
      found_offset = std::min(found_offset, layout.ToFileOffset(stripe_index, reply.offset));
      break;
    }
    offset = reply.offset;
    request.fragment_count = std::min(4 * request.fragment_count, kMaxSeekFragmentCount);
  }
  co_return Status();
}

// Raises `end` past each run of data of one home. A home that has lost data reports an endless run.
Task<Status> SkipDataOnHome(Call& call, std::uint32_t stripe_index, std::uint64_t& end) {
  const Layout& layout = call.layout();
  for (std::uint64_t offset = end;;) {
    for (const bool finds_data : {true, false}) {
      const SeekQuery query{.range = {offset, kMaxFileSize - offset}, .finds_data = finds_data};
      offset = kMaxFileSize;
      SF_CO_RETURN_IF_ERROR(co_await SeekOnHome(call, stripe_index, query, offset));
      if (offset == kMaxFileSize) co_return Status();
    }
    end = std::max(end, layout.ToFileOffset(stripe_index, layout.ToLocalOffset(offset) - 1) + 1);
  }
}

}  // namespace

Task<Result<std::uint64_t>> FindStoredEnd(Call& call, std::uint64_t min_end) {
  std::uint64_t end = min_end;
  TaskGroup seeks(call.loop());
  for (std::uint32_t index = 0; index < call.layout().stripe_count; ++index) {
    seeks.Spawn(SkipDataOnHome(call, index, end));
  }
  SF_CO_RETURN_IF_ERROR(co_await seeks.Wait());
  co_return end;
}

TimePoint GetChangeTime(TimePoint now, std::uint64_t idle_time_us) {
  const Duration idle_time = std::chrono::microseconds(std::min(idle_time_us, kMaxIdleTimeUs));
  return now - idle_time + idle_time / kClockRateDivisor;
}

Task<Result<std::vector<FileChange>>> RunGetChanges(Call& call, ServerId server,
                                                    std::vector<FileId> files) {
  SF_CO_RETURN_IF_ERROR(co_await call.servers().LoadView(call.deadline()));
  std::vector<FileChange> changes;
  while (changes.size() < files.size()) {
    const std::size_t count = std::min(files.size() - changes.size(), kMaxChangeFileCount);
    const auto first = files.begin() + std::ssize(changes);
    const ChangeRequest request{{first, first + static_cast<std::ptrdiff_t>(count)}};
    SF_CO_ASSIGN_OR_RETURN(const ChangeReply reply,
                           co_await CallServer(call, server, "change query", request));
    if (reply.files.size() != count) {
      co_return MakeError(EPROTO, "server {} answered for {} of file_count={}", server,
                          reply.files.size(), count);
    }
    for (const ChangeReply::File& file : reply.files) {
      changes.push_back({GetChangeTime(call.loop().Now(), file.idle_time_us), file.is_watched});
    }
  }
  co_return changes;
}

Task<Result<std::optional<std::uint64_t>>> RunSeek(Call& call, SeekQuery query) {
  SF_CO_ASSIGN_OR_RETURN(const KnownSize known, co_await QuerySize(call, kExactSize));
  if (query.range.offset >= known.size) co_return std::optional<std::uint64_t>();
  const std::uint64_t end = std::min(query.range.end(), known.size);
  std::uint64_t found_offset = end;
  TaskGroup seeks(call.loop());
  for (std::uint32_t index = 0; index < call.layout().stripe_count; ++index) {
    seeks.Spawn(SeekOnHome(call, index, query, found_offset));
  }
  SF_CO_RETURN_IF_ERROR(co_await seeks.Wait());
  const bool is_found = found_offset < end || (!query.finds_data && end < query.range.end());
  co_return is_found ? std::optional(found_offset) : std::nullopt;
}

}  // namespace stripeflow::client
