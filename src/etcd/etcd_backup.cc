#include "etcd/etcd_backup.h"

#include <filesystem>
#include <thread>

#include "base/durable_directory.h"
#include "etcd/certificates.h"
#include "etcd/etcd_client.h"
#include "etcd/etcdctl.h"
#include "etcd/rollback_record.h"
#include "etcd/snapshot_directory.h"
#include "net/epoll_loop.h"

namespace stripeflow {
namespace {

namespace fs = std::filesystem;

// The attempts outlast an election.
constexpr Duration kBarrierTimeout = 8s;
constexpr Duration kAttemptTimeout = 4s;
constexpr Duration kRetryDelay = 200ms;

// The snapshots of an etcd that has started without its data would replace those that have it.
Task<Status> CheckHasServer(EtcdClient& client, std::size_t index, KeyRange server_keys) {
  server_keys.limit = 1;
  const Transaction read{.reads = {server_keys}};
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result,
                         co_await client.Execute(index, read, kAttemptTimeout));
  co_return result.ranges[0].entries.empty() ? Status(ESTALE, kNoServerMessage) : Status();
}

// A member saves a snapshot of its own database, even if that is far behind the others.
Status CheckMemberIsCurrent(const EtcdMember& member, const KeyRange& server_keys) {
  SF_ASSIGN_OR_RETURN(const auto loop, EpollLoop::Create());
  SF_ASSIGN_OR_RETURN(const auto client, EtcdClient::Create(*loop, member.client_addresses,
                                                            member.certificate_directory));
  const TimePoint deadline = loop->Now() + kBarrierTimeout;
  while (true) {
    const Result<RollbackRecord> record =
        loop->RunTask(ReadRollbackRecord(*client, member.index, kAttemptTimeout));
    if (record.ok() && !record->description.empty())
      return MakeError(ESTALE, "etcd was rolled back: {}", record->description);
    Status status = record.status();
    if (status.ok()) status = loop->RunTask(CheckHasServer(*client, member.index, server_keys));
    if (status.ok() || status.code() == ESTALE) return status;
    if (loop->Now() >= deadline) {
      return status.WithContext("cannot confirm that the member has the latest changes");
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

Status CheckFreeSpace(const EtcdMember& member, const std::string& output_directory) {
  const std::string database_path = member.data_directory + "/member/snap/db";
  std::error_code error;
  const std::uint64_t size = fs::file_size(database_path, error);
  if (error) return MakeSystemError("cannot read " + database_path, error.value());
  const std::uint64_t available_size = fs::space(output_directory, error).available;
  if (error) return MakeSystemError("cannot use " + output_directory, error.value());
  if (available_size >= 2 * size) return {};
  return MakeError(ENOSPC, "{} has {} bytes free, less than twice the database's {}",
                   output_directory, available_size, size);
}

// etcdctl writes PATH.part, flushes it and renames it.
Status SaveSnapshot(const EtcdMember& member, const std::string& path) {
  const CertificatePaths paths(member.certificate_directory);
  return RunEtcdctl({"--endpoints=" + member.client_addresses[member.index],
                     "--cert=" + paths.certificate, "--key=" + paths.private_key,
                     "--cacert=" + paths.authority, "snapshot", "save", path})
      .status();
}

}  // namespace

Status BackUpEtcdMember(const EtcdMember& member, const std::string& output_directory,
                        std::size_t keep_count, const KeyRange& server_keys) {
  SF_RETURN_IF_ERROR(EnsureDirectory(output_directory, 0700));
  SF_RETURN_IF_ERROR(CheckFreeSpace(member, output_directory));
  SF_RETURN_IF_ERROR(CheckMemberIsCurrent(member, server_keys));
  SF_ASSIGN_OR_RETURN(const std::string path,
                      AddSnapshot(output_directory, std::bind_front(SaveSnapshot, member)));
  fmt::print("Snapshot saved at {}\n", path);
  return RemoveOldSnapshots(output_directory, keep_count);
}

}  // namespace stripeflow
