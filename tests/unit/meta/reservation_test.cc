#include <sys/stat.h>

#include <set>

#include "meta/namespace/reservations.h"
#include "meta/placement/weights.h"
#include "protocol/meta_create_messages.h"
#include "protocol/meta_watermark_messages.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

class ReservationTest : public MetaFixture {
 protected:
  static constexpr ServerId kServerCount = 8;

  ReservationTest() { StartServers(kServerCount); }

  PrepareCreateReply Prepare(const std::string& name) {
    return *Call(PrepareCreateRequest{kRootDirectoryId, name});
  }
  Result<CreateReply> Commit(const std::string& name, const FileReservation& reservation) {
    return Call(CreateRequest{.path = {.path = name}, .reservation = reservation});
  }
  void ChangeWeights() {
    const Revision revision = GetView().revision;
    ++weight_change_count_;
    for (ServerId id = 0; id < kServerCount; ++id) {
      const bool is_empty = id == weight_change_count_ % kServerCount;
      ASSERT_EQ(GetCode(ReportFreeSpaceRequest{id, {kGiB, is_empty ? kGiB : kGiB / 8}}), 0);
    }
    simulator_.RunFor(2 * kWeightUpdateInterval);
    ASSERT_GT(GetView().revision, revision);
  }

 private:
  std::size_t weight_change_count_ = 0;
};

TEST_F(ReservationTest, AnyServiceCreatesTheFileWithItsReservedIdAndLayout) {
  for (std::size_t index = 0; index < kServiceCount; ++index) {
    const std::string name = std::to_string(index);
    const FileReservation reservation = Prepare(name).reservation.value();
    EXPECT_EQ(LookUp(name).status().code(), ENOENT);
    const auto client = StartClient("host" + name, index);
    const CreateRequest create{.path = {.path = name}, .reservation = reservation};
    ASSERT_TRUE(RunTask(client->meta.Call(create, GetDeadline())).ok());
    const PrepareCreateReply reply = Prepare(name);
    EXPECT_FALSE(reply.reservation);
    EXPECT_EQ(reply.file.value().id, reservation.id);
    EXPECT_EQ(Encode(reply.file->layout), Encode(reservation.layout));
    EXPECT_EQ(Encode(reply.directory), Encode(*LookUp("/")));
  }
}

TEST_F(ReservationTest, ANameAndAnIdAreTakenOnlyOnce) {
  const FileReservation first = Prepare("f").reservation.value();
  const FileReservation second = Prepare("f").reservation.value();
  EXPECT_NE(first.id, second.id);
  ASSERT_TRUE(Commit("f", first).ok());
  EXPECT_EQ(Commit("f", second).status().code(), EEXIST);
  EXPECT_EQ(Commit("g", first).status().code(), EINVAL);
  EXPECT_EQ(Commit("g", {.id = kRootDirectoryId}).status().code(), EINVAL);
  EXPECT_THAT(ListNames("/"), testing::ElementsAre("f"));
}

TEST_F(ReservationTest, AnIdBelowTheFloorIsRefused) {
  const FileReservation reservation = Prepare("f").reservation.value();
  const FileId floor = Call(FileIdFloorRequest{.must_be_current = true})->floor;
  ASSERT_GT(floor, reservation.id);
  EXPECT_EQ(Commit("f", reservation).status().code(), kPreconditionError);
  EXPECT_GE(Commit("f", Prepare("f").reservation.value())->file.id, floor);
}

TEST_F(ReservationTest, TheFloorWaitsForTheEndOfABurstOfCreates) {
  const FileReservation reservation = Prepare("f").reservation.value();
  EXPECT_LE(Call(FileIdFloorRequest())->floor, reservation.id);
  ASSERT_TRUE(Commit("f", reservation).ok());
  simulator_.RunFor(ReservationActivity::kIdleTime);
  EXPECT_GT(Call(FileIdFloorRequest())->floor, reservation.id);
}

