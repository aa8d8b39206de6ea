#include "unit/store/sample_store.h"

namespace stripeflow::store_test {

std::vector<Record> MakeSampleRecords(FileId file) {
  PutFragment remote = MakeFragment(file, 3, {{8192, 10}});
  remote.entry.state = FragmentState::kRemote;
  remote.entry.delegate = 9;
  const Truncate truncate = {.revision = 6, .size = 50, .boundaries = {{kHome, 1, 50}}};
  return {MakeFragment(file, 1, {{0, 4 * kKiB}}),
          MakeFragment(file, 2, {{5000, 30}, {kGiB, 70}}),
          MakeGroup(file, 5, 100, {1, 2}),
          remote,
          MakeFragment(file, 4, {{9000, 10}}),
          FreeFragment{file, {.home = kHome, .offset = 9000, .version = 4}},
          MakeGroup(file, 6, 10, {1}),
          FreeGroup{file, 6},
          UpdateFile{file, {.truncates = {truncate}}},
          MakeMark(file, 12345),
          MakeFragment(file + 100, 1, {{0, 10}}),
          MakeDeletion(file + 100),
          SetVariable{Variable::kEventRevision, file}};
}

std::vector<Record> MakeCleanedSampleRecords(int format_version) {
  std::vector<Record> records = MakeSampleRecords(kCheckpointedFile);
  PutFragment missing = MakeFragment(3, 1, {{0, 10}});
  missing.entry.state = FragmentState::kMissing;
  PutFragment delegated = MakeFragment(3, 2, {{10, 20}});
  delegated.entry.fragment.home = 8;
  delegated.entry.fragment.tag = 5;
  delegated.entry.fragment.holder_hint = 6;
  PutGroup group = MakeGroup(3, 7, 4 * kKiB, {1, 2});
  group.group.members[0].delegate = Dependency{.server = 4, .incarnation = 2};
  group.group.members[1].is_provisional = true;
  if (format_version >= 4) {
    delegated.entry.fragment.planned_group = {.id = 14, .collector = 8, .member_count = 1};
    group.group.members[0].fragment.planned_group = {.id = 15, .collector = 1, .member_count = 2};
  }
  records.insert(
      records.end(),
      {missing, delegated, group,
       UpdateFile{3, {.damage_marks = {{kHome, 9}}, .migration = MigrationState(1)}},
       SetVariable{Variable::kVersionFloor, 11}, SetVariable{Variable::kStablePosition, 12},
       SetVariable{Variable::kLostFileIdLimit, 13}});
  if (format_version >= 5) {
    const Truncate extension = {7, 60, {{kHome, 3, 60}}, /*hides_nothing=*/true};
    records.emplace_back(
        UpdateFile{3, {.truncates = {extension}, .loss_marks = {{kHome, 1, 0, 5}}}});
  }
  for (std::uint64_t index = 1; index <= 300; ++index) {
    const PutFragment put = MakeFragment(4, index, {{index * 100, 50}});
    records.emplace_back(put);
    if (index % 3 == 0) {
      records.emplace_back(MakeMark(4, put.entry.fragment.extents[0].end()));
    } else {
      records.emplace_back(FreeFragment{4, put.entry.fragment.GetKey()});
    }
  }
  return records;
}

}  // namespace stripeflow::store_test
