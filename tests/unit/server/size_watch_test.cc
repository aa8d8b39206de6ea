#include "protocol/commit_messages.h"
#include "protocol/fence_messages.h"
#include "protocol/query_messages.h"
#include "server/control/size_watch_table.h"
#include "support/test_helpers.h"
#include "unit/server/server_fixture.h"

namespace stripeflow {
namespace {

class SizeWatchTest : public ServerFixture {
 protected:
  void SetUp() override {
    StartCluster();
    Write(0, "0123456789");
    watcher_ = &AddClient();
    stream_.emplace(watcher_->channel());
    stream_->Send(WatchSize{file_, {.size = 10}});
    ASSERT_TRUE(IsWatched());
  }

  bool IsWatched() { return Run(watcher_->Call(ChangeRequest{{file_}}))->files.at(0).is_watched; }

  // As the engine does.
  Task<Result<WriteAck>> RunAndWaitForWatchers(RawClient& client, Task<Result<WriteAck>> change) {
    SF_CO_ASSIGN_OR_RETURN(const WriteAck ack, co_await change);
    const WaitForWatchersRequest request{file_};
    for (WaitForWatchersReply reply{ack.has_pending_notices}; reply.has_pending_notices;) {
      SF_CO_ASSIGN_OR_RETURN(reply, co_await client.Call(request));
    }
    co_return ack;
  }

  Task<Result<WriteAck>> CommitMark(SizeMark mark) {
    CommitRequest request{.file = file_};
    request.marks.push_back(mark);
    SF_CO_ASSIGN_OR_RETURN(const CommitReply reply, co_await client_.Call(request));
    co_return reply.ack;
  }

  Task<Result<WriteAck>> WriteWithMark(RawClient& client, std::uint64_t offset) {
    WriteRequest request = MakeWriteRequest(file_, 1);
    request.mark = SizeMark{.end = offset + 1};
    return RunAndWaitForWatchers(client, client.Write(request, offset, "x"));
  }

  template <typename Reply>
  void ExpectToWaitForWatcher(Task<Result<Reply>> change) {
    change.Start();
    const Result<SizeNotice> notice = Run(stream_->Receive<SizeNotice>());
    ASSERT_TRUE(notice.ok());
    EXPECT_EQ(notice->file, file_);
    simulator_.RunFor(kNoticeTimeout / 2);
    EXPECT_FALSE(change.is_done());
    stream_->Send(*notice);
    simulator_.RunFor(kNoticeTimeout / 10);
    EXPECT_TRUE(change.is_done());
    EXPECT_FALSE(IsWatched());
  }

  // Returns the first byte after a write of it whose data arrives after a fence.
  char FenceDuringWrite() {
    RawStream write(client_.channel());
    const Ready ready = OpenWrite(write, MakeWriteRequest(file_, 1));
    EXPECT_TRUE(Run(watcher_->Call(FenceChangesRequest{file_})).ok());
    write.SendFragment(ready.grant.version, 0, "x");
    simulator_.RunFor(1s);
    return Read(0, 1).at(0);
  }