TEST_F(ReservationTest, TheFloorRisesDuringContinuousCreates) {
  std::set<FileId> floors;
  const TimePoint end_time = simulator_.Now() + ReservationActivity::kMaxFloorDelay * 7 / 2;
  for (; simulator_.Now() < end_time; simulator_.RunFor(ReservationActivity::kIdleTime / 2)) {
    Prepare("f");
    floors.insert(Call(FileIdFloorRequest())->floor);
  }
  EXPECT_EQ(floors.size(), 4);
}

TEST_F(ReservationTest, ItOutlastsChangesOfTheWeights) {
  const SetAttributesRequest narrowing{.file = kRootDirectoryId, .striping = Striping{0, 2}};
  ASSERT_TRUE(RunTask(client_->meta.SetAttributes(narrowing, GetDeadline())).ok());
  std::vector<FileReservation> reservations;
  for (int index = 0; index < 4; ++index) {
    reservations.push_back(Prepare(std::to_string(index)).reservation.value());
    ChangeWeights();
  }
  for (std::size_t index = 0; index < reservations.size(); ++index) {
    const Result<CreateReply> reply = Commit(std::to_string(index), reservations[index]);
    ASSERT_TRUE(reply.ok()) << reply.status().message();
    EXPECT_EQ(Encode(reply->file.layout), Encode(reservations[index].layout));
  }
}

TEST_F(ReservationTest, AChangeOfTheWeightsHidesNoOtherChange) {
  const std::function<int()> changes[] = {
      [&] { return GetCode(FileIdFloorRequest{.must_be_current = true}); },
      [&] { return GetCode(SetDrainingRequest{.server = 0, .is_draining = true}); },
      [&] {
        return GetCode(SetAttributesRequest{.file = kRootDirectoryId, .striping = Striping{0, 2}});
      }};
  for (const auto& change : changes) {
    const FileReservation reservation = Prepare("f").reservation.value();
    ChangeWeights();
    ASSERT_EQ(change(), 0);
    ChangeWeights();
    EXPECT_EQ(Commit("f", reservation).status().code(), kPreconditionError);
  }
}

TEST_F(ReservationTest, InvalidServersAreRefusedAfterAChangeOfTheWeights) {
  FileReservation reservation = Prepare("f").reservation.value();
  ChangeWeights();
  for (const ServerId server : {reservation.layout.servers[1], kServerCount}) {
    reservation.layout.servers[0] = server;
    EXPECT_EQ(Commit("f", reservation).status().code(), kPreconditionError);
  }
}

TEST_F(ReservationTest, AChangeOfTheDirectoryOutdatesIt) {
  const SetAttributesRequest changes[] = {{.file = kRootDirectoryId, .mode = S_ISGID | 0777},
                                          {.file = kRootDirectoryId, .striping = Striping{0, 1}}};
  for (const SetAttributesRequest& change : changes) {
    const FileReservation reservation = Prepare("f").reservation.value();
    ASSERT_TRUE(RunTask(client_->meta.SetAttributes(change, GetDeadline())).ok());
    EXPECT_EQ(Commit("f", reservation).status().code(), kPreconditionError);
  }
}

TEST_F(ReservationTest, BadNamesAndDirectoriesAreRefused) {
  const FileId file = Create("/f")->id;
  EXPECT_EQ(GetCode(PrepareCreateRequest{file, "g"}), ENOTDIR);
  EXPECT_EQ(GetCode(PrepareCreateRequest{file + 1, "g"}), ENOENT);
  EXPECT_EQ(GetCode(PrepareCreateRequest{kRootDirectoryId, ""}), EINVAL);
  EXPECT_EQ(GetCode(PrepareCreateRequest{kRootDirectoryId, std::string(256, 'x')}), ENAMETOOLONG);
}

}  // namespace
}  // namespace stripeflow::meta
