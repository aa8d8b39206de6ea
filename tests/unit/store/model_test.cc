#include <algorithm>
#include <map>
#include <set>

#include "unit/store/simulated_store.h"

namespace stripeflow::store_test {
namespace {

// Runs random concurrent appends, reads and crashes against a reference model. Fragments and groups
// have unique versions and ids, and each has at most one record in flight.
class ModelCheck : SimulatedStore {
 public:
  explicit ModelCheck(std::uint64_t seed) : SimulatedStore(seed), random_(simulator.random()) {
    options.capacity = random_.GenerateBetween(8, 20) * kSegmentSize;
    options.read_cache_size = random_.GenerateSkewed(1, 128) * kChunkSize;
    options.checkpoint_size = random_.GenerateSkewed(kBlockSize, 8 * kMiB);
    options.checkpoint_interval = random_.GenerateSkewed(1us, 1s);
    drive.options().max_latency = random_.GenerateSkewed(50us, 20ms);
  }

  void RunRounds() {
    for (int round = 0; round < 6 && !testing::Test::HasFailure(); ++round) {
      if (round > 0 && random_.Draw(0.2)) RunWithReadOnlyIndex();
      ASSERT_OK(Restart());
      EXPECT_FALSE(store->HasLostRecords());
      EXPECT_GE(store->GetPosition(), acknowledged_position_);
      ResolveUncertainRecords();
      CompareWithModel();
      RunWorkload();
    }
    ASSERT_OK(Restart());
    for (FileId file = 0; file < first_file_ + kFileCount; ++file) (void)Append(MakeDeletion(file));
    EXPECT_TRUE(simulator.RunUntil([&] { return store->GetStatistics().used_bytes == 0; }));
  }

 private:
  static constexpr FileId kFileCount = 4;

  // The crash at the end loses every update of the index, so no segment that it needs may be
  // reused.
  void RunWithReadOnlyIndex() {
    Kill();
    const simulator::IndexContents files = drive.contents().index;
    drive.options().is_index_read_only = true;
    ASSERT_OK(Restart());
    ResolveUncertainRecords();
    RunWorkload();
    LosePowerAndIndexUpdates(files);
    drive.options().is_index_read_only = false;
  }

  void RunWorkload() {
    drive.options().flush_error_probability = random_.Choose({0.0, 0.0, 0.005});
    for (std::uint64_t count = random_.GenerateSkewed(10, 1500); count > 0; --count) {
      StartRandomOperation();
      for (auto steps = random_.GenerateSkewed(1, 40); steps > 1; --steps) {
        simulator.Step(simulator.Now() + 50ms);
      }
      ASSERT_TRUE(simulator.RunUntil([&] { return uncertain_.size() < 64 || has_failed_; }));
    }
    reads_.CancelAll();
    if (random_.Draw(0.7)) LosePower();
    drive.options().flush_error_probability = 0;
    has_failed_ = false;
  }

  void StartRandomOperation() {
    const FileId file = first_file_ + random_.GenerateBelow(kFileCount);
    const std::uint64_t choice = random_.GenerateBelow(200);
    if (choice == 0) return StartAppend(++last_id_, MakeDeletion(first_file_++));

    if (choice >= 130 && !live_.empty()) return UseLiveRecord(choice < 165);
    ++last_id_;
    if (choice < 20) return StartAppend(last_id_, MakeMark(file, last_id_));
    if (choice < 35)
      return StartAppend(last_id_, MakeGroup(file, last_id_, GenerateSize(), {1, 2}));
    std::vector<Extent> extents = {{random_.GenerateSkewed(1, kMiB), GenerateSize()}};
    for (int count = random_.Choose({0, 0, 3}); count > 0 && extents[0].size > 10; --count) {
      extents[0].size -= 10;
      extents.push_back({extents.back().end() + random_.GenerateSkewed(1, kMiB), 10});
    }
    StartAppend(last_id_, MakeFragment(file, last_id_, std::move(extents)));
  }

  std::size_t GenerateSize() {
    return random_.Choose({kChunkSize, kBlockSize, random_.GenerateSkewed(1, kChunkSize)});
  }

  void UseLiveRecord(bool should_free) {
    const std::uint64_t id = random_.Choose(live_).first;
    const Record& record = live_.at(id);
    if (uncertain_.contains(id)) return;
    if (!should_free) {
      return reads_.Spawn(VerifyRecord(record), [this, id](const Status& status) {
        if (status.code() == ENOENT && (!live_.contains(id) || IsBeingRemoved(id))) return;
        EXPECT_OK(status);
      });
    }
    if (const auto* put = std::get_if<PutFragment>(&record)) {
      return StartAppend(id, FreeFragment{put->file, put->entry.fragment.GetKey()});
    }
    StartAppend(id, FreeGroup{GetFile(record), id});
  }

  bool IsBeingRemoved(std::uint64_t id) const {
    return uncertain_.contains(id) || GetFile(live_.at(id)) < first_file_;
  }

