#include <functional>

#include "cluster_meta/etcd_fixture.h"
#include "meta/key_value/batching_store.h"
#include "simulator/memory_store.h"

namespace stripeflow::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The contract of KeyValueStore. It uses only keys that start with `prefix`.
class StoreContract {
 public:
  StoreContract(EpollLoop& loop, KeyValueStore& store, std::string prefix)
      : loop_(loop), store_(store), prefix_(std::move(prefix)) {}

  void Check() {
    CheckRevisions();
    CheckComparisons();
    CheckComparisonBoundaries();
    CheckKeptValues();
    CheckRanges();
    CheckConcurrentWrites();
  }

 private:
  std::string GetKey(const std::string& name) const { return prefix_ + name; }
  TransactionResult Execute(const Transaction& transaction) {
    return GetValue(loop_.RunTask(store_.Execute(transaction)));
  }
  RangeResult Read(const KeyRange& range) { return Execute({.reads = {range}}).ranges.at(0); }

  void CheckRevisions() {
    const std::string binary("\0\xff", 2);
    const Revision first = Execute({.puts = {{GetKey("a"), binary}, {GetKey("b"), ""}}}).revision;
    EXPECT_THAT(Read({GetKey("a")}).entries,
                ElementsAre(KeyValue{GetKey("a"), binary, first, first}));
    EXPECT_THAT(Read({GetKey("b")}).entries, ElementsAre(KeyValue{GetKey("b"), "", first, first}));
    const TransactionResult second =
        Execute({.reads = {{GetKey("b")}}, .puts = {{GetKey("b"), "new"}}});
    EXPECT_GT(second.revision, first);
    EXPECT_EQ(second.ranges.at(0).entries.at(0).revision, first);
    EXPECT_EQ(Read({GetKey("b")}).entries.at(0).revision, second.revision);
  }

  void CheckComparisons() {
    const std::string key = GetKey("compared");
    const auto try_put = [&](Revision revision) {
      return Execute({.comparisons = {{key, revision}}, .puts = {{key, "value"}}});
    };
    EXPECT_FALSE(try_put(Comparison::kAnyExisting).is_applied);
    EXPECT_THAT(Read({key}).entries, IsEmpty());
    const Revision revision = try_put(0).revision;
    EXPECT_FALSE(try_put(0).is_applied);
    EXPECT_TRUE(try_put(revision).is_applied);
    EXPECT_FALSE(try_put(revision).is_applied);
    EXPECT_TRUE(try_put(Comparison::kAnyExisting).is_applied);
    Execute({.deletions = {{key}}});
    EXPECT_TRUE(try_put(0).is_applied);
  }

  // The store and Comparison::IsSatisfiedBy must each give the expected result.
  void CheckComparisonBoundaries() {
    const std::string key = GetKey("bounded");
    const auto expect_result = [&](const Comparison& comparison, bool expected) {
      SCOPED_TRACE(fmt::format("revision={} is_lower_bound={} value={}", comparison.revision,
                               comparison.is_lower_bound, comparison.value.value_or("none")));
      const std::vector<KeyValue> entries = Read({key}).entries;
      EXPECT_EQ(comparison.IsSatisfiedBy(entries.empty() ? nullptr : entries.data()), expected);
      const Transaction write{.comparisons = {comparison}, .puts = {{GetKey("output"), ""}}};
      EXPECT_EQ(Execute(write).is_applied, expected);
    };
    for (const bool is_lower_bound : {false, true}) {
      expect_result({key, 0, is_lower_bound}, true);
      expect_result({key, 1, is_lower_bound}, false);
    }
    expect_result({key, Comparison::kAnyExisting}, false);
    expect_result({.key = key, .value = ""}, false);

    const Revision revision = Execute({.puts = {{key, ""}}}).revision;
    for (const bool is_lower_bound : {false, true}) {
      expect_result({key, 0, is_lower_bound}, is_lower_bound);
      expect_result({key, revision - 1, is_lower_bound}, is_lower_bound);
      expect_result({key, revision, is_lower_bound}, true);
      expect_result({key, revision + 1, is_lower_bound}, false);
    }
    expect_result({key, Comparison::kAnyExisting}, true);
    expect_result({.key = key, .value = ""}, true);
    expect_result({.key = key, .value = "other"}, false);
  }

