#include "client/read/read_flow.h"

#include <algorithm>

#include "client/connections/client_flow.h"
#include "client/size/file_size.h"

namespace stripeflow::client {
namespace {

// Internal: the home has not applied a truncate that the size reflects.
constexpr int kLaggingError = EINPROGRESS;
constexpr int kChecksumError = EBADMSG;
constexpr int kMaxChecksumErrorCount = 3;
constexpr Duration kMinQueueDelay = 100ms;

// One attempt of a read flow. The share's buffer is posted from the start, so the request carries
// all credits, and payloads are received straight into it.
class ReadFlow final : public ClientFlow {
 public:
  ReadFlow(ServerRequest& request, ReadSlice& slice, ReadShare& share)
      : ClientFlow(request, slice.call.servers().read_loads()),
        slice_(slice),
        share_(share),
        chunk_size_(slice.call.GetChunkSize()) {}

  Task<Status> Run(ReadMode mode) {
    share_.pieces.clear();
    share_.referrals.clear();
    ReadWindowSelector& windows = call().servers().read_windows();
    const TimePoint start_time = call().loop().Now();
    const FlowKind kind = windows.ChooseKind(share_.buffer.size(), start_time);
    const FlowWindow::Permit permit = co_await link().AcquireFlowPermit(kind, slice_.start_time);
    slice_.call.engine().write_confirmer.SendConfirmations(link().id());
    ReadRequest message{.extents = share_.extents,
                        .prefers_referrals = mode == ReadMode::kReferrals,
                        .allows_bypass = mode == ReadMode::kDirectUnlessSlow,
                        .is_sequential = slice_.is_sequential,
                        .call_end = slice_.call_end};
    message.credit_count = DivideRoundingUp(share_.buffer.size(), chunk_size_);
    Status status = co_await Open(message, slice_.start_time);
    // A read may also have waited for something else than a queue, such as a catch-up.
    if (status.ok() && chunk_.load.queue_delay_us * 1us >= kMinQueueDelay)
      windows.RecordRead(link().id(), start_time, call().loop().Now());
    co_return status;
  }

 private:
  PayloadBuffers GetPayloadBuffers(const Frame& frame) override {
    if (Status status = BeginChunk(frame); !status.ok()) {
      Fail(std::move(status));
      return {};
    }
    PayloadBuffers buffers;
    for (const ReadPiece& piece : chunk_.pieces) {
      const PayloadBuffers range = share_.buffer.GetRange(piece.flow_offset, piece.size);
      buffers.insert(buffers.end(), range.begin(), range.end());
    }
    return buffers;
  }

  Status HandleFrame(const Frame& frame) override {
    if (frame.payload_size == 0) SF_RETURN_IF_ERROR(BeginChunk(frame));
    std::uint32_t expected_crc = 0;
    for (const ReadPiece& piece : chunk_.pieces) {
      expected_crc = CombineCrc32c(expected_crc, piece.crc, piece.size);
    }
    if (frame.payload_crc != expected_crc) {
      return MakeError(kChecksumError, "received {} bytes with a wrong checksum",
                       frame.payload_size);
    }
    if (slice_.IsPrivate(share_))
      std::ranges::copy(chunk_.pieces, std::back_inserter(share_.pieces));
    std::ranges::move(chunk_.referrals, std::back_inserter(share_.referrals));
    call().RecordProgress();
    chunk_offset_ = GetChunkEnd();
    if (chunk_offset_ == share_.buffer.size()) Succeed();
    return {};
  }

  std::size_t GetChunkEnd() const {
    return std::min(chunk_offset_ + chunk_size_, share_.buffer.size());
  }

  // Decodes and checks the chunk's descriptor, and zeroes its holes.
  Status BeginChunk(const Frame& frame) {
    if (frame.type != ReadData::kType) {
      return MakeError(EPROTO, "unexpected message type={} in a read flow", frame.type);
    }
    SF_ASSIGN_OR_RETURN(chunk_, Decode<ReadData>(frame.body));
    RecordLoad(chunk_.load);
    call().known_size().Merge(chunk_.truncate_revision, 0);
    const bool is_lagging = chunk_.truncate_revision < slice_.truncate_revision;
    if (is_lagging || chunk_.overlapping_truncate_revision > slice_.truncate_revision) {
      return {is_lagging ? kLaggingError : kTruncatedError,
              "the file was truncated during the read"};
    }
    SF_ASSIGN_OR_RETURN(const std::vector<Extent> ranges, ListDataRanges(frame.payload_size));
    if (!chunk_.referrals.empty()) slice_.ExpectReconstructions();
    if (chunk_offset_ == 0) slice_.StageIfNeeded(share_);
    std::uint64_t offset = chunk_offset_;
    for (const Extent& range : ranges) {
      if (range.offset < offset || range.end() > GetChunkEnd()) {
        return MakeError(EPROTO, "range with flow_offset={} and size={} is outside [{}, {})",
                         range.offset, range.size, offset, GetChunkEnd());
      }
      ZeroRange(offset, range.offset);
      offset = range.end();
    }
    ZeroRange(offset, GetChunkEnd());
    return {};
  }

  // Returns the ranges of the pieces and referrals, by flow offset.
  Result<std::vector<Extent>> ListDataRanges(std::uint64_t payload_size) const {
    std::vector<Extent> ranges;
    std::uint64_t piece_size_sum = 0;
    for (const ReadPiece& piece : chunk_.pieces) {
      ranges.push_back({piece.flow_offset, piece.size});
      piece_size_sum += piece.size;
    }
    if (piece_size_sum != payload_size) {
      return MakeError(EPROTO, "payload_size={} differs from the pieces' size={}", payload_size,
                       piece_size_sum);
    }
    for (const ReadReferral& referral : chunk_.referrals) {
      const Fragment& fragment = referral.entry.fragment;
      if (!ValidateFragment(fragment, chunk_size_).ok() ||
          std::uint64_t{referral.fragment_offset} + referral.size > fragment.GetSize()) {
        return MakeError(EPROTO, "referral at flow_offset={} is malformed", referral.flow_offset);
      }
      ranges.push_back({referral.flow_offset, referral.size});
    }
    std::ranges::sort(ranges, {}, &Extent::offset);
    return ranges;
  }

  void ZeroRange(std::size_t start, std::size_t end) const {
    for (const MutableByteView hole : share_.buffer.GetRange(start, end - start)) {
      std::ranges::fill(hole, std::byte{0});
    }
  }

  ReadSlice& slice_;
  ReadShare& share_;
  std::size_t chunk_size_;
  std::size_t chunk_offset_ = 0;
  ReadData chunk_;
};

}  // namespace

Task<Status> ReadFromHome(ReadSlice& slice, ReadShare& share, ReadMode mode) {
  ServerRequest request(slice.call, share.home, "data");
  for (int checksum_error_count = 0;;) {
    ReadFlow flow(request, slice, share);
    Status status = co_await flow.Run(mode);
    if (status.ok()) co_return status;
    if (status.code() == kLaggingError) {
      SF_CO_RETURN_IF_ERROR(
          co_await ApplyTruncates(slice.call, share.home, slice.truncate_revision));
      continue;
    }
    if (status.code() == kChecksumError) {
      const bool is_final = ++checksum_error_count == kMaxChecksumErrorCount;
      status = Status(is_final ? EIO : kRetryError, status.message());
    }
    SF_CO_RETURN_IF_ERROR(co_await request.WaitForRetry(status));
  }
}

}  // namespace stripeflow::client
