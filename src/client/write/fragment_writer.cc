#include "client/write/fragment_writer.h"

#include "client/write/handoff.h"
#include "client/write/mode_change.h"
#include "client/write/write_flow.h"

namespace stripeflow::client {
namespace {

constexpr int kPrivilegeBitsError = ETXTBSY;  // No server sends it.

class FragmentFlow final : public WriteFlow {
 public:
  // `share` is set if `fragments` are that whole share, on their way to its home.
  FragmentFlow(WriteSlice& slice, ServerRequest& request, std::span<PendingFragment> fragments,
               PendingShare* share)
      : WriteFlow(request), slice_(slice), fragments_(fragments), share_(share) {}

  Task<Result<WriteAck>> Run(bool allows_bypass, bool checks_mode) {
    checks_mode_ = checks_mode;
    WriteRequest message{.chunk_count = static_cast<std::uint32_t>(fragments_.size()),
                         .allows_bypass = allows_bypass,
                         .has_version = share_ == nullptr || share_->grant.has_value(),
                         .end_offset = share_ != nullptr ? share_->end_offset : 0};
    for (const PendingFragment& fragment : fragments_) {
      message.byte_count += fragment.member.fragment.GetSize();
    }
    if (share_ != nullptr && share_->mark_end) {
      message.mark = {share_->home, share_->grant.value_or(VersionGrant()).mark_version,
                      *share_->mark_end};
      message.write_time_ns = call().IssueFileTime();
    }
    return Transfer(message, slice_.start_time);
  }

 private:
  Status CheckReady() override {
    if (!checks_mode_ || !MustClearPrivilegeBits(call())) return {};
    return {kPrivilegeBitsError, "the file may have a set-user-ID or set-group-ID bit"};
  }
  void AcceptGrant(const VersionGrant& grant) override {
    RecordModeAge(call(), grant.mode_age_us);  // It may be from a Bypass.
    if (share_ != nullptr) share_->AcceptGrant(grant);
  }
  void SendChunk(std::size_t chunk_index) override {
    slice_.Seal();
    const PendingFragment& fragment = fragments_[chunk_index];
    Send(FragmentData{fragment.member.fragment}, BorrowPayload(fragment.buffers));
  }

  WriteSlice& slice_;
  std::span<PendingFragment> fragments_;
  PendingShare* share_;
  bool checks_mode_ = false;
};

Task<Result<WriteAck>> SendFragments(WriteSlice& slice, ServerRequest& request,
                                     std::span<PendingFragment> fragments, PendingShare* share,
                                     bool allows_bypass) {
  // Bits that are set after one lookup are concurrent with the write.
  for (bool checks_mode = true;;) {
    FragmentFlow flow(slice, request, fragments, share);
    const Result<WriteAck> ack = co_await flow.Run(allows_bypass, checks_mode);
    if (ack.ok()) co_return ack;
    if (ack.status().code() == kPrivilegeBitsError && std::exchange(checks_mode, false)) {
      SF_CO_RETURN_IF_ERROR(co_await ClearPrivilegeBits(slice.call));
      continue;
    }
    SF_CO_RETURN_IF_ERROR(co_await request.WaitForRetry(ack.status()));
  }
}

Task<Status> WriteToHomeDisk(WriteSlice& slice, std::span<PendingFragment> fragments,
                             PendingShare* share, bool allows_bypass) {
  ServerRequest request(slice.call, fragments[0].member.fragment.home, "data");
  SF_CO_ASSIGN_OR_RETURN(const WriteAck ack,
                         co_await SendFragments(slice, request, fragments, share, allows_bypass));
  for (PendingFragment& fragment : fragments) {
    fragment.member.home_position = ack.position;
    fragment.member.delegate.reset();
  }
  co_return Status();
}

// The shard may move between its server and an acting owner at any step.
Task<Status> WriteToHome(WriteSlice& slice, std::span<PendingFragment> fragments,
                         PendingShare* share, bool allows_bypass) {
  Call& call = slice.call;
  for (int fence_count = 0;; ++fence_count) {
    if (!call.servers().IsActing(fragments[0].member.fragment.home)) {
      Status status = co_await WriteToHomeDisk(slice, fragments, share, allows_bypass);
      if (status.code() != kNoDiskError) co_return status;
    }
    Status status = co_await WriteForActingOwner(slice, fragments, share);
    if (status.code() != kFencedError) co_return status;
    call.RecordFailover(status);
    call.servers().RefreshView();
    co_await SleepFor(call.loop(), ComputeBackoff(call.loop(), fence_count));
  }
}

}  // namespace

Task<Status> WriteShareToHome(WriteSlice& slice, PendingShare& share, bool allows_bypass) {
  return WriteToHome(slice, share.fragments, &share, allows_bypass);
}

Task<Status> WriteFragmentToHome(WriteSlice& slice, PendingFragment& fragment) {
  return WriteToHome(slice, {&fragment, 1}, nullptr, /*allows_bypass=*/false);
}

Task<Status> WriteFragmentToDelegate(WriteSlice& slice, PendingFragment& fragment,
                                     ServerId delegate, bool allows_bypass) {
  ServerRequest request(slice.call, delegate, "handoff", RetryPolicy::kOnlyBusy);
  const std::span<PendingFragment> fragments(&fragment, 1);
  SF_CO_ASSIGN_OR_RETURN(const WriteAck ack,
                         co_await SendFragments(slice, request, fragments, nullptr, allows_bypass));
  fragment.member.delegate = Dependency{delegate, GetIncarnation(ack.position)};
  fragment.delegate_position = ack.position;
  co_return Status();
}

}  // namespace stripeflow::client
