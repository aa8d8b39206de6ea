#include "net/frame_budget.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

namespace stripeflow {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class FrameBudgetTest : public ::testing::Test, private Clock {
 protected:
  FrameBudget::Account& AddAccount(std::size_t size) {
    FrameBudget::Account& account = accounts_.emplace_back(
        budget_, [this, index = accounts_.size()] { evicted_indexes_.push_back(index); });
    account.Update(size, /*transferred_size=*/0);
    return account;
  }
  TimePoint Now() const override { return now_; }
  std::int64_t GetUnixTimeNs() const override { return 0; }

  TimePoint now_;
  FrameBudget budget_{*this, 100 * kKiB};
  std::deque<FrameBudget::Account> accounts_;
  std::vector<std::size_t> evicted_indexes_;
};

TEST_F(FrameBudgetTest, SmallAccountsAreNotCounted) {
  AddAccount(100 * kKiB);
  for (int index = 0; index < 100; ++index) AddAccount(FrameBudget::kExemptSize);
  EXPECT_THAT(evicted_indexes_, IsEmpty());
}

TEST_F(FrameBudgetTest, ShrunkAndDestroyedAccountsReturnTheirMemory) {
  AddAccount(100 * kKiB).Update(40 * kKiB, 1);
  AddAccount(60 * kKiB);
  accounts_.pop_back();
  AddAccount(60 * kKiB);
  EXPECT_THAT(evicted_indexes_, IsEmpty());
}

TEST_F(FrameBudgetTest, StalledAccountsAreEvictedBeforeLargerOnes) {
  for (int index = 0; index < 3; ++index) AddAccount(20 * kKiB);
  now_ += FrameBudget::kStallTimeout;
  accounts_[0].Update(30 * kKiB, /*transferred_size=*/0);
  accounts_[1].Update(40 * kKiB, /*transferred_size=*/1);
  AddAccount(60 * kKiB);
  EXPECT_THAT(evicted_indexes_, ElementsAre(0, 2));
}

TEST_F(FrameBudgetTest, WithoutStallsTheNewestOfTheLargestIsEvicted) {
  for (const std::size_t size_kib : {40, 40, 10, 20}) AddAccount(size_kib * kKiB);
  EXPECT_THAT(evicted_indexes_, ElementsAre(1));
}

}  // namespace
}  // namespace stripeflow