  void StartAppend(std::uint64_t id, const Record& record) {
    uncertain_.emplace(id, record);
    AppendRequest request = MakeRequest(record);
    if (random_.Draw(0.1)) request.priority = IoPriority::kBackground;
    const bool must_fit = request.data.view.empty() ? !drive.options().is_index_read_only
                                                    : store->HasFreeSpace(request.data.view.size());
    request.on_commit = [this, id, must_fit](const Result<Commit>& commit) {
      const int code = commit.status().code();
      has_failed_ |= code == EIO;
      if (code == EIO) return;
      const Record finished = uncertain_.extract(id).mapped();
      if (code == ENOSPC && !must_fit) return;
      EXPECT_EQ(code, deleted_.contains(GetFile(finished)) ? ESTALE : 0);
      if (!commit.ok()) return;
      EXPECT_GE(commit->position, std::exchange(acknowledged_position_, commit->position));
      ApplyToModel(id, finished);
    };
    store->Append(std::move(request));
  }

  static FileId GetFile(const Record& record) {
    const auto get_file = []<typename T>(const T& alternative) -> FileId {
      if constexpr (requires { alternative.file; }) return alternative.file;
      return 0;
    };
    return std::visit(get_file, record);
  }

  void ApplyToModel(std::uint64_t id, const Record& record) {
    const auto* update = std::get_if<UpdateFile>(&record);
    if (update == nullptr) {
      if (live_.erase(id) == 0 && DescribeData(record)) live_.emplace(id, record);
    } else if (update->update.is_deleted) {
      deleted_.insert(update->file);
      sizes_.erase(update->file);
      std::erase_if(live_, [&](const auto& item) { return GetFile(item.second) == update->file; });
    } else {
      sizes_[update->file] = std::max(sizes_[update->file], update->update.GetSize());
    }
  }

  Task<Status> VerifyRecord(const Record& record) {
    if (const auto* put = std::get_if<PutGroup>(&record)) return VerifyGroup(*store, *put);
    return VerifyFragment(*store, std::get<PutFragment>(record),
                          random_.Draw(0.2) ? IoPriority::kBackground : IoPriority::kForeground);
  }

  // A record that was in flight at a crash took effect either completely or not at all.
  void ResolveUncertainRecords() {
    for (const auto& [id, record] : std::exchange(uncertain_, {})) {
      bool is_applied = false;
      if (const auto* update = std::get_if<UpdateFile>(&record)) {
        is_applied = !RunTask(store->GetFileState(update->file))->Merge(update->update) &&
                     !deleted_.contains(update->file);
      } else if (DescribeData(record)) {
        is_applied = RunTask(VerifyRecord(record)).code() != ENOENT;
      } else if (live_.contains(id)) {
        is_applied = RunTask(VerifyRecord(live_.at(id))).code() == ENOENT;
      }
      if (is_applied) ApplyToModel(id, record);
    }
  }

  void CompareWithModel() {
    std::uint64_t used_bytes = 0;
    for (const auto& [id, record] : live_) {
      EXPECT_OK(RunTask(VerifyRecord(record)));
      used_bytes += GetCharge(record);
    }
    EXPECT_TRUE(
        simulator.RunUntil([&] { return store->GetStatistics().used_bytes == used_bytes; }));
    for (FileId file = 0; file < first_file_ + kFileCount; ++file) {
      const FileState state = *RunTask(store->GetFileState(file));
      EXPECT_EQ(state.is_deleted, deleted_.contains(file));
      EXPECT_EQ(state.GetSize(), state.is_deleted ? 0 : sizes_[file]);
      CompareRange(file, {0, kMaxFileSize});
      CompareRange(file, {random_.GenerateSkewed(1, kMiB), random_.GenerateSkewed(1, kMiB)});
    }
  }

  void CompareRange(FileId file, Extent range) {
    std::multiset<Version> expected;
    for (const auto& [id, record] : live_) {
      const auto* put = std::get_if<PutFragment>(&record);
      if (put == nullptr || put->file != file) continue;
      const auto overlaps = [&](const Extent& extent) {
        return extent.offset < range.end() && range.offset < extent.end();
      };
      if (std::ranges::any_of(put->entry.fragment.extents, overlaps)) expected.insert(id);
    }
    std::multiset<Version> actual;
    const Result<RangeSnapshot> found = RunTask(store->FindFragments(file, kHome, {range}));
    for (const StoredFragment& stored : found->fragments)
      actual.insert(stored.entry.fragment.version);
    EXPECT_EQ(actual, expected);
  }

  simulator::Random& random_;
  std::uint64_t last_id_ = 0;
  FileId first_file_ = 0;
  std::map<std::uint64_t, Record> live_;
  std::map<std::uint64_t, Record> uncertain_;
  std::map<FileId, std::uint64_t> sizes_;
  std::set<FileId> deleted_;
  LogPosition acknowledged_position_ = 0;
  bool has_failed_ = false;
  TaskScope reads_;
};

// With --gtest_repeat, each repetition continues with new seeds.
TEST(ModelTest, RandomOperationsAndCrashesMatchTheModel) {
  static std::uint64_t seed = 0;
  for (const std::uint64_t end = seed + 100; seed < end && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    ModelCheck(seed).RunRounds();
  }
}

}  // namespace
}  // namespace stripeflow::store_test
