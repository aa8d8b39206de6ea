#include <random>

#include "base/crc32c.h"
#include "unit/server/server_fixture.h"

namespace stripeflow {
namespace {

class ReadFlowTest : public ServerFixture {
 protected:
  void SetUp() override { StartCluster(); }
};

TEST_F(ReadFlowTest, HolesAreZerosAtAnyOffset) {
  constexpr std::uint64_t kOffset = (std::uint64_t{1} << 45) + 1;
  Write(kOffset, "x");
  EXPECT_EQ(Read(kOffset - 1, 3), std::string("\0x\0", 3));
  EXPECT_TRUE(Read(0, 20 * kTestChunkSize) == std::string(20 * kTestChunkSize, '\0'));
  EXPECT_EQ(GetSize(), kOffset + 1);
}

TEST_F(ReadFlowTest, RandomWritesAndTruncatesMatchReferenceModel) {
  constexpr std::size_t kFileSize = 24 * kTestChunkSize;
  std::mt19937 random(1);
  std::string expected(kFileSize, '\0');
  for (int step = 0; step < 300; ++step) {
    const std::size_t offset = random() % kFileSize;
    if (random() % 20 == 0) {
      TruncateFile(offset);
      expected.replace(offset, kFileSize, kFileSize - offset, '\0');
    } else {
      const std::size_t max_size = random() % 2 == 0 ? 100 : 3 * kTestChunkSize;
      const std::string data = GenerateData(1 + random() % std::min(max_size, kFileSize - offset));
      Write(offset, data);
      expected.replace(offset, data.size(), data);
    }
    std::vector<Extent> extents;
    std::string expected_data;
    for (std::size_t start = random() % 9000; start < kFileSize;) {
      extents.push_back({start, 1 + random() % std::min(4 * kTestChunkSize, kFileSize - start)});
      expected_data += expected.substr(start, extents.back().size);
      start = extents.back().end() + random() % 9000;
    }
    const Result<std::string> data = Run(client_.Read({file_}, extents));
    ASSERT_TRUE(data.ok() && *data == expected_data) << step << ": " << data.status().message();
  }
}

class ArrayReadFlowTest : public ServerFixture {
 protected:
  void SetUp() override {
    store_options_.disk_limits = {.byte_rate = 100 * kMiB, .operation_rate = 40};
    StartCluster();
  }
};

TEST_F(ArrayReadFlowTest, OnlySequentialReadsOfScatteredDataReadAhead) {
  constexpr std::size_t kStep = 1 * kMiB;
  const std::string data = GenerateData(kStep);
  for (std::size_t index = 0; index < 8; ++index) {
    const std::size_t chunk_offset = index % 2 * kTestChunkSize;
    Write(index / 2 * kStep + chunk_offset, data.substr(chunk_offset, kTestChunkSize));
    Write((4 + index) * kStep, data);
  }
  std::uint64_t offset = 0;
  for (const bool is_sequential : {false, true}) {
    // Uses up the operations.
    for (std::uint64_t index = 0; index < 4; ++index) Read((4 + index) * kStep + 4 * offset, 1);
    ReadRequest request = MakeReadRequest(file_, {offset, kTestChunkSize}, 1);
    request.is_sequential = is_sequential;
    RawStream stream(client_.channel());
    stream.Send(request);
    std::string payload;
    ASSERT_TRUE(Run(stream.Receive<ReadData>(&payload)).ok());
    const std::uint64_t read_count = drive_.read_count();
    payload += Read(offset + kTestChunkSize, kTestChunkSize);
    EXPECT_TRUE(payload == data.substr(0, 2 * kTestChunkSize));
    EXPECT_EQ(drive_.read_count() == read_count, is_sequential);
    offset += kStep;
  }
}

TEST_F(ReadFlowTest, WholeFragmentCarriesWritersChecksumAndVersion) {
  const std::string data = GenerateData(kTestChunkSize);
  Write(0, data);
  RawStream stream(client_.channel());
  stream.Send(MakeReadRequest(file_, {0, kTestChunkSize}, 1));
  const Result<ReadData> chunk = Run(stream.Receive<ReadData>());
  ASSERT_EQ(chunk->pieces.size(), 1U);
  EXPECT_EQ(chunk->pieces[0].crc, ComputeCrc32c(AsBytes(data)));
  EXPECT_EQ(chunk->pieces[0].version, MakeStamp(1, 1));
}

TEST_F(ReadFlowTest, SmallScatteredFragmentsCannotPinTheWholeCache) {
  ASSERT_TRUE(StopServer().ok());
  store_options_.read_cache_size = 2 * options_.flows.read_pool_size;
  ASSERT_TRUE(StartServer().ok());
  constexpr std::size_t kReaderCount = 8;
  constexpr std::size_t kReadSize = kDefaultRingDepth * kTestChunkSize;
  constexpr std::size_t kFragmentSize = kTestChunkSize / 4;
  const std::string data = GenerateData(kReadSize);
  for (std::size_t offset = 0; offset < kReadSize; offset += kFragmentSize) {
    for (std::size_t reader = 0; reader < kReaderCount; ++reader) {
      Write(reader * kReadSize + offset, data.substr(offset, kFragmentSize));
      Write((kReaderCount + 4 * reader) * kReadSize + 4 * offset, data.substr(0, kTestChunkSize));
    }
  }
  std::vector<Task<Result<std::string>>> reads;
  for (std::size_t reader = 0; reader < kReaderCount; ++reader) {
    reads.push_back(AddClient().Read({file_}, {{reader * kReadSize, kReadSize}}));
  }
  for (const Result<std::string>& read : Run(WhenAll(std::move(reads)))) {
    EXPECT_TRUE(read.ok() && *read == data) << read.status().message();
  }
}

TEST_F(ReadFlowTest, SendsOneChunkForEachCredit) {
  Write(0, GenerateData(3 * kTestChunkSize));
  RawStream stream(client_.channel());
  stream.Send(MakeReadRequest(file_, {0, 3 * kTestChunkSize}, 0));
  for (std::size_t index = 0; index < 3; ++index) {
    simulator_.RunFor(1s);
    ASSERT_FALSE(stream.has_frame());
    EXPECT_EQ(GetStatus().reads.buffer_used_bytes, 0U);
    stream.Send(Credit{1});
    EXPECT_EQ(Run(stream.Receive<ReadData>())->pieces.at(0).flow_offset, index * kTestChunkSize);
  }
  EXPECT_EQ(GetStatus().reads.completed_count, 1U);
}

TEST_F(ReadFlowTest, InvalidExtentsAreRefused) {
  const std::vector<std::vector<Extent>> invalid_lists = {
      {},
      {{0, 0}},
      {{10, 5}, {14, 5}},
      {{kMaxFileSize, 1}},
      {{0, kMaxFlowChunkCount * kTestChunkSize + 1}},
      {{0, 1}, {1, ~std::uint64_t{0}}}};
  for (const std::vector<Extent>& extents : invalid_lists) {
    RawStream stream(client_.channel());
    stream.Send(ReadRequest{file_, extents, 1, kTestTimeoutMs});
    EXPECT_EQ(Run(stream.Receive<ReadData>()).status().code(), EINVAL);
  }
}

TEST_F(ReadFlowTest, DeletedFileIsStaleAlsoIfDeletedWhileServerWasDown) {
  Write(0, "data");
  CutServerPower();
  ASSERT_TRUE(Run(meta_.Remove({.path = {.path = "file"}}, simulator_.Now() + 1min)).ok());
  ASSERT_TRUE(StartServer().ok());
  EXPECT_EQ(Run(client_.Read({file_}, {{0, 4}})).status().code(), ESTALE);
  EXPECT_EQ(Run(client_.Call(SizeRequest{file_})).status().code(), ESTALE);
  EXPECT_EQ(Run(client_.Write(MakeWriteRequest(file_, 1), 0, "x")).status().code(), ESTALE);
}

TEST_F(ReadFlowTest, DeletionArrivesWithHeartbeat) {
  Write(0, "data");
  ASSERT_TRUE(Run(meta_.Remove({.path = {.path = "file"}}, simulator_.Now() + 1min)).ok());
  simulator_.RunFor(2 * kHeartbeatInterval);
  EXPECT_EQ(Run(client_.Read({file_}, {{0, 4}})).status().code(), ESTALE);
}

TEST_F(ReadFlowTest, UnreadableDataIsAnErrorAndNotAHole) {
  Write(0, GenerateData(kTestChunkSize));
  ASSERT_TRUE(StopServer().ok());
  ASSERT_TRUE(StartServer().ok());
  drive_.options().read_error_probability = 1;
  EXPECT_EQ(Run(client_.Read({file_}, {{0, kTestChunkSize}})).status().code(), EIO);
  EXPECT_EQ(GetStatus().reads.buffer_used_bytes, 0U);
}

TEST_F(ReadFlowTest, LocationRecordBecomesReferral) {
  Write(0, "aaaaaa");
  const Version version = Run(client_.Call(VersionRequest{file_}))->version;
  const Fragment fragment = MakeFragment(version, 1, "bbbb");
  ASSERT_TRUE(Run(client_.Call(LocationRequest{file_, {{fragment, {1, 1}}}})).ok());
  RawStream stream(client_.channel());
  stream.Send(MakeReadRequest(file_, {2, 4}, 1));
  std::string payload;
  const Result<ReadData> chunk = Run(stream.Receive<ReadData>(&payload));
  EXPECT_EQ(payload, "a");
  ASSERT_EQ(chunk->referrals.size(), 1U);
  const ReadReferral& referral = chunk->referrals[0];
  EXPECT_EQ(std::tuple(referral.flow_offset, referral.size, referral.fragment_offset),
            std::tuple(0U, 3U, 1U));
  EXPECT_EQ(referral.entry.fragment, fragment);
  EXPECT_EQ(referral.entry.delegate, 1U);
  EXPECT_EQ(GetStatus().handoff.handed_off_bytes, 4U);
}

TEST_F(ReadFlowTest, LocationRecordWithAVersionOfAnEarlierIncarnationIsFenced) {
  const Version version = Run(client_.Call(VersionRequest{file_}))->version;
  ASSERT_TRUE(StopServer().ok());
  ASSERT_TRUE(StartServer().ok());
  const LocationRequest request{file_, {{MakeFragment(version, 0, "data"), {1, 1}}}};
  EXPECT_EQ(Run(client_.Call(request)).status().code(), kFencedError);
}

}  // namespace
}  // namespace stripeflow
