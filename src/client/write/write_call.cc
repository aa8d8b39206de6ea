#include "client/write/write_call.h"

#include "base/scope_exit.h"
#include "client/connections/server_request.h"
#include "client/size/file_size.h"
#include "client/slicer.h"
#include "client/write/append_versions.h"
#include "client/write/commit_writer.h"
#include "client/write/early_parity.h"
#include "client/write/handoff.h"
#include "client/write/mode_change.h"
#include "client/write/parity_writer.h"
#include "client/write/slice_commit.h"
#include "client/write/write_slice.h"
#include "protocol/shard_map.h"

namespace stripeflow::client {
namespace {

Task<Status> WriteData(WriteSlice& slice, PendingShare& share) {
  const StagingLimiter::Charge charge =
      slice.ChargeStaging(share.home, StagingLimiter::Role::kHome);
  co_return co_await WriteShare(slice, share);
}

Task<Status> ProtectGroup(WriteSlice& slice, PendingGroup& group,
                          std::optional<TimePoint> early_request_time) {
  if (early_request_time) {
    const bool is_stored = co_await TryWriteParityEarly(slice, group, *early_request_time);
    if (is_stored) co_return Status();
  }
  if (!slice.is_durable) co_await slice.became_durable.Wait();
  const StagingLimiter::Charge charge =
      slice.ChargeStaging(group.rows[0].holder, StagingLimiter::Role::kHolder);
  co_return co_await WriteParity(slice, group);
}

Task<Status> FetchBufferedGrant(Call& call, ServerId home, std::uint64_t end_offset,
                                BufferedGrant& grant) {
  const BufferedVersionRequest request{call.file(), end_offset};
  SF_CO_ASSIGN_OR_RETURN(grant, co_await CallServer(call, home, "version request", request));
  RecordModeAge(call, grant.grant.mode_age_us);
  co_return Status();
}

Task<Status> FetchGrant(Call& call, ServerId home, std::uint64_t end_offset, GrantMap& grants) {
  SF_CO_ASSIGN_OR_RETURN(grants[home], co_await FetchVersion(call, home, end_offset));
  co_return Status();
}

class WriteCall {
 public:
  // `extents` are normalized and not empty. With `grants`, the caller has ordered the write
  // after the earlier truncates.
  WriteCall(Call& call, const std::vector<WriteExtent>& extents, BufferAccess access,
            GrantMap grants = {})
      : call_(call),
        access_(access),
        grants_(std::move(grants)),
        slicer_(call, extents),
        order_(call.engine().write_order, call.file(), extents,
               /*is_append=*/!grants_.empty()),
        total_size_(GetTotalSize(extents)),
        tasks_(call.loop()) {
    const Layout& layout = call.layout();
    mark_.end = GetEnd(extents.back());
    mark_.home = layout.servers[layout.GetStripeIndex(mark_.end - 1)];
  }

  // Call it before Run.
  void UseVersions(const WriteVersions& versions) {
    order_.SetStartTime(versions.start_time);
    for (const auto& [home, reply] : versions.grants) grants_[home] = reply.grant;
    for (const auto& [home, end] : versions.end_offsets) {
      if (home != mark_.home) AddOtherMark({home, grants_.at(home).mark_version, end});
    }
  }

  // Call it after Run. A new version would order buffered writes after later ones, so they are
  // never written again. Appends avoid them instead, for as long as their homes remember them.
  Task<Status> CheckNotReplaced(const WriteVersions& versions) {
    const bool has_same_homes = std::ranges::all_of(grants_, [&](const auto& entry) {
      const auto identity = call_.servers().GetLink(entry.first).channel().GetIdentity();
      return identity && identity->incarnation == GetIncarnation(entry.second.version);
    });
    const auto is_remembered = [&](Duration lifetime) {
      return has_same_homes && call_.loop().Now() - versions.start_time < lifetime * 7 / 8;
    };
    if (is_remembered(kBufferedWriteLifetime)) co_return Status();
    if (is_remembered(call_.servers().GetSettings().GetVersionLifetime()))
      order_.IgnoreReplacements();
    if (order_.may_have_missed_appends()) {
      SF_CO_ASSIGN_OR_RETURN(const bool may_be_replaced,
                             co_await MayHaveLaterAppend(call_, grants_));
      if (may_be_replaced) order_.MarkAllAppended();
    }
    if (order_.ListAppendedParts().empty()) co_return Status();
    co_return Status(
        EIO, "another mount's append or mapping may have replaced the data while it was delayed");
  }

