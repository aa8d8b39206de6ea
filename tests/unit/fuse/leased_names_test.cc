#include "fuse/names/leased_names.h"

#include <gtest/gtest.h>

namespace stripeflow::mount {
namespace {

class LeasedNamesTest : public testing::Test {
 protected:
  static constexpr TimePoint kStart{};
  static constexpr Duration kTerm = 20ms;

  void Save(const std::string& name, Revision revision, TimePoint send_time) {
    names_.Save({kRootDirectoryId, {name}}, {{{.id = ++last_id_}}, {}, {}, revision, kTerm / 1us},
                send_time);
  }
  bool Contains(const std::string& name, TimePoint now) {
    return names_.Find({kRootDirectoryId, name}, now).has_value();
  }

  LeasedNames names_;
  FileId last_id_ = kRootDirectoryId;
};

TEST_F(LeasedNamesTest, OnlyAReplyUnderTheSameLeaseExtendsAResult) {
  Save("first", 1, kStart);
  EXPECT_TRUE(Contains("first", kStart + kTerm - 1us));
  EXPECT_FALSE(Contains("first", kStart + kTerm));
  Save("second", 1, kStart + kTerm);
  EXPECT_TRUE(Contains("first", kStart + kTerm));
  const TimePoint now = kStart + 3 * kTerm;
  Save("third", 2, now);
  Save("late", 1, kStart);
  Save("unleased", 0, now);
  EXPECT_TRUE(Contains("third", now));
  for (const char* name : {"first", "late", "unleased"}) EXPECT_FALSE(Contains(name, now)) << name;
}

TEST_F(LeasedNamesTest, OnlyTheFirstMissingNameOfAPathIsAbsent) {
  const FileInfo directory{.id = 2, .type = FileType::kDirectory};
  names_.Save({kRootDirectoryId, {"a", "b", "c"}}, {{directory}, {}, {}, 1, kTerm / 1us}, kStart);
  EXPECT_TRUE(names_.Find({directory.id}, kStart).value().ok());
  EXPECT_EQ(names_.Find({directory.id, "b"}, kStart).value().status().code(), ENOENT);
  EXPECT_FALSE(names_.Find({directory.id, "c"}, kStart));
}

TEST_F(LeasedNamesTest, TheNumberOfResultsIsBounded) {
  for (std::size_t index = 0; index < LeasedNames::kMaxEntryCount; ++index)
    Save(std::to_string(index), 1, kStart);
  EXPECT_FALSE(Contains("0", kStart));
}

}  // namespace
}  // namespace stripeflow::mount
