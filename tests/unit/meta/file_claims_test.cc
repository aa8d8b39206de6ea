#include "meta/namespace/file_claims.h"

#include "meta_client/mount_registry.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

constexpr std::uint64_t kClaimId = 7;

class FileClaimsTest : public MetaFixture {
 protected:
  FileClaimsTest() { StartServers(4); }

  // Claims the file at "/file", which is created if necessary.
  ReplaceClaimedFileRequest ClaimFile(std::uint64_t claim_id = kClaimId) {
    const Result<FileInfo> existing = LookUp("/file");
    const FileInfo original = existing.ok() ? *existing : *Create("/file");
    EXPECT_EQ(GetCode(PublishClaimRequest{{claim_id, {original.id}}}), 0);
    return {{.original = original, .copy = Create("/copy")->id}, claim_id};
  }
  std::vector<RegisteredMount> ListMounts(std::optional<std::string> host = std::nullopt) {
    return *RunTask(ListRunningMounts(client_->meta, std::move(host), GetDeadline()));
  }
};

TEST_F(FileClaimsTest, AnOpenBeforeTheReplacementPreventsIt) {
  const ReplaceClaimedFileRequest request = ClaimFile();
  ASSERT_EQ(GetCode(KeepFileRequest{request.replacement.original.id}), 0);
  EXPECT_EQ(GetCode(request), ETXTBSY);
}

TEST_F(FileClaimsTest, AnOpenAfterTheReplacementFails) {
  const ReplaceClaimedFileRequest request = ClaimFile();
  ASSERT_EQ(GetCode(request), 0);
  EXPECT_EQ(GetCode(KeepFileRequest{request.replacement.original.id}), ESTALE);
}

TEST_F(FileClaimsTest, AnAnswerWithdrawsTheOpenFiles) {
  const ReplaceClaimedFileRequest request = ClaimFile();
  ASSERT_EQ(GetCode(AnswerClaimRequest{{{.id = 1}, kClaimId}, {request.replacement.original.id}}),
            0);
  EXPECT_EQ(ListMounts().at(0).answered_claim_id, kClaimId);
  EXPECT_EQ(GetCode(request), ETXTBSY);
}

TEST_F(FileClaimsTest, ALaterClaimEndsTheEarlierRebalance) {
  const ReplaceClaimedFileRequest request = ClaimFile();
  ASSERT_EQ(GetCode(PublishClaimRequest{{kClaimId + 1, {request.replacement.original.id}}}), 0);
  EXPECT_EQ(GetCode(request), ETXTBSY);
  EXPECT_EQ(GetCode(PublishClaimRequest{{kClaimId + 2}, kClaimId}), ECANCELED);
}

TEST_F(FileClaimsTest, AMovedFileIsFoundAfterSeveralMovesUntilItIsRemoved) {
  const FindMovedFileRequest search{Create("/file")->id};
  EXPECT_EQ(GetCode(search), ESTALE);
  for (std::uint64_t claim_id = 1; claim_id <= 3; ++claim_id) {
    const ReplaceClaimedFileRequest request = ClaimFile(claim_id);
    ASSERT_EQ(GetCode(request), 0);
    EXPECT_EQ(RunTask(client_->meta.Call(search, GetDeadline()))->id, request.replacement.copy);
  }
  ASSERT_EQ(Remove("/file"), 0);
  EXPECT_EQ(GetCode(search), ESTALE);
  for (std::uint64_t claim_id = 4; claim_id < 20; ++claim_id) {
    ASSERT_EQ(GetCode(ClaimFile(claim_id)), 0);
    ASSERT_EQ(Remove("/file"), 0);
  }
  EXPECT_EQ(CountKeys(kMovedFiles), 1);
}

TEST_F(FileClaimsTest, MountsAreListedAcrossPagesAndByHost) {
  for (std::uint64_t id = 1; id <= 300; ++id) {
    const MountProcess mount{id, {.host = id % 2 == 0 ? "even" : "odd"}};
    ASSERT_EQ(GetCode(AnswerClaimRequest{{mount}}), 0);
  }
  ASSERT_EQ(GetCode(ForgetMountRequest{{2, {.host = "even"}}}), 0);
  EXPECT_EQ(ListMounts().size(), 299);
  EXPECT_EQ(ListMounts("even").size(), 149);
}

}  // namespace
}  // namespace stripeflow::meta