  Task<Status> Run() {
    SF_CO_RETURN_IF_ERROR(co_await call_.servers().LoadView(call_.deadline()));
    WriteConfirmer& confirmer = call_.engine().write_confirmer;
    confirmer.BeginWrite();
    const ScopeExit end_write([&] { confirmer.EndWrite(); });
    WritePacer& pacer = call_.engine().write_pacer;
    const bool is_paced = grants_.empty() && total_size_ <= WritePacer::kMaxWriteSize;
    if (is_paced) co_await pacer.WaitForStart();
    const TimePoint start_time = call_.loop().Now();
    RecordKnownVersions();
    const auto write_slice = [this] { return call_.RunWithinVersionLifetime(WriteNextSlice()); };
    const Status status = co_await slicer_.RunSlices(tasks_, write_slice);
    SF_CHECK(!status.ok() || durable_size_ == total_size_);  // I16
    if (!status.ok()) co_return status;
    if (is_paced) pacer.RecordEnd(call_.loop().Now() - start_time);
    co_return co_await call_.write_time_check().LogAgainIfHidden(mark_);
  }

  // Await it after Run.
  Task<Result<std::vector<WriteExtent>>> FindAppendedParts() {
    if (order_.may_have_missed_appends()) {
      const AppendStateRequest request{call_.file()};
      SF_CO_ASSIGN_OR_RETURN(const AppendStateReply state,
                             co_await call_.engine().meta.Call(request, call_.deadline()));
      if (state.may_have_appends) order_.MarkAllAppended();
    }
    co_return order_.ListAppendedParts();
  }

  Task<> WaitForPredecessors() const { return order_.WaitForPredecessors(); }

  bool MayOverlapReplacement() const {
    return order_.has_seen_replacement() || order_.may_have_missed_appends();
  }

 private:
  struct KnownVersion {
    ServerId home = 0;
    Version version = 0;
  };

  bool IsLastByteTaken(const Share<WriteExtent>& share) const {
    return share.home() == mark_.home && share.remaining_size() == 0;
  }

  // A single flow carries the size mark, so it takes one commit where two flows would take two.
  std::size_t GetFlowChunkCount(const Share<WriteExtent>& share) const {
    const std::size_t count = call_.GetFlowChunkCount();
    const std::size_t merged_count = std::min<std::size_t>(2 * count, kMaxFlowChunkCount);
    const bool is_single_flow = !call_.has_parity() && share.remaining_size() == total_size_ &&
                                total_size_ <= merged_count * call_.GetChunkSize();
    return is_single_flow ? merged_count : count;
  }

