#include "client/fragment_writer.h"

#include "client/write_flow.h"

namespace stripeflow::client {
namespace {

class FragmentFlow final : public WriteFlow {
 public:
  // `share` is set if `fragments` are that whole share, on their way to its home.
  FragmentFlow(ServerRequest& request, std::span<PendingFragment> fragments, PendingShare* share)
      : WriteFlow(request), fragments_(fragments), share_(share) {}

  Task<Result<LogPosition>> Run(TimePoint start_time) {
    WriteRequest message{.chunk_count = static_cast<std::uint32_t>(fragments_.size())};
    for (const PendingFragment& fragment : fragments_) {
      message.byte_count += fragment.member.fragment.GetSize();
    }
    if (share_ != nullptr && share_->mark_end) {
      message.mark = {share_->home, share_->grant.value_or(VersionGrant()).mark_version,
                      *share_->mark_end};
    }
    return Transfer(message, start_time);
  }

 private:
  Status AcceptGrant(const VersionGrant& grant) override {
    if (share_ == nullptr) return {};
    share_->AcceptGrant(grant);
    // The report in Ready counts every earlier request, so clients that decide on it never
    // overfill the home together.
    StragglerDetector& stragglers = call().servers().write_stragglers();
    if (share_->can_hand_off && stragglers.ShouldBypass(share_->home, 0) &&
        !stragglers.StartTrial(share_->home, share_->size)) {
      return {kBypassedError, "the home is slow"};
    }
    share_->has_sent_data = true;
    return {};
  }
  void SendChunk(std::size_t chunk_index) override {
    PendingFragment& fragment = fragments_[chunk_index];
    fragment.Seal();
    Send(FragmentData{fragment.member.fragment}, BorrowPayload(fragment.buffers));
  }

  std::span<PendingFragment> fragments_;
  PendingShare* share_;
};

Task<Result<LogPosition>> SendFragments(WriteSlice& slice, ServerRequest& request,
                                        std::span<PendingFragment> fragments, PendingShare* share) {
  for (;;) {
    FragmentFlow flow(request, fragments, share);
    const Result<LogPosition> position = co_await flow.Run(slice.start_time);
    if (position.ok()) co_return position;
    // The server answers a wrong checksum with kRetryError, and this one would never pass.
    if (position.status().code() == kRetryError) {
      for (const PendingFragment& fragment : fragments) {
        SF_CO_RETURN_IF_ERROR(fragment.CheckUnmodified());
      }
    }
    SF_CO_RETURN_IF_ERROR(co_await request.WaitForRetry(position.status()));
  }
}

Task<Status> WriteToHome(WriteSlice& slice, std::span<PendingFragment> fragments,
                         PendingShare* share) {
  ServerRequest request(slice.call, fragments[0].member.fragment.home, "data");
  SF_CO_ASSIGN_OR_RETURN(const LogPosition position,
                         co_await SendFragments(slice, request, fragments, share));
  for (PendingFragment& fragment : fragments) {
    fragment.member.home_position = position;
    fragment.member.delegate.reset();
  }
  co_return Status();
}

}  // namespace

Task<Status> WriteShareToHome(WriteSlice& slice, PendingShare& share) {
  return WriteToHome(slice, share.fragments, &share);
}

Task<Status> WriteFragmentToHome(WriteSlice& slice, PendingFragment& fragment) {
  return WriteToHome(slice, {&fragment, 1}, nullptr);
}

Task<Status> WriteFragmentToDelegate(WriteSlice& slice, PendingFragment& fragment,
                                     ServerId delegate) {
  ServerRequest request(slice.call, delegate, "handoff", RetryPolicy::kOnlyBusy);
  const std::span<PendingFragment> fragments(&fragment, 1);
  SF_CO_ASSIGN_OR_RETURN(const LogPosition position,
                         co_await SendFragments(slice, request, fragments, nullptr));
  fragment.member.delegate = Dependency{delegate, GetIncarnation(position)};
  co_return Status();
}

}  // namespace stripeflow::client
