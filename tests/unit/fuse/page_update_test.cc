#include "fuse/pages/page_update.h"

#include <gtest/gtest.h>

#include "fuse/pages/page_extents.h"

namespace stripeflow::mount {
namespace {

// It changes the first three bytes of two pages from "ooo" to "nnn".
class PageUpdateTest : public ::testing::Test {
 protected:
  PageUpdateTest() {
    update_.old_bytes.assign(2 * kPageSize, std::byte{'o'});
    update_.BeginStores({{0, AsBytes("nnn")}, {kPageSize, AsBytes("nnn")}});
  }

  std::string WriteBack(std::uint64_t offset, std::string text) {
    update_.ClearDeferredStores({offset, kPageSize});
    update_.DeferStores(offset, std::as_writable_bytes(std::span(text)),
                        update_.CountEndedStores());
    return text;
  }
  std::string RecreatePage(std::uint64_t offset) const {
    std::string text = "nnn";
    update_.ApplyDeferredStores(offset, std::as_writable_bytes(std::span(text)));
    return text;
  }

  PageUpdate update_{{0, 2 * kPageSize}};
};

TEST_F(PageUpdateTest, AReadCancelsTheChangesOfItsPagesOnly) {
  EXPECT_FALSE(update_.RecordRead({0, kPageSize}));
  EXPECT_FALSE(update_.BeginStore(0));
  EXPECT_TRUE(update_.BeginStore(1));
  EXPECT_EQ(WriteBack(0, "ooo"), "ooo");
  EXPECT_FALSE(update_.has_deferred_pages());
}

TEST_F(PageUpdateTest, AReadGetsTheChangeThatIsBeingStored) {
  ASSERT_TRUE(update_.BeginStore(0));
  EXPECT_EQ(update_.RecordRead({0, 2 * kPageSize}).value().offset, 0);
  EXPECT_FALSE(update_.BeginStore(1));
}

TEST_F(PageUpdateTest, DeferredStoresOutlastTheirPage) {
  ASSERT_TRUE(update_.BeginStore(1));
  EXPECT_EQ(WriteBack(0, "son"), "nnn");
  EXPECT_EQ(WriteBack(kPageSize, "son"), "nnn");
  // The old value is a store only after the change has reached the page.
  EXPECT_EQ(RecreatePage(0), "son");
  EXPECT_EQ(RecreatePage(kPageSize), "snn");
  EXPECT_EQ(WriteBack(0, "ntn"), "nnn");
  EXPECT_EQ(RecreatePage(0), "ntn");
  EXPECT_FALSE(update_.is_discarded);
  update_.RecordRead({0, kPageSize});
  EXPECT_TRUE(update_.is_discarded);
}

}  // namespace
}  // namespace stripeflow::mount
