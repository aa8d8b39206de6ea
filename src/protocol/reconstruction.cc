#include "protocol/reconstruction.h"

#include <algorithm>
#include <array>

#include "base/crc32c.h"
#include "base/task_group.h"
#include "base/xor.h"
#include "protocol/parity_code.h"

namespace stripeflow {
namespace {

Task<Result<ByteVector>> FetchMember(const GroupMember& member, const FragmentFetcher& fetch) {
  const Fragment& fragment = member.fragment;
  if (!member.delegate) co_return co_await fetch(fragment.home, fragment);
  // Data moves only from the delegate to the home, so this order cannot miss it.
  Result<ByteVector> delegated = co_await fetch(member.delegate->server, fragment);
  if (delegated.ok()) co_return delegated;
  Result<ByteVector> data = co_await fetch(fragment.home, fragment);
  if (data.ok() || IsLossError(delegated.status())) co_return data;
  co_return delegated;
}

Task<Status> AddTermToRow(const RowTerm& term, std::size_t row, const FragmentFetcher& fetch,
                          MutableByteView parity) {
  SF_CO_ASSIGN_OR_RETURN(const ByteVector data, co_await FetchMember(*term.member, fetch));
  for (const std::size_t index : term.member_indexes) AddToParityRow(parity, row, index, data);
  co_return Status();
}

// Removes the readable members from the rows of a group. The other row's parity is fetched only
// once a member has failed, but its sum is kept from the start, so no member is fetched twice.
class GroupDecoder {
 public:
  GroupDecoder(const ParityGroup& group, ByteVector parity, const ReconstructionSources& sources)
      : group_(group), sources_(sources), row_(GetParityRow(group.id, sources.parity_count)) {
    if (sources.parity_count == 2 && sources.fetch_other_row) rows_[1 - row_].resize(parity.size());
    rows_[row_] = std::move(parity);
  }

  void RemoveData(std::size_t member_index, std::size_t offset, ByteView data) {
    for (std::size_t row = 0; row < rows_.size(); ++row) {
      if (!rows_[row].empty())
        AddToParityRow(std::span(rows_[row]).subspan(offset), row, member_index, data);
    }
  }

  Task<Status> RemoveMember(std::size_t member_index) {
    const Result<ByteVector> data =
        co_await FetchMember(group_.members[member_index], sources_.fetch);
    if (data.ok()) {
      RemoveData(member_index, 0, *data);
      co_return Status();
    }
    MergeError(error_, data.status());
    ByteVector& other_row = rows_[1 - row_];
    if (erased_index_ || other_row.empty() || error_.code() == ESTALE) co_return error_;
    erased_index_ = member_index;
    const Result<ByteVector> parity = co_await sources_.fetch_other_row(GetOtherRowId(group_.id));
    if (!parity.ok()) {
      if (parity.status().code() != ENOENT) MergeError(error_, parity.status());
      co_return error_;
    }
    if (parity->size() != other_row.size()) {
      co_return MakeError(EIO, "the rows of group={} have sizes {} and {}", group_.id,
                          other_row.size(), parity->size());
    }
    XorInto(other_row, *parity);
    co_return Status();
  }

  // Call it once, after every other member has been removed without an error.
  ByteVector SolveMember(std::size_t member_index) {
    return erased_index_ ? SolveTwoErasures(rows_[0], rows_[1], member_index, *erased_index_)
                         : SolveOneErasure(std::move(rows_[row_]), row_, member_index);
  }

