// Writes the samples of the current disk format. docs/internals/disk-format.md says how to archive
// them.

#include "net/epoll_loop.h"
#include "store/data_directory.h"
#include "store/log/superblock.h"
#include "unit/store/sample_store.h"

namespace stripeflow::store_test {
namespace {

// One run of a server that commits each record by itself. Only its first run ends cleanly.
Task<Result<StoreStatistics>> WriteRecords(EventLoop& loop, std::filesystem::path directory,
                                           Incarnation incarnation, std::vector<Record> records) {
  SF_CO_ASSIGN_OR_RETURN(const DirectoryStore opened,
                         co_await OpenDataDirectory(loop, directory, kSampleOptions));
  SF_CO_RETURN_IF_ERROR(co_await opened.store->Start(kIdentity, incarnation));
  for (const Record& record : records) {
    SF_CO_RETURN_IF_ERROR(co_await AppendRecord(loop, *opened.store, record));
  }
  if (incarnation == 1) SF_CO_RETURN_IF_ERROR(co_await opened.store->Close());
  co_return opened.store->GetStatistics();
}

Status GenerateSamples(const std::filesystem::path& directory) {
  SF_ASSIGN_OR_RETURN(const std::unique_ptr<EpollLoop> loop, EpollLoop::Create());
  for (const FileId file : {kCheckpointedFile, kReplayedFile}) {
    SF_RETURN_IF_ERROR(
        loop->RunTask(WriteRecords(*loop, directory / "crashed", file, MakeSampleRecords(file))));
  }
  SF_ASSIGN_OR_RETURN(const StoreStatistics statistics,
                      loop->RunTask(WriteRecords(*loop, directory / "cleaned", 1,
                                                 MakeCleanedSampleRecords(kDiskFormatVersion))));
  return statistics.cleaned_bytes > 0 ? Status() : MakeError(EINVAL, "no record was cleaned");
}

}  // namespace
}  // namespace stripeflow::store_test

int main(int argc, char** argv) {
  const stripeflow::Status status =
      argc == 2 ? stripeflow::store_test::GenerateSamples(argv[1])
                : stripeflow::MakeError(EINVAL, "usage: generate_sample_store NEW_DIRECTORY");
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? 0 : 1;
}
