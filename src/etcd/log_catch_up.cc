#include "etcd/log_catch_up.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/file_descriptor.h"
#include "base/scope_exit.h"
#include "etcd/etcd_invocation.h"
#include "etcd/member_directory.h"
#include "etcd/peer_proxy.h"

namespace stripeflow {
namespace {

constexpr Duration kPollInterval = 50ms;
// A candidate asks for votes every 1 to 2 s, and retries a request that has no answer after 5 s.
constexpr Duration kSourceTimeout = 7s;
constexpr int kExecFailureStatus = 127;
// In the data directory. etcd requires the form "host:port" of these names.
constexpr const char* kPeerSocketName = "peer-socket:0";
constexpr const char* kClientSocketName = "client-socket:0";

// Without a certificate, etcd cannot connect to its peers. It then receives through their POST
// requests, and sends on the streams that they open.
Result<pid_t> StartIsolatedEtcd(const EtcdMember& member, const FileDescriptor& data_directory) {
  std::vector<std::string> arguments = member.GetCommonArguments();
  arguments.insert(
      arguments.end(),
      {"--data-dir=.", fmt::format("--listen-peer-urls=unix://{}", kPeerSocketName),
       fmt::format("--listen-client-urls=unix://{}", kClientSocketName), "--log-level=error"});
  const EtcdInvocation invocation(std::move(arguments));
  const pid_t parent_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return MakeSystemError("fork");
  if (pid > 0) return pid;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() == parent_pid && ::fchdir(data_directory.get()) == 0) invocation.Execute();
  ::_exit(kExecFailureStatus);
}

// It does not reap the process.
Status CheckIsRunning(pid_t pid) {
  siginfo_t exit{};
  if (::waitid(P_PID, pid, &exit, WEXITED | WNOHANG | WNOWAIT) != 0) {
    return MakeSystemError("waitid");
  }
  if (exit.si_pid == 0) return {};
  if (exit.si_status == kExecFailureStatus) return {ENOENT, kEtcdExecErrorMessage};
  return MakeError(EIO, "etcd ended with status={} while it was catching up", exit.si_status);
}

}  // namespace

Status CatchUpLog(const EtcdMember& member, const LogSource& source) {
  const FileDescriptor directory(::open(member.data_directory.c_str(), O_PATH | O_CLOEXEC));
  if (!directory.is_valid()) return MakeSystemError("open " + member.data_directory);
  const auto remove_sockets = [&] {
    for (const char* name : {kPeerSocketName, kClientSocketName}) {
      ::unlinkat(directory.get(), name, 0);
    }
  };
  remove_sockets();  // A killed process leaves them behind.
  // Its threads may be blocked on etcd, which must therefore end first.
  std::unique_ptr<PeerProxy> proxy;
  SF_ASSIGN_OR_RETURN(const pid_t pid, StartIsolatedEtcd(member, directory));
  const ScopeExit stop_etcd([&] {
    ::kill(pid, SIGKILL);
    ::waitpid(pid, nullptr, 0);
    remove_sockets();
  });
  // The directory's own path may exceed the limit for socket addresses.
  const std::string path = fmt::format("/proc/self/fd/{}/{}", directory.get(), kPeerSocketName);
  SF_ASSIGN_OR_RETURN(proxy, PeerProxy::Create(member, source.member_id, path));
  while (proxy->GetIdleTime() < kSourceTimeout) {
    std::this_thread::sleep_for(kPollInterval);
    SF_RETURN_IF_ERROR(CheckIsRunning(pid));
    // etcd may delete a log file during the inspection.
    const Result<MemberData> data = InspectMemberDirectory(member.data_directory);
    if (data.ok() && data->log_end >= source.log_end) return {};
  }
  return MakeError(EAGAIN, "member_id={:x} has stopped sending its log", source.member_id);
}

}  // namespace stripeflow