  Task<Status> WriteNextSlice() {
    if (const auto& view = call_.engine().meta.cached_view()) {
      SF_CO_RETURN_IF_ERROR(CheckEnoughServersRemain(*view, call_.file(), call_.layout()));
    }
    WriteSlice slice(call_, access_);
    slice.shares.reserve(slicer_.shares().size());
    const PendingShare* last_share = nullptr;
    slicer_.TakeSlice([&](Share<WriteExtent>& source) {
      slice.AddShare(source, GetFlowChunkCount(source));
      if (!grants_.empty()) slice.shares.back().AcceptGrant(grants_.at(source.home()));
      if (IsLastByteTaken(source)) last_share = &slice.shares.back();
    });
    std::optional<WriteBatcher::Entry> batch_entry;
    if (call_.has_parity() && slice.size == total_size_ && WriteBatcher::IsSmall(slice)) {
      batch_entry.emplace(call_.engine().write_batcher, slice);
    }
    const bool is_batched = batch_entry && batch_entry->is_batched();
    if (call_.has_parity()) {
      if (!is_batched) slice.PlanParity();
    } else if (slice.shares[0].size == total_size_) {
      slice.shares[0].mark_end = mark_.end;
    }
    if (access_ == BufferAccess::kShared) co_await slice.ReserveStaging();

    const ScopeExit record_failure([&] {
      if (!slice.is_durable) RecordFailure(slice);
    });
    TaskGroup steps(call_.loop());
    for (PendingShare& share : slice.shares) steps.Spawn(WriteData(slice, share));
    // The requests leave first, so that the checksums and parity overlap their round trip.
    co_await YieldToLoop(call_.loop());
    slice.Seal();
    TaskGroup protection(call_.loop());
    const std::optional<TimePoint> early_request_time = PlanEarlyParityRequests(slice);
    for (PendingGroup& group : slice.groups) {
      protection.Spawn(ProtectGroup(slice, group, early_request_time));
    }
    SF_CO_RETURN_IF_ERROR(co_await steps.Wait());
    slice.is_durable = true;
    slice.became_durable.NotifyAll();
    if (!slice.groups.empty()) {
      call_.engine().data_latency.AddSample(call_.loop().Now() - slice.start_time);
    }
    for (const PendingShare& share : slice.shares) AddShareMark(share, &share == last_share);
    if (is_batched) protection.Spawn(batch_entry->Commit(TakeMarks()));
    call_.statistics().written_byte_count += slice.size;
    SF_CO_RETURN_IF_ERROR(co_await protection.Wait());
    if (!is_batched) {
      std::vector<SizeMark> marks;
      if (durable_size_ + slice.size == total_size_) marks = TakeMarks();
      SF_CO_RETURN_IF_ERROR(co_await CommitSlice(slice, std::move(marks)));
    }
    if (call_.has_parity()) ConfirmSlice(slice);
    AddDurableBytes(slice.size);
    co_return Status();
  }

  // A share sends no data before it has its version (I6).
  void RecordFailure(const WriteSlice& slice) {
    for (const PendingShare& share : slice.shares) {
      if (share.grant)
        call_.engine().notice_waiter.RecordFailedWrite(call_.servers(), call_.file(), share.home);
    }
  }

  void ConfirmSlice(const WriteSlice& slice) {
    for (const PendingShare& share : slice.shares) {
      for (const PendingFragment& fragment : share.fragments) {
        call_.engine().write_confirmer.AddFragment(call_.file(), fragment.member.fragment.GetKey());
      }
    }
  }

  // Every version that a home issues from now on is higher. Its earlier incarnations have ended
  // (I12).
  void RecordKnownVersions() {
    const auto& view = call_.engine().meta.cached_view();
    known_versions_.reserve(slicer_.shares().size());
    for (const auto& share : slicer_.shares()) {
      const ServerInfo* server = view ? view->FindServer(share.home()) : nullptr;
      const Version first_version = MakeStamp(server != nullptr ? server->incarnation : 0, 0);
      const Version granted_version = call_.servers().GetLink(share.home()).known_version();
      known_versions_.push_back({share.home(), std::max(first_version, granted_version)});
    }
  }

  void AddOtherMark(const SizeMark& mark) { other_marks_.Merge({.marks = {mark}}); }

  // `share` is acknowledged. A truncate can spare it and cut the last byte only if its home has
  // raised `mark_version` since the start of Run. See specs/share_marks.pml.
  void AddShareMark(const PendingShare& share, bool has_last_byte) {
    SF_CHECK(share.grant.has_value());
    const Version mark_version = share.grant->mark_version;
    call_.servers().GetLink(share.home).RecordVersion(share.grant->version);
    if (!has_last_byte) {
      // No truncate lies between an append's versions. A buffered write has a mark for each home.
      if (grants_.empty() &&
          mark_version >
              std::ranges::find(known_versions_, share.home, &KnownVersion::home)->version) {
        AddOtherMark({share.home, mark_version, mark_.end});
      }
      return;
    }
    mark_.version = mark_version;
    writes_mark_ = !share.mark_end;
  }

