#include "client/write/write_order.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace stripeflow::client {
namespace {

class WriteOrderTest : public testing::Test {
 protected:
  // A write of 100 bytes.
  struct Write {
    Write(WriteOrderTest& test, FileId file, std::uint64_t offset)
        : extents{{offset, test.data_}}, entry(test.order_, file, extents) {}
    std::vector<WriteExtent> extents;
    WriteOrder::Entry entry;
  };

  Task<> StartWaiting(Write& write) {
    Task<> task = write.entry.WaitForPredecessors();
    task.Start();
    return task;
  }

  simulator::Simulator simulator_{1};
  simulator::Process process_{simulator_, "client"};
  WriteOrder order_{process_.loop()};
  ByteVector data_ = ByteVector(100);
};

TEST_F(WriteOrderTest, DisjointWritesAndOtherFilesDoNotWait) {
  Write first(*this, 1, 0);
  Write adjacent(*this, 1, 100);
  Write other_file(*this, 2, 0);
  for (Write* write : {&first, &adjacent, &other_file}) {
    EXPECT_TRUE(StartWaiting(*write).is_done());
  }
}

// Comparing each pair of these writes would exceed the timeout of the test.
TEST_F(WriteOrderTest, HalfAMillionDisjointWritesDoNotWait) {
  std::list<Write> writes;
  for (std::uint64_t index = 0; index < 500'000; ++index) {
    ASSERT_TRUE(StartWaiting(writes.emplace_back(*this, 1, index * 100)).is_done());
  }
  EXPECT_FALSE(StartWaiting(writes.emplace_back(*this, 1, 50)).is_done());
}

TEST_F(WriteOrderTest, EndOfAPredecessorExposesTheOneBeforeIt) {
  auto first = std::make_unique<Write>(*this, 1, 0);
  auto second = std::make_unique<Write>(*this, 1, 0);
  Write third(*this, 1, 0);
  const Task<> waiting = StartWaiting(third);
  second.reset();
  simulator_.RunFor(1s);
  EXPECT_FALSE(waiting.is_done());
  first.reset();
  simulator_.RunFor(1s);
  EXPECT_TRUE(waiting.is_done());
}

TEST_F(WriteOrderTest, AWriteRepeatsExactlyTheAppendedBytesDespiteALaterWrite) {
  constexpr FileId kFile = 7;
  const ByteVector data(100);
  const std::vector<WriteExtent> extents = {{100, data}};
  const WriteOrder::Entry entry(order_, kFile, extents);
  const WriteOrder::Entry later_entry(order_, kFile, extents);
  order_.RecordAppends(kFile, {.entries = {{.append = {.extent = {110, 200}}}}});

  std::vector<Extent> parts;
  for (const WriteExtent& part : entry.ListAppendedParts()) {
    EXPECT_EQ(part.data.data(), &data[part.offset - 100]);
    parts.push_back({part.offset, part.data.size()});
  }
  EXPECT_EQ(parts, (std::vector<Extent>{{110, 90}}));
}

}  // namespace
}  // namespace stripeflow::client
