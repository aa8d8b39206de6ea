#include "unit/store/test_records.h"

#include <algorithm>
#include <random>

#include "base/crc32c.h"
#include "store/io/block_buffer.h"
#include "store/log/commit_record.h"

namespace stripeflow::store_test {
namespace {

// Repeats the lookup while the cleaner moves the record.
template <typename Lookup>
Task<Status> VerifyData(Store& store, Lookup look_up, SharedBytes expected, IoPriority priority) {
  while (true) {
    SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await look_up());
    if (!stored) co_return MakeError(ENOENT, "the record is not in the index");
    const Result<SharedBytes> data = co_await store.ReadData(stored->address, priority);
    if (data.status().code() == EAGAIN) continue;
    SF_CO_RETURN_IF_ERROR(data);
    if (AsString(data->view) == AsString(expected.view)) co_return Status();
    co_return MakeError(EBADMSG, "the store returned wrong bytes");
  }
}

template <typename T>
Task<Status> GetFirstError(std::vector<Task<T>> tasks) {
  const std::vector<T> outcomes = co_await WhenAll(std::move(tasks));
  for (const T& outcome : outcomes) SF_CO_RETURN_IF_ERROR(outcome);
  co_return Status();
}

}  // namespace

SharedBytes MakeData(std::uint64_t seed, std::size_t size) {
  const auto buffer = std::make_shared<BlockBuffer>(size);
  std::mt19937_64 engine(seed);
  for (std::size_t offset = 0; offset < size; offset += sizeof(std::uint64_t)) {
    const std::uint64_t word = engine();
    std::memcpy(buffer->view().data() + offset, &word, sizeof(word));
  }
  return {buffer->view().first(size), buffer};
}

PutFragment MakeFragment(FileId file, Version version, std::vector<Extent> extents) {
  Fragment fragment{.home = kHome, .version = version, .extents = std::move(extents)};
  fragment.crc = ComputeCrc32c(MakeData(version, fragment.GetSize()).view);
  return {file, {std::move(fragment)}};
}

PutGroup MakeGroup(FileId file, GroupId id, std::size_t size, const std::vector<ServerId>& homes) {
  ParityGroup group{.id = id, .crc = ComputeCrc32c(MakeData(id, size).view)};
  for (const ServerId home : homes) {
    group.members.push_back(
        {.fragment = {.home = home, .version = id, .extents = {{0, size}}}, .home_position = id});
  }
  return {file, std::move(group)};
}

UpdateFile MakeMark(FileId file, std::uint64_t end) {
  return {file, {.marks = {{.home = kHome, .version = 1, .end = end}}}};
}

UpdateFile MakeDeletion(FileId file) { return {file, {.is_deleted = true}}; }

AppendRequest MakeRequest(Record record) {
  SharedBytes data;
  if (const auto* parity = std::get_if<PutGroup>(&record)) {
    data = MakeData(parity->group.id, parity->group.GetSize());
  }
  const auto* put = std::get_if<PutFragment>(&record);
  if (put != nullptr && put->entry.state == FragmentState::kStored) {
    data = MakeData(put->entry.fragment.version, put->entry.fragment.GetSize());
  }
  return {.record = std::move(record), .data = std::move(data)};
}

Task<Result<Commit>> AppendRecord(EventLoop& loop, Store& store, Record record) {
  AppendRequest request = MakeRequest(std::move(record));
  return CommitRecord(loop, store, std::move(request.record), std::move(request.data));
}

Task<Status> AppendRecords(EventLoop& loop, Store& store, std::vector<Record> records) {
  std::vector<Task<Result<Commit>>> appends;
  appends.reserve(records.size());
  for (Record& record : records) appends.push_back(AppendRecord(loop, store, std::move(record)));
  return GetFirstError(std::move(appends));
}

Task<Status> VerifyFragments(Store& store, std::vector<PutFragment> fragments) {
  std::vector<Task<Status>> reads;
  reads.reserve(fragments.size());
  for (const PutFragment& fragment : fragments) reads.push_back(VerifyFragment(store, fragment));
  return GetFirstError(std::move(reads));
}

Task<Status> VerifyFragment(Store& store, PutFragment expected, IoPriority priority) {
  const auto look_up = [&store, file = expected.file, key = expected.entry.fragment.GetKey()] {
    return store.GetFragment(file, key);
  };
  return VerifyData(store, look_up, MakeRequest(expected).data, priority);
}

Task<Status> VerifyGroup(Store& store, PutGroup expected) {
  const auto look_up = [&store, file = expected.file, id = expected.group.id] {
    return store.GetGroup(file, id);
  };
  return VerifyData(store, look_up, MakeRequest(expected).data, IoPriority::kForeground);
}

}  // namespace stripeflow::store_test
