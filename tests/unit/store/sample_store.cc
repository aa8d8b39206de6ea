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

}  // namespace stripeflow::store_test
