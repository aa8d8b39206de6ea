#include "client/write_order.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace stripeflow::client {
namespace {

TEST(WriteOrderTest, AWriteRepeatsExactlyTheAppendedBytesThatNoLaterWriteHasReplaced) {
  simulator::Simulator simulator(/*seed=*/1);
  simulator::Process process(simulator, "client");
  WriteOrder order(process.loop());
  constexpr FileId kFile = 7;
  const ByteVector data(100);
  const std::vector<WriteExtent> extents = {{100, data}};
  const WriteOrder::Entry entry(order, kFile, extents, {100});
  for (const std::uint64_t offset : {0, 130, 135, 300}) {
    const std::vector<WriteExtent> later_extents = {{offset, ByteView(data).first(10)}};
    const WriteOrder::Entry later_entry(order, kFile, later_extents, {10});
  }
  order.RecordAppends(kFile, {{.append = {.extent = {110, 200}}}});

  std::vector<Extent> parts;
  for (const WriteExtent& part : entry.ListAppendedParts()) {
    EXPECT_EQ(part.data.data(), &data[part.offset - 100]);
    parts.push_back({part.offset, part.data.size()});
  }
  EXPECT_EQ(parts, (std::vector<Extent>{{110, 20}, {145, 55}}));
}

}  // namespace
}  // namespace stripeflow::client
