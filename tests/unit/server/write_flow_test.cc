#include "protocol/commit_messages.h"
#include "unit/server/server_fixture.h"

namespace stripeflow {
namespace {

class WriteFlowTest : public ServerFixture {
 protected:
  void SetUp() override { StartCluster(); }

  // Returns the outcome of a one-chunk flow whose descriptor `modify` has changed.
  template <typename Modifier>
  int WriteModifiedFragment(Modifier modify) {
    RawStream stream(client_.channel());
    const Ready ready = OpenWrite(stream, MakeWriteRequest(file_, 3));
    Fragment fragment = MakeFragment(ready.grant.version, 0, "new");
    modify(fragment);
    stream.Send(FragmentData{fragment}, MakePayload("new"));
    return Run(stream.Receive<WriteAck>()).status().code();
  }
};

TEST_F(WriteFlowTest, AcknowledgedDataAndSizeSurvivePowerLoss) {
  const std::string data = GenerateData(40 * kTestChunkSize + 123);
  Write(5, data);
  CutServerPower();
  ASSERT_TRUE(StartServer().ok());
  EXPECT_EQ(GetSize(), 5 + data.size());
  EXPECT_TRUE(Read(5, data.size()) == data);
}

TEST_F(WriteFlowTest, IdleServerGrantsWithinOneRoundTrip) {
  Write(0, "x");
  RawStream stream(client_.channel());
  const TimePoint start_time = simulator_.Now();
  OpenWrite(stream, MakeWriteRequest(file_, 1));
  EXPECT_LT(simulator_.Now() - start_time, 10 * simulator_.fabric().options().max_delay);
}

TEST_F(WriteFlowTest, FlowHoldsAtMostOneRing) {
  RawStream stream(client_.channel());
  const Ready ready = OpenWrite(stream, MakeWriteRequest(file_, 100 * kTestChunkSize));
  simulator_.RunFor(5s);
  EXPECT_EQ(ready.credit_count, kDefaultRingDepth);
  EXPECT_FALSE(stream.has_frame());
  EXPECT_EQ(GetStatus().writes.buffer_used_bytes, kDefaultRingDepth * kTestChunkSize);
}

TEST_F(WriteFlowTest, CancelAndDisconnectReleaseBuffers) {
  RawStream cancelled(client_.channel());
  OpenWrite(cancelled, MakeWriteRequest(file_, 4 * kTestChunkSize));
  RawClient& other = AddClient();
  RawStream disconnected(other.channel());
  OpenWrite(disconnected, MakeWriteRequest(file_, 4 * kTestChunkSize));
  cancelled.Send(Cancel{});
  other.channel().Disconnect("test");
  simulator_.RunFor(10ms);
  EXPECT_EQ(GetStatus().writes.buffer_used_bytes, 0U);
  EXPECT_EQ(GetStatus().writes.active_count, 0U);
}

TEST_F(WriteFlowTest, AbandonedFlowExpiresAtItsTimeout) {
  RawStream stream(client_.channel());
  WriteRequest request = MakeWriteRequest(file_, 1);
  request.timeout_ms = 2000;
  OpenWrite(stream, request);
  EXPECT_EQ(Run(stream.Receive<WriteAck>()).status().code(), ETIMEDOUT);
  EXPECT_EQ(GetStatus().writes.buffer_used_bytes, 0U);
}

TEST_F(WriteFlowTest, DataWithoutFlowClosesOnlyThatConnection) {
  RawStream stream(AddClient().channel());
  stream.SendFragment(MakeStamp(1, 1), 0, "bad");
  EXPECT_TRUE(IsConnectionError(Run(stream.Receive<WriteAck>()).status()));
  Write(3, "good");
  EXPECT_EQ(Read(0, 7), std::string("\0\0\0good", 7));
}

TEST_F(WriteFlowTest, DataBeyondCreditsClosesConnection) {
  drive_.options().min_latency = drive_.options().max_latency = 1s;
  RawStream stream(client_.channel());
  const Ready ready = OpenWrite(stream, MakeWriteRequest(file_, 20 * kTestChunkSize));
  for (std::uint32_t index = 0; index <= ready.credit_count; ++index) {
    stream.SendFragment(ready.grant.version, index, "x");
  }
  EXPECT_TRUE(IsConnectionError(Run(stream.Receive<Credit>()).status()));
}

TEST_F(WriteFlowTest, OversizedChunkClosesConnection) {
  RawStream stream(client_.channel());
  const Ready ready = OpenWrite(stream, MakeWriteRequest(file_, 1));
  stream.SendFragment(ready.grant.version, 0, GenerateData(kTestChunkSize + 1));
  EXPECT_TRUE(IsConnectionError(Run(stream.Receive<WriteAck>()).status()));
}

TEST_F(WriteFlowTest, InvalidFragmentsAreNotStored) {
  Write(0, "old");
  EXPECT_EQ(WriteModifiedFragment([](Fragment& fragment) { ++fragment.crc; }), kRetryError);
  EXPECT_EQ(WriteModifiedFragment([](Fragment& fragment) { ++fragment.version; }), EINVAL);
  EXPECT_EQ(WriteModifiedFragment([](Fragment& fragment) { fragment.version = 0; }), EINVAL);
  EXPECT_EQ(WriteModifiedFragment([](Fragment& fragment) { fragment.tag = 1; }), EINVAL);
  EXPECT_EQ(WriteModifiedFragment([](Fragment& fragment) { fragment.extents.clear(); }), EINVAL);
  EXPECT_EQ(WriteModifiedFragment([](Fragment& fragment) { ++fragment.extents[0].size; }), EINVAL);
  EXPECT_EQ(Read(0, 3), "old");
  EXPECT_EQ(GetStatus().writes.buffer_used_bytes, 0U);
}

TEST_F(WriteFlowTest, InvalidRequestsAreRefused) {
  const auto get_error_code = [&](const WriteRequest& request) {
    return Run(client_.Write(request, 0, "x")).status().code();
  };
  EXPECT_EQ(get_error_code({.file = file_, .chunk_count = 0}), EINVAL);
  EXPECT_EQ(get_error_code({.file = file_, .chunk_count = kMaxFlowChunkCount + 1}), EINVAL);
  EXPECT_EQ(get_error_code({.file = file_, .chunk_count = 1, .byte_count = 1U << 30}), EINVAL);
  EXPECT_EQ(get_error_code({.file = file_, .chunk_count = 1, .mark = {{.home = 1}}}), EINVAL);
  EXPECT_EQ(get_error_code({.file = file_, .chunk_count = 1, .mark = {{.end = ~0UL}}}), EFBIG);
}

TEST_F(WriteFlowTest, LateDataOfEarlierVersionChangesNothing) {
  RawStream delayed(AddClient().channel());
  const Ready ready = OpenWrite(delayed, MakeWriteRequest(file_, 5));
  Write(1, "NEW");
  delayed.SendFragment(ready.grant.version, 0, "older");
  ASSERT_TRUE(Run(delayed.Receive<WriteAck>()).ok());
  EXPECT_EQ(Read(0, 5), "oNEWr");
}

TEST_F(WriteFlowTest, VersionsIncreaseAcrossCrashWithoutAnyRecord) {
  const Version old_version = Run(client_.Call(VersionRequest{file_}))->version;
  CutServerPower();
  ASSERT_TRUE(StartServer().ok());
  Write(0, "new");
  RawStream retry(client_.channel());
  EXPECT_GT(OpenWrite(retry, MakeWriteRequest(file_, 3)).grant.version, old_version);
  retry.SendFragment(old_version, 0, "old");
  ASSERT_TRUE(Run(retry.Receive<WriteAck>()).ok());
  EXPECT_EQ(Read(0, 3), "new");
}

TEST_F(WriteFlowTest, VersionExpiresOnlyAfterItsLifetime) {
  const Version version = Run(client_.Call(VersionRequest{file_}))->version;
  const auto use_version = [&](Fragment& fragment) { fragment.version = version; };
  simulator_.RunFor(kTestVersionLifetime);
  EXPECT_EQ(WriteModifiedFragment(use_version), 0);
  simulator_.RunFor(kTestVersionLifetime / 2);
  EXPECT_EQ(WriteModifiedFragment(use_version), ETIMEDOUT);
  CutServerPower();
  ASSERT_TRUE(StartServer().ok());
  EXPECT_EQ(WriteModifiedFragment(use_version), ETIMEDOUT);
}

TEST_F(WriteFlowTest, UnfinishedFlowDoesNotExtendFile) {
  RawStream stream(client_.channel());
  WriteRequest request = MakeWriteRequest(file_, 2 * kTestChunkSize);
  request.mark = SizeMark{.end = 2 * kTestChunkSize};
  stream.SendFragment(OpenWrite(stream, request).grant.version, 0, GenerateData(kTestChunkSize));
  simulator_.RunFor(1s);
  stream.Send(Cancel{});
  EXPECT_EQ(GetSize(), 0U);
}

TEST_F(WriteFlowTest, WriteToFullDiskDoesNotExtendFile) {
  ASSERT_TRUE(StopServer().ok());
  store_options_.capacity = 32 * kMiB;
  ASSERT_TRUE(StartServer().ok());
  const std::string data = GenerateData(16 * kTestChunkSize);
  WriteRequest request = MakeWriteRequest(file_, data.size());
  Status status;
  std::uint64_t size = 0;
  while (status.ok()) {
    request.mark = SizeMark{.end = size + data.size()};
    status = Run(client_.Write(request, size, data)).status();
    if (status.ok()) size += data.size();
  }
  // The server first looks for space that is about to be freed.
  ASSERT_EQ(status.code(), kRetryError) << status.message();
  while (status.code() == kRetryError && request.age_us < 5'000'000) {
    simulator_.RunFor(1s);
    request.age_us += 1'100'000;
    status = Run(client_.Write(request, size, data)).status();
  }
  EXPECT_EQ(status.code(), ENOSPC) << status.message();
  EXPECT_EQ(GetSize(), size);
}

TEST_F(WriteFlowTest, MarkFromBeforeTruncateDoesNotExtendFile) {
  const VersionGrant early_grant = *Run(client_.Call(VersionRequest{file_}));
  TruncateFile(10);
  ASSERT_TRUE(Run(client_.Call(CommitRequest{file_, {{0, early_grant.mark_version, 100}}})).ok());
  EXPECT_EQ(GetSize(), 10U);
  Write(20, "x");
  EXPECT_EQ(GetSize(), 21U);
}

TEST_F(WriteFlowTest, DependencyOnEarlierIncarnationIsFenced) {
  CutServerPower();
  ASSERT_TRUE(StartServer().ok());
  const CommitRequest request{
      file_, {{0, MakeStamp(1, 0), 100}}, {{.server = 0, .incarnation = 1}}};
  EXPECT_EQ(Run(client_.Call(request)).status().code(), kFencedError);
  EXPECT_EQ(GetSize(), 0U);
}

}  // namespace
}  // namespace stripeflow