  // Returns the marks that no record has yet.
  std::vector<SizeMark> TakeMarks() {
    std::vector<SizeMark> marks = std::exchange(other_marks_.marks, {});
    if (std::exchange(writes_mark_, false) || !marks.empty()) marks.push_back(mark_);
    return marks;
  }

  // The marks need a record of their own if the last slices have committed concurrently.
  void AddDurableBytes(std::uint64_t size) {
    durable_size_ += size;
    SF_CHECK(durable_size_ <= total_size_);  // I7
    if (durable_size_ < total_size_) return;
    std::vector<SizeMark> marks = TakeMarks();
    if (!marks.empty()) tasks_.Spawn(WriteSizeMarks(call_, std::move(marks)));
  }

  Call& call_;
  BufferAccess access_;
  GrantMap grants_;  // Empty if the flows take the versions.
  bool writes_mark_ = true;
  Slicer<WriteExtent> slicer_;
  WriteOrder::Entry order_;
  std::uint64_t total_size_;
  std::uint64_t durable_size_ = 0;
  SizeMark mark_;
  // They keep the size if a truncate removes `mark_` but spares other bytes.
  FileState other_marks_;
  std::vector<KnownVersion> known_versions_;  // Before the first request.
  TaskGroup tasks_;
};

// A truncate either precedes the versions, and is then in the size, or follows them and cuts both
// the data and its size mark. See specs/page_life_cycle.pml.
Task<Status> WriteBelowSize(Call& call, std::vector<WriteExtent> extents, BufferAccess access) {
  SF_CO_ASSIGN_OR_RETURN(GrantMap grants, co_await FetchGrants(call, extents));
  SF_CO_RETURN_IF_ERROR(co_await LoadTruncates(call, ListMarkVersions(grants)));
  SF_CO_ASSIGN_OR_RETURN(const KnownSize known, co_await QuerySize(call, GetEnd(extents.back())));
  while (!extents.empty() && extents.back().offset >= known.size) extents.pop_back();
  if (extents.empty()) co_return Status();
  WriteExtent& last = extents.back();
  last.data = last.data.first(std::min(GetEnd(last), known.size) - last.offset);
  SF_CO_RETURN_IF_ERROR(call.CheckFence());
  WriteCall write(call, extents, access, std::move(grants));
  co_return co_await write.Run();
}

Task<Status> WriteAfterAppends(Call& call, std::vector<WriteExtent> extents, BufferAccess access,
                               bool keeps_size) {
  SF_CO_ASSIGN_OR_RETURN(extents, NormalizeWriteExtents(std::move(extents)));
  if (extents.empty()) co_return Status();
  if (keeps_size) SF_CO_RETURN_IF_ERROR(co_await call.servers().LoadView(call.deadline()));
  const auto run_attempt = [&](WriteCall& attempt, const std::vector<WriteExtent>& parts) {
    return keeps_size ? call.RunWithinVersionLifetime(WriteBelowSize(call, parts, access))
                      : attempt.Run();
  };
  WriteCall write(call, extents, access);
  co_await write.WaitForPredecessors();
  SF_CO_RETURN_IF_ERROR(co_await run_attempt(write, extents));
  SF_CO_ASSIGN_OR_RETURN(auto appended_parts, co_await write.FindAppendedParts());
  while (!appended_parts.empty()) {
    const std::vector<WriteExtent> parts = std::exchange(appended_parts, {});
    WriteCall rewrite(call, parts, access);
    SF_CO_RETURN_IF_ERROR(co_await run_attempt(rewrite, parts));
    // A later append sees the first attempt. A replacement does not if an earlier one has hidden
    // it.
    if (!rewrite.MayOverlapReplacement()) break;
    SF_CO_ASSIGN_OR_RETURN(appended_parts, co_await rewrite.FindAppendedParts());
  }
  co_return Status();
}

}  // namespace

Task<Status> RunWrite(Call& call, std::vector<WriteExtent> extents, BufferAccess access) {
  return WriteAfterAppends(call, std::move(extents), access, /*keeps_size=*/false);
}

Task<Status> RunPageWrite(Call& call, std::vector<WriteExtent> extents) {
  return WriteAfterAppends(call, std::move(extents), BufferAccess::kExclusive, /*keeps_size=*/true);
}

Task<Status> RunBufferedWrite(Call& call, std::vector<WriteExtent> extents,
                              const WriteVersions& versions) {
  SF_CO_ASSIGN_OR_RETURN(extents, NormalizeWriteExtents(std::move(extents)));
  if (extents.empty()) co_return Status();
  WriteCall write(call, extents, BufferAccess::kExclusive);
  write.UseVersions(versions);
  SF_CO_RETURN_IF_ERROR(co_await write.Run());
  co_return co_await write.CheckNotReplaced(versions);
}

Task<Result<GrantMap>> FetchGrants(Call& call, const std::vector<WriteExtent>& extents) {
  std::set<ServerId> homes;
  for (const WriteExtent& extent : extents) {
    for (const ServerId home : ListHomes(call.layout(), {extent.offset, extent.data.size()}))
      homes.insert(home);
  }
  GrantMap grants;
  TaskGroup fetches(call.loop());
  for (const ServerId home : homes)
    fetches.Spawn(FetchGrant(call, home, GetEnd(extents.back()), grants));
  SF_CO_RETURN_IF_ERROR(co_await fetches.Wait());
  co_return grants;
}

VersionMap ListMarkVersions(const GrantMap& grants) {
  VersionMap versions;
  for (const auto& [home, grant] : grants) versions[home] = grant.mark_version;
  return versions;
}

Task<Result<WriteVersions>> RunFetchWriteVersions(Call& call, Extent extent) {
  if (extent.offset > kMaxFileSize || extent.size > kMaxFileSize - extent.offset) {
    co_return MakeError(EFBIG, "offset={} and size={} exceed max_file_size={}", extent.offset,
                        extent.size, kMaxFileSize);
  }
  SF_CO_RETURN_IF_ERROR(co_await call.servers().LoadView(call.deadline()));
  const Layout& layout = call.layout();
  WriteVersions versions{.start_time = call.loop().Now()};
  TaskGroup fetches(call.loop());
  for (const ServerId home : ListHomes(layout, extent)) {
    versions.end_offsets[home] = extent.end();
    fetches.Spawn(FetchBufferedGrant(call, home, extent.end(), versions.grants[home]));
  }
  SF_CO_RETURN_IF_ERROR(co_await fetches.Wait());
  SF_CO_RETURN_IF_ERROR(co_await ClearPrivilegeBits(call));
  SF_CO_RETURN_IF_ERROR(call.CheckFence());
  co_return versions;
}

Task<Result<AppendOutcome>> WriteWithGrants(Call& call, const std::vector<WriteExtent>& extents,
                                            const GrantMap& grants,
                                            Function<Status()> check_locks) {
  WriteCall write(call, extents, BufferAccess::kExclusive, grants);
  // The next holder of the lock announces its append after this, so `write` learns of it.
  SF_CO_RETURN_IF_ERROR(check_locks());
  SF_CO_RETURN_IF_ERROR(co_await write.Run());
  SF_CO_ASSIGN_OR_RETURN(const auto appended_parts, co_await write.FindAppendedParts());
  co_return appended_parts.empty() ? AppendOutcome::kWritten : AppendOutcome::kOverlapped;
}

}  // namespace stripeflow::client