  void CheckKeptValues() {
    const std::string key = GetKey("kept");
    const Transaction extension{.comparisons = {{key, 1, /*is_lower_bound=*/true}},
                                .puts = {{.key = key, .keeps_value = true}}};
    const Transaction update{.comparisons = {{.key = key, .value = "old"}}, .puts = {{key, "new"}}};
    EXPECT_FALSE(Execute(extension).is_applied);
    EXPECT_FALSE(Execute(update).is_applied);
    const Revision first = Execute({.puts = {{key, "old"}}}).revision;
    const Revision second = Execute(extension).revision;
    EXPECT_GT(second, first);
    EXPECT_THAT(Read({key}).entries, ElementsAre(KeyValue{key, "old", second, first}));
    std::vector<Task<Result<TransactionResult>>> tasks;
    for (const Transaction& transaction : {extension, update, extension})
      tasks.push_back(store_.Execute(transaction));
    for (const auto& result : loop_.RunTask(WhenAll(std::move(tasks))))
      EXPECT_TRUE(GetValue(result).is_applied);
    EXPECT_EQ(Read({key}).entries.at(0).value, "new");
    EXPECT_FALSE(Execute(update).is_applied);
  }

  void CheckRanges() {
    Execute({.puts = {{GetKey("r/\xff"), ""},
                      {GetKey("r/1"), ""},
                      {GetKey("r/2"), ""},
                      {GetKey("r0"), ""}}});
    const RangeResult page = Read({GetKey("r/"), GetKey("r0"), 2});
    ASSERT_EQ(page.entries.size(), 2);
    EXPECT_EQ(page.entries[1].key, GetKey("r/2"));
    EXPECT_TRUE(page.has_more);
    EXPECT_FALSE(Read({GetKey("r/"), GetKey("r0"), 3}).has_more);
    Execute({.deletions = {{GetKey("r/"), GetKey("r/2")}}});
    EXPECT_EQ(Read({GetKey("r/"), GetKey("r0")}).entries.size(), 2);
    EXPECT_THAT(Execute({}).ranges, IsEmpty());
  }

  // Two transactions compete for each key, and one of them must win.
  void CheckConcurrentWrites() {
    constexpr int kKeyCount = 100;
    Execute({.puts = {{GetKey("c/0"), "taken"}}});
    std::vector<Task<Result<TransactionResult>>> tasks;
    for (int index = 0; index < 2 * kKeyCount; ++index) {
      const std::string key = GetKey(fmt::format("c/{}", index / 2));
      tasks.push_back(
          store_.Execute({.comparisons = {{key, 0}},
                          .puts = {{key, std::to_string(index)}, {GetKey("shared"), ""}}}));
    }
    const auto results = loop_.RunTask(WhenAll(std::move(tasks)));
    for (int index = 0; index < 2 * kKeyCount; ++index) {
      const KeyValue entry = Read({GetKey(fmt::format("c/{}", index / 2))}).entries.at(0);
      if (!GetValue(results[index]).is_applied) continue;
      EXPECT_EQ(entry.value, std::to_string(index));
      EXPECT_EQ(entry.revision, results[index]->revision);
    }
  }

  EpollLoop& loop_;
  KeyValueStore& store_;
  std::string prefix_;
};

void CheckStore(EpollLoop& loop, KeyValueStore& store) {
  StoreContract(loop, store, "/direct/").Check();
  meta::BatchingStore batching_store(loop, store);
  StoreContract(loop, batching_store, "/batched/").Check();

  const auto get_code = [&](const Transaction& transaction) {
    return loop.RunTask(store.Execute(transaction)).status().code();
  };
  EXPECT_EQ(get_code({.puts = {{"/k", "1"}, {"/k", "2"}}}), EINVAL);
  EXPECT_EQ(get_code({.puts = {{"/k", "1"}}, .deletions = {{"/k"}}}), EINVAL);
  EXPECT_EQ(get_code({.reads = std::vector(kMaxEtcdOperationCount, KeyRange{"/k"})}), 0);
  EXPECT_EQ(get_code({.reads = std::vector(kMaxEtcdOperationCount + 1, KeyRange{"/k"})}), EINVAL);
}

TEST(MemoryStoreTest, MeetsTheContract) {
  const auto loop = GetValue(EpollLoop::Create());
  MemoryDatabase database;
  MemoryStore store(*loop, database);
  CheckStore(*loop, store);
}

class EtcdStoreTest : public EtcdFixture {
 protected:
  EtcdStoreTest() : EtcdFixture(1) {}
};

TEST_F(EtcdStoreTest, MeetsTheContract) {
  CheckStore(*loop_, *ConnectToEtcd(GetCertificateDirectory()));
}

}  // namespace
}  // namespace stripeflow::test