  RawClient* watcher_ = nullptr;
  std::optional<RawStream> stream_;
};

TEST_F(SizeWatchTest, AnExtendingFlowWaitsForTheWatcher) {
  ExpectToWaitForWatcher(WriteWithMark(client_, 10));
}

TEST_F(SizeWatchTest, AnExtendingMarkWaitsForTheWatcher) {
  const SizeMark mark{.version = Run(client_.Call(VersionRequest{file_}))->mark_version, .end = 11};
  ExpectToWaitForWatcher(RunAndWaitForWatchers(client_, CommitMark(mark)));
}

TEST_F(SizeWatchTest, ATruncateWaitsForTheWatcher) {
  TruncateFile(5);
  const Revision revision = Run(client_.Call(SizeRequest{file_}))->truncate_revision;
  ExpectToWaitForWatcher(client_.Call(AnnounceTruncateRequest{file_, revision}));
}

TEST_F(SizeWatchTest, APageWatcherLearnsOfATruncateThatItsClientDoesNotAnnounce) {
  const auto renew_watch_for = [&](Duration time) {
    for (const TimePoint end = simulator_.Now() + time; simulator_.Now() < end;) {
      stream_->Send(WatchPages{file_});
      simulator_.RunFor(200ms);
    }
  };
  renew_watch_for(200ms);
  TruncateFile(7);
  const Revision revision = Run(client_.Call(SizeRequest{file_}))->truncate_revision;
  ASSERT_TRUE(Run(watcher_->Call(AnnounceTruncateRequest{file_, revision, 7})).ok());
  renew_watch_for(3 * kNoticeTimeout);
  ASSERT_FALSE(stream_->has_frame());
  TruncateFile(5);
  renew_watch_for(3 * kNoticeTimeout);
  ASSERT_TRUE(stream_->has_frame());
  EXPECT_EQ(Run(stream_->Receive<SizeNotice>())->pages, (Extent{5, 0}));
  EXPECT_FALSE(stream_->has_frame());
}

TEST_F(SizeWatchTest, AnOverwriteAndTheWatchersOwnExtensionKeepTheWatch) {
  EXPECT_TRUE(Run(WriteWithMark(client_, 9)).ok());
  EXPECT_TRUE(Run(WriteWithMark(*watcher_, 10)).ok());
  EXPECT_FALSE(stream_->has_frame());
  EXPECT_TRUE(IsWatched());
}

TEST_F(SizeWatchTest, ASilentWatcherDelaysTheWritesOfOneTimeout) {
  const TimePoint start_time = simulator_.Now();
  Task<Result<WriteAck>> first_write = WriteWithMark(AddClient(), 10);
  first_write.Start();
  simulator_.RunFor(kNoticeTimeout / 2);
  EXPECT_TRUE(Run(WriteWithMark(client_, 11)).ok());
  EXPECT_GE(simulator_.Now() - start_time, kNoticeTimeout);
  EXPECT_TRUE(Run(WriteWithMark(client_, 12)).ok());
  EXPECT_LT(simulator_.Now() - start_time, kNoticeTimeout * 3 / 2);
}

TEST_F(SizeWatchTest, EachOverwriteWaitsForAPageWatcherUntilItIsSilent) {
  stream_->Send(WatchPages{file_});
  ASSERT_TRUE(IsWatched());
  for (const bool answers : {true, true, false}) {
    Task<Result<WriteAck>> write = WriteWithMark(client_, 3);
    write.Start();
    const Result<SizeNotice> notice = Run(stream_->Receive<SizeNotice>());
    ASSERT_EQ(notice->pages, (Extent{3, 1}));
    simulator_.RunFor(kNoticeTimeout / 2);
    ASSERT_FALSE(write.is_done());
    if (answers) stream_->Send(*notice);
    simulator_.RunFor(answers ? kNoticeTimeout / 10 : kNoticeTimeout);
    ASSERT_TRUE(write.is_done());
  }
  EXPECT_TRUE(Run(WriteWithMark(client_, 3)).ok());
  EXPECT_FALSE(stream_->has_frame());
  stream_->Send(WatchPages{file_, /*page_age_us=*/1'000'000});
  EXPECT_EQ(Run(stream_->Receive<SizeNotice>())->pages, Extent{});
}

TEST_F(SizeWatchTest, LateDataDoesNotReplaceTheBytesOfANewMapping) {
  EXPECT_EQ(FenceDuringWrite(), '0');
}

TEST_F(SizeWatchTest, LateDataDoesNotReplaceTheBytesOfAnEarlierMapping) {
  stream_->Send(WatchPages{file_});
  ASSERT_TRUE(IsWatched());
  EXPECT_EQ(FenceDuringWrite(), '0');
}

TEST_F(SizeWatchTest, AFenceWaitsForTheCommitOfALiveWrite) {
  RawStream write(client_.channel());
  const Ready ready = OpenWrite(write, MakeWriteRequest(file_, 1));
  Task<Result<FenceChangesReply>> fence = watcher_->Call(FenceChangesRequest{file_});
  fence.Start();
  simulator_.RunFor(20ms);
  ASSERT_FALSE(fence.is_done());
  write.SendFragment(ready.grant.version, 0, "x");
  while (!fence.is_done()) simulator_.RunFor(10us);
  EXPECT_EQ(Read(0, 1), "x");
}

TEST_F(SizeWatchTest, AFenceReportsOnlyATruncateThatIsNotApplied) {
  const auto get_version = [&] {
    return Run(client_.Call(FenceChangesRequest{file_}))->truncate_version;
  };
  EXPECT_EQ(get_version(), 0);
  const Version version = Run(client_.Call(TruncateVersionRequest{file_}))->version;
  EXPECT_EQ(get_version(), version);
  TruncateFile(5);
  EXPECT_EQ(get_version(), 0);
}

TEST_F(SizeWatchTest, ADelayedWatcherExtendsTheTimeout) {
  Task<Result<WriteAck>> write = WriteWithMark(client_, 10);
  write.Start();
  Result<SizeNotice> notice = Run(stream_->Receive<SizeNotice>());
  notice->is_delayed = true;
  for (int index = 0; index < 10; ++index) {
    stream_->Send(*notice);
    simulator_.RunFor(kNoticeTimeout / 2);
  }
  EXPECT_FALSE(write.is_done());
  simulator_.RunFor(kNoticeTimeout);
  EXPECT_TRUE(write.is_done());
}

TEST_F(SizeWatchTest, APendingNoticeOutlastsItsConnectionUntilItsTimeout) {
  Task<Result<WriteAck>> write = WriteWithMark(client_, 10);
  write.Start();
  ASSERT_TRUE(Run(stream_->Receive<SizeNotice>()).ok());
  watcher_->channel().Disconnect("the test closes it");
  simulator_.RunFor(kNoticeTimeout * 9 / 10);
  EXPECT_FALSE(write.is_done());
  simulator_.RunFor(kNoticeTimeout * 2 / 10);
  EXPECT_TRUE(write.is_done());
}

TEST_F(SizeWatchTest, ASizeWatcherWithAClosedConnectionCountsAsSilent) {
  watcher_->channel().Disconnect("the test closes it");
  simulator_.RunFor(kNoticeTimeout / 10);
  const TimePoint start_time = simulator_.Now();
  for (const int offset : {10, 11}) EXPECT_TRUE(Run(WriteWithMark(client_, offset)).ok());
  EXPECT_EQ((simulator_.Now() - start_time) / kNoticeTimeout, 1);
}

TEST_F(SizeWatchTest, APageWatcherWithAClosedConnectionCountsAsSilent) {
  stream_->Send(WatchPages{file_});
  ASSERT_TRUE(IsWatched());
  watcher_->channel().Disconnect("the test closes it");
  simulator_.RunFor(kNoticeTimeout / 10);
  const TimePoint start_time = simulator_.Now();
  for (int index = 0; index < 2; ++index) EXPECT_TRUE(Run(WriteWithMark(client_, 3)).ok());
  EXPECT_EQ((simulator_.Now() - start_time) / kNoticeTimeout, 1);
}

TEST_F(SizeWatchTest, AWatchLastsOnlyWhileItIsRenewed) {
  for (int index = 0; index < 10; ++index) {
    simulator_.RunFor(SizeWatchTable::kWatchLifetime / 2);
    ASSERT_TRUE(IsWatched());
  }
  simulator_.RunFor(2 * SizeWatchTable::kWatchLifetime);
  EXPECT_FALSE(IsWatched());
}

}  // namespace
}  // namespace stripeflow