 private:
  const ParityGroup& group_;
  const ReconstructionSources& sources_;
  std::size_t row_;
  std::array<ByteVector, kMaxParityCount> rows_;  // Empty if the row is not available.
  std::optional<std::size_t> erased_index_;
  Status error_;
};

}  // namespace

void MergeError(Status& merged, const Status& error) {
  if (merged.ok() || merged.code() == ENOENT || error.code() == ESTALE ||
      (merged.code() == EIO && !IsLossError(error))) {
    merged = error;
  }
}

Status CheckFragmentData(const Fragment& fragment, ByteView data) {
  if (data.size() == fragment.GetSize() && ComputeCrc32c(data) == fragment.crc) return {};
  return MakeError(EIO, "data of size={} does not match the fragment with home={} and offset={}",
                   data.size(), fragment.home, fragment.extents.front().offset);
}

const GroupMember* FindMember(const ParityGroup& group, const FragmentKey& key) {
  const auto found = std::ranges::find(
      group.members, key, [](const GroupMember& member) { return member.fragment.GetKey(); });
  return found != group.members.end() ? &*found : nullptr;
}

Task<Status> AddTermsToRow(EventLoop& loop, std::span<const RowTerm> terms, std::size_t row,
                           std::size_t concurrency, const FragmentFetcher& fetch,
                           MutableByteView parity) {
  TaskGroup fetches(loop);
  for (const RowTerm& term : terms) {
    SF_CO_RETURN_IF_ERROR(co_await fetches.Wait(concurrency - 1));
    fetches.Spawn(AddTermToRow(term, row, fetch, parity));
  }
  co_return co_await fetches.Wait();
}

Task<Result<ByteVector>> ReconstructFragment(EventLoop& loop, const Fragment& fragment,
                                             const ParityGroup& group, ByteVector parity,
                                             const ReconstructionSources& sources) {
  const FragmentKey key = fragment.GetKey();
  const GroupMember* target = FindMember(group, key);
  if (target == nullptr) {
    co_return MakeError(ENOENT, "group={} has no member with home={} and offset={}", group.id,
                        key.home, key.offset);
  }
  const auto target_index = static_cast<std::size_t>(target - group.members.data());
  GroupDecoder decoder(group, std::move(parity), sources);
  std::vector<std::size_t> indexes_to_fetch;
  for (std::size_t index = 0; index < group.members.size(); ++index) {
    if (index == target_index) continue;
    std::vector<MutableByteView> buffers;
    if (sources.find_local_member)
      buffers = co_await sources.find_local_member(group.members[index].fragment);
    if (buffers.empty()) indexes_to_fetch.push_back(index);
    for (std::size_t offset = 0; const ByteView buffer : buffers) {
      decoder.RemoveData(index, offset, buffer);
      offset += buffer.size();
    }
  }
  if (sources.admit_fetches) {
    std::vector<GroupMember> members;
    members.reserve(indexes_to_fetch.size());
    for (const std::size_t index : indexes_to_fetch) members.push_back(group.members[index]);
    SF_CO_RETURN_IF_ERROR(sources.admit_fetches(members));
  }
  TaskGroup fetches(loop);
  for (const std::size_t index : indexes_to_fetch) {
    SF_CO_RETURN_IF_ERROR(co_await fetches.Wait(sources.fetch_concurrency - 1));
    fetches.Spawn(decoder.RemoveMember(index));
  }
  SF_CO_RETURN_IF_ERROR(co_await fetches.Wait());
  ByteVector data = decoder.SolveMember(target_index);
  data.resize(fragment.GetSize());
  SF_CO_RETURN_IF_ERROR(CheckFragmentData(fragment, data));
  co_return data;
}

Task<Status> CallHolders(EventLoop& loop, const std::vector<ServerId>& servers,
                         const Fragment& fragment, bool trusts_hint,
                         const Function<Task<Status>(ServerId)>& ask) {
  Status error = MakeError(ENOENT, "no parity group has the fragment");
  bool is_found = false;
  Condition attempt_ended(loop);
  const auto record_outcome = [&](const Status& status) {
    is_found |= status.ok();
    if (!status.ok() && status.code() != ENOENT) MergeError(error, status);
    attempt_ended.NotifyAll();
  };
  std::vector<ServerId> asked = {fragment.home};
  bool is_hint_wrong = false;
  const std::array hints = {fragment.holder_hint, fragment.second_holder_hint};
  for (const ServerId hint : hints) {
    if (std::ranges::count(servers, hint) == 0 || std::ranges::count(asked, hint) != 0) continue;
    asked.push_back(hint);
    const Status status = co_await ask(hint);
    if (status.ok()) co_return status;
    is_hint_wrong |= status.code() == ENOENT;
    record_outcome(status);
  }
  if (trusts_hint && !is_hint_wrong) co_return error;
  TaskScope attempts;
  for (const ServerId server : servers) {
    if (std::ranges::count(asked, server) == 0) attempts.Spawn(ask(server), record_outcome);
  }
  while (!is_found && attempts.size() != 0) co_await attempt_ended.Wait();
  co_return is_found ? Status() : error;
}

}  // namespace stripeflow
