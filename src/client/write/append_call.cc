#include "client/write/append_call.h"

#include <algorithm>

#include "client/connections/server_request.h"
#include "client/extent_list.h"
#include "client/file_queries.h"
#include "client/read/read_call.h"
#include "client/size/file_size.h"
#include "client/write/append_versions.h"
#include "client/write/change_fence.h"
#include "client/write/write_call.h"

namespace stripeflow::client {
namespace {

Task<Result<bool>> HasBytes(Call& call, std::uint64_t offset, ByteView expected) {
  ByteVector bytes(expected.size());
  std::vector<ReadExtent> extents = {{offset, bytes}};
  SF_CO_ASSIGN_OR_RETURN(const std::uint64_t size,
                         co_await RunRead(call, std::move(extents), BufferAccess::kExclusive));
  co_return size == bytes.size() && std::ranges::equal(bytes, expected);
}

// Returns whether `extent` is free, or holds the data to replace.
Task<Result<bool>> AnnounceAppend(Call& call, Extent extent, AppendPosition position) {
  call.announced_append() = {extent, call.engine().write_order.client_id(),
                             /*is_replacement=*/!position.replaced_data.empty()};
  SF_CO_ASSIGN_OR_RETURN(const KnownSize known, co_await QuerySize(call, kExactSize));
  call.announced_append().reset();
  std::optional<std::uint64_t> data_offset;
  if (!position.replaced_data.empty()) {
    SF_CO_ASSIGN_OR_RETURN(const bool is_unchanged,
                           co_await HasBytes(call, extent.offset, position.replaced_data));
    if (!is_unchanged) co_return false;
  } else if (known.size > extent.offset) {
    const SeekQuery query{.range = extent, .finds_data = true};
    SF_CO_ASSIGN_OR_RETURN(data_offset, co_await RunSeek(call, query));
  }
  co_return !data_offset && call.known_size().truncate_revision == position.truncate_revision;
}

// A buffered write cannot write its bytes again after the append, so the append gives way.
bool MayReplaceBufferedWrite(Call& call, const GrantMap& grants, const AppendPosition& position) {
  return std::ranges::any_of(grants, [&](const auto& entry) {
    const std::optional<std::uint64_t>& end_offset = entry.second.buffered_end_offset;
    return end_offset && (!position.replaced_data.empty() ||
                          *end_offset > std::max(position.offset, call.known_size().size));
  });
}

Task<Status> OrderAndWrite(Call& call, AppendPosition position, ByteView data,
                           Function<Status()> check_locks, AppendOutcome& outcome) {
  SF_CO_ASSIGN_OR_RETURN(const auto extents, NormalizeWriteExtents({{position.offset, data}}));
  const Extent extent{position.offset, data.size()};
  const TimePoint request_time = call.loop().Now();
  SF_CO_ASSIGN_OR_RETURN(const GrantMap grants, co_await FetchGrants(call, extents));
  if (MayReplaceBufferedWrite(call, grants, position)) co_return Status();
  TaskGroup records(call.loop());
  records.Spawn(ResolveTruncates(call, ListMarkVersions(grants)));
  records.Spawn(RecordAppendVersions(call, grants, request_time));
  SF_CO_RETURN_IF_ERROR(co_await records.Wait());
  SF_CO_ASSIGN_OR_RETURN(const bool is_free, co_await AnnounceAppend(call, extent, position));
  if (!is_free) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(outcome,
                         co_await WriteWithGrants(call, extents, grants, std::move(check_locks)));
  co_return Status();
}

}  // namespace

Task<Result<AppendOutcome>> RunAppend(Call& call, AppendPosition position, ByteView data,
                                      Function<Status()> check_locks) {
  if (data.empty()) co_return AppendOutcome::kWritten;
  SF_CO_RETURN_IF_ERROR(co_await call.servers().LoadView(call.deadline()));
  AppendOutcome outcome = AppendOutcome::kConflict;
  SF_CO_RETURN_IF_ERROR(co_await call.RunWithinVersionLifetime(
      OrderAndWrite(call, position, data, std::move(check_locks), outcome)));
  co_return outcome;
}

}  // namespace stripeflow::client
