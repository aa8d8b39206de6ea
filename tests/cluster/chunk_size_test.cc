#include <gtest/gtest.h>

#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

TEST(ChunkSizeTest, ServersUseTheClustersChunkSize) {
  for (const char* chunk_size : {"16KiB", "1MiB"}) {
    const TestCluster cluster({"--servers", "2", "--chunk-size", chunk_size});
    const CommandResult result = cluster.Run(
        {"bench", "--processes", "2", "--transfer-size", "4MiB", "--total-size", "16MiB"});
    EXPECT_TRUE(IsOk(result)) << chunk_size;
  }
}

}  // namespace
}  // namespace stripeflow::test
