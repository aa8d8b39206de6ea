#include "fuse/names/namespace_hints.h"

#include <gtest/gtest.h>

namespace stripeflow::mount {
namespace {

constexpr pid_t kThreadId = 100;

class NamespaceHintsTest : public testing::Test {
 protected:
  void SaveLookup(const std::string& name, const FileInfo& file) {
    hints_.SaveLookup(kThreadId, {.base = 1, .path = name}, file, TimePoint(), TimePoint());
  }
  std::optional<std::string> FindNameBeforeRename() const {
    return hints_.FindNameBeforeRename(kThreadId, {.base = 1, .path = "target"}, renamed_source_);
  }
  static FileInfo MakeFile(FileId id, Revision entry_revision) {
    FileInfo file{.id = id};
    file.entry_revision = entry_revision;
    return file;
  }

  NamespaceHints hints_;
  const FileInfo source_ = MakeFile(2, 10);
  const FileInfo old_target_ = MakeFile(3, 11);
  const FileInfo renamed_source_ = MakeFile(2, 12);
};

TEST_F(NamespaceHintsTest, RemembersARenameSourceAcrossRepeatedLookupsOfTheTarget) {
  SaveLookup("source", source_);
  for (int lookup_count = 0; lookup_count < 3; ++lookup_count) {
    EXPECT_EQ(FindNameBeforeRename(), "source") << lookup_count;
    SaveLookup("target", old_target_);
  }
  hints_.RuleOutRename(kThreadId);
  EXPECT_EQ(FindNameBeforeRename(), std::nullopt);
}

TEST_F(NamespaceHintsTest, ForgetsARenameSourceAfterALookupOfAThirdName) {
  SaveLookup("source", source_);
  SaveLookup("other", old_target_);
  EXPECT_EQ(FindNameBeforeRename(), std::nullopt);
  SaveLookup("target", old_target_);
  EXPECT_EQ(FindNameBeforeRename(), std::nullopt);
}

}  // namespace
}  // namespace stripeflow::mount
