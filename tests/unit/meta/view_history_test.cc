#include "meta/membership/view_history.h"

#include <gtest/gtest.h>

namespace stripeflow::meta {
namespace {

class ViewHistoryTest : public testing::Test {
 protected:
  ViewHistoryTest() {
    ClusterView view{.revision = 10};
    for (const ServerId id : {0, 2, 4}) view.servers.push_back({.id = id, .is_live = true});
    first_view_ = view;
    AddView(view);
  }

  void AddView(const ClusterView& view) { history_.AddView(std::exchange(view_, view), view); }
  // Returns the number of servers in the update.
  std::size_t ExpectUpdateRestoresView(const ClusterView& known) {
    const ClusterView update = history_.MakeUpdate(view_, known.revision);
    EXPECT_EQ(Encode(known.ApplyUpdate(update)), Encode(view_));
    return update.servers.size();
  }

  ViewHistory history_;
  ClusterView first_view_;
  ClusterView view_;
};

TEST_F(ViewHistoryTest, UpdateHasOnlyTheChangedAndAddedServers) {
  EXPECT_EQ(ExpectUpdateRestoresView(first_view_), 0);
  ClusterView second = view_;
  second.revision = 20;
  second.servers[1].is_live = false;
  AddView(second);
  ClusterView third = view_;
  third.revision = third.domain_revision = 30;
  third.servers.insert(third.servers.begin() + 1, {.id = 1});
  AddView(third);
  EXPECT_EQ(ExpectUpdateRestoresView(second), 1);
  EXPECT_EQ(ExpectUpdateRestoresView(first_view_), 2);
}

TEST_F(ViewHistoryTest, ViewFromAnotherServiceMayHaveAnUndoneChange) {
  ClusterView skipped = view_;
  skipped.revision = 15;
  skipped.servers[0].is_live = false;
  ClusterView next = view_;
  next.revision = 20;
  AddView(next);
  EXPECT_EQ(ExpectUpdateRestoresView(skipped), 3);
}

TEST_F(ViewHistoryTest, RemovalOfAServerSendsTheWholeView) {
  ClusterView next = view_;
  next.revision = 20;
  next.servers.pop_back();
  AddView(next);
  EXPECT_EQ(ExpectUpdateRestoresView(first_view_), 2);
  EXPECT_EQ(ExpectUpdateRestoresView(next), 0);
}

}  // namespace
}  // namespace stripeflow::meta
