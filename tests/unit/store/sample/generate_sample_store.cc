// Writes a sample of the current disk format. docs/disk-format.md says how to archive it.

#include "net/epoll_loop.h"
#include "store/data_directory.h"
#include "unit/store/sample_store.h"

namespace stripeflow::store_test {
namespace {

Task<Status> WriteSample(EventLoop& loop, std::filesystem::path directory) {
  for (const FileId file : {kCheckpointedFile, kReplayedFile}) {
    SF_CO_ASSIGN_OR_RETURN(const DirectoryStore opened,
                           co_await OpenDataDirectory(loop, directory, kSampleOptions));
    SF_CO_RETURN_IF_ERROR(co_await opened.store->Start(kIdentity, file));
    for (const Record& record : MakeSampleRecords(file)) {
      SF_CO_RETURN_IF_ERROR(co_await AppendRecord(loop, *opened.store, record));
    }
    if (file == kCheckpointedFile) SF_CO_RETURN_IF_ERROR(co_await opened.store->Close());
  }
  co_return Status();
}

Status GenerateSample(const std::filesystem::path& directory) {
  SF_ASSIGN_OR_RETURN(const std::unique_ptr<EpollLoop> loop, EpollLoop::Create());
  return loop->RunTask(WriteSample(*loop, directory));
}

}  // namespace
}  // namespace stripeflow::store_test

int main(int argc, char** argv) {
  const stripeflow::Status status =
      argc == 2 ? stripeflow::store_test::GenerateSample(argv[1])
                : stripeflow::MakeError(EINVAL, "usage: generate_sample_store NEW_DIRECTORY");
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? 0 : 1;
}
