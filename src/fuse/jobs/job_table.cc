#include "fuse/jobs/job_table.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <thread>

#include "base/event_loop.h"
#include "fuse/callers/caller.h"
#include "fuse/connection/handshake.h"

namespace stripeflow::mount {
namespace {

// How long a failed call waits for the jobs that check whether it is theirs.
constexpr Duration kAttributionTimeout = 5s;

// Abstract socket addresses belong to a network namespace, and setns affects only its thread.
Result<FileDescriptor> ConnectInNamespace(const Ancestor& process) {
  const std::string path = fmt::format("/proc/{}/ns/net", process.pid);
  std::error_code error;
  if (std::filesystem::equivalent(path, "/proc/self/ns/net", error) || error) {
    return ConnectToJob(process.name);
  }
  std::optional<Result<FileDescriptor>> socket;
  try {
    std::thread([&] {
      const FileDescriptor network(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
      socket.emplace(::setns(network.get(), CLONE_NEWNET) == 0
                         ? ConnectToJob(process.name)
                         : MakeSystemError("enter its network namespace"));
    }).join();
  } catch (const std::system_error& exception) {
    return MakeSystemError("start a thread", exception.code().value());
  }
  return std::move(*socket);
}

// `run` gives up its name before it closes its socket, unless it is killed.
bool HasJobEnded(const Ancestor& process) {
  const Result<std::vector<Ancestor>> current = ListAncestors(process.pid);
  return current.ok() && (current->empty() || current->front().name != process.name ||
                          IsThreadExiting(process.pid));
}

// /proc lacks both a hidden thread and one that has exited. A request outlives its caller if it
// reads ahead, or after an abort of the connection.
bool HasCallerExited(const fuse_ctx& caller) {
  return caller.pid != 0 && ::kill(caller.pid, 0) != 0 && errno == ESRCH;
}

bool WatchOnce(const FileDescriptor& epoll, int descriptor) {
  epoll_event event{.events = EPOLLIN | EPOLLONESHOT};
  return ::epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

bool IsProcUsable() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self", error) == std::to_string(::getpid());
}

}  // namespace

JobConnection::JobConnection(FileDescriptor socket) : socket_(std::move(socket)) {
  socklen_t size = sizeof(credentials_);
  ::getsockopt(socket_.get(), SOL_SOCKET, SO_PEERCRED, &credentials_, &size);
}

JobConnection::~JobConnection() { SendGoodbye(); }

bool JobConnection::Send(JobMessage message) const {
  // A job in a user namespace cannot tell root from other users, so root sends as the job's user.
  const ucred sender{::getpid(), credentials_.uid, ::getgid()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(sender))> control{};
  iovec buffer{&message, sizeof(message)};
  msghdr header{.msg_iov = &buffer,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  cmsghdr* const item = CMSG_FIRSTHDR(&header);
  *item = {CMSG_LEN(sizeof(sender)), SOL_SOCKET, SCM_CREDENTIALS};
  std::memcpy(CMSG_DATA(item), &sender, sizeof(sender));
  return ::sendmsg(socket_.get(), &header, MSG_NOSIGNAL) > 0 ||
         ::send(socket_.get(), &message, sizeof(message), MSG_NOSIGNAL) > 0;
}

void JobConnection::AddInterruptedCall(std::shared_ptr<const InterruptedCall> call) const {
  const std::scoped_lock lock(mutex_);
  std::erase_if(interrupted_calls_, [](const auto& other) { return other->is_repeated.load(); });
  interrupted_calls_.push_back(std::move(call));
}

void JobConnection::SendGoodbye() const {
  for (const auto& call : std::exchange(interrupted_calls_, {})) {
    if (call->is_repeated) continue;
    Send(JobMessage::Create(JobMessageType::kFailure, call->description));
    break;  // Further ones could fill the job's queue.
  }
  Send(JobMessage::CreateGoodbye(usage_));
}

void JobConnection::ConfirmEnd() const {
  const std::scoped_lock lock(mutex_);
  has_ended_ = true;
  if (pending_write_count_ == 0) SendGoodbye();
}

void JobConnection::AddUsage(const JobUsage& usage) const {
  const std::scoped_lock lock(mutex_);
  usage_ += usage;
}

bool JobConnection::WaitForClose(int timeout_ms) const {
  pollfd event{socket_.get(), POLLRDHUP};
  return ::poll(&event, 1, timeout_ms) > 0;
}

PendingJobWrite::PendingJobWrite(std::shared_ptr<const JobConnection> job) {
  const std::scoped_lock lock(job->mutex_);
  if (job->has_ended_) return;
  ++job->pending_write_count_;
  job_ = std::move(job);
}

PendingJobWrite::~PendingJobWrite() {
  if (!job_) return;
  if (!status_.ok()) job_->Send(JobMessage::Create(JobMessageType::kFailure, status_.message()));
  const std::scoped_lock lock(job_->mutex_);
  if (--job_->pending_write_count_ == 0 && job_->has_ended_) job_->SendGoodbye();
}

JobTable::JobTable(std::string_view mount_point)
    : hello_(JobMessage::Create(JobMessageType::kHello, mount_point)),
      is_proc_usable_(IsProcUsable()),
      usage_([this] { ::eventfd_write(wakeup_event_.get(), 1); }) {}

Status JobTable::Start(int fuse_descriptor, MountIdentity identity) {
  fuse_descriptor_ = fuse_descriptor;
  identity_ = identity;
  epoll_ = FileDescriptor(::epoll_create1(EPOLL_CLOEXEC));
  wakeup_event_ = FileDescriptor(::eventfd(0, EFD_CLOEXEC));
  // Each write to the event ends one wait.
  epoll_event wakeup{.events = EPOLLIN | EPOLLET, .data = {.fd = wakeup_event_.get()}};
  if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, wakeup_event_.get(), &wakeup) != 0)
    return MakeSystemError("epoll_ctl");
  thread_ = std::jthread([this](const std::stop_token& stop) {
    ::pthread_setname_np(::pthread_self(), "sf-fuse-job");
    const std::stop_callback wake_up(stop, [this] { ::eventfd_write(wakeup_event_.get(), 1); });
    while (!stop.stop_requested()) {
      epoll_event event{};
      ::epoll_wait(epoll_.get(), &event, 1, -1);
      IdentifyThreads();
      if (event.data.fd != wakeup_event_.get()) RemoveEndedJobs();
    }
  });
  return {};
}

Result<JobSettings> JobTable::FindJobs(const fuse_ctx& caller, JobDependency dependency) {
  SF_ASSIGN_OR_RETURN(const std::vector<Ancestor> ancestors, ListVisibleAncestors(caller.pid));
  usage_.SetAncestors(caller.pid, ancestors);
  if (!ancestors.empty() || HasCallerExited(caller))
    return ConnectToAncestors(ancestors, dependency);
  SF_ASSIGN_OR_RETURN(JobConnections jobs, ConnectToUserJobs(caller.uid, /*is_exclusive=*/false));
  return JobSettings{.connections = std::move(jobs), .is_ambiguous = true};
}

bool JobTable::RecordThread(pid_t thread_id) {
  const std::scoped_lock lock(thread_mutex_);
  return recent_thread_ids_.insert(thread_id).second;
}

bool JobTable::IsThreadRecorded(pid_t thread_id) {
  const std::scoped_lock lock(thread_mutex_);
  return recent_thread_ids_.contains(thread_id);
}

void JobTable::ForgetThreads() {
  // The mutex is held while a job is being connected.
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) DistributeUsage();
  const std::scoped_lock lock(thread_mutex_);
  recent_thread_ids_.clear();
}

std::shared_ptr<const InterruptedCall> JobTable::AddInterruptedCall(const JobFailure& failure) {
  if (!failure.interrupted_call || !failure.caller || !is_proc_usable_) return nullptr;
  const pid_t thread_id = failure.caller->pid;
  // The preload library may announce the repetition of a write.
  const bool is_write = std::string_view(failure.interrupted_call->name) == "write";
  if (!failure.arguments && (!is_write || thread_id == 0)) return nullptr;
  const std::shared_ptr<InterruptedCall> call(new InterruptedCall{
      thread_id, *failure.interrupted_call, failure.arguments, failure.description});
  interrupted_calls_.Add(call);
  return call;
}

Status JobTable::ReportFailure(const JobFailure& failure) {
  const JobMessage message = JobMessage::Create(JobMessageType::kFailure, failure.description);
  const auto report = [&, call = AddInterruptedCall(failure)](const JobConnection& job) {
    if (call) {
      job.AddInterruptedCall(call);
    } else {
      job.Send(message);
    }
  };
  for (const ConnectionPtr& job : failure.opener_jobs) report(*job);
  if (!failure.caller) return {};
  SF_ASSIGN_OR_RETURN(const std::vector<Ancestor> ancestors,
                      ListVisibleAncestors(failure.caller->pid));
  if (ancestors.empty() && !HasCallerExited(*failure.caller)) {
    return ReportToUserJobs(failure.caller->uid, failure);
  }
  SF_ASSIGN_OR_RETURN(const JobSettings jobs,
                      ConnectToAncestors(ancestors, JobDependency::kUntilJobEnds));
  for (const ConnectionPtr& job : jobs.connections) {
    if (!failure.opener_jobs.contains(job)) report(*job);
  }
  return {};
}

void JobTable::ReportStop(const std::vector<Ancestor>& exempt_processes) {
  const std::string text = fmt::format("the mount on {} stopped during the job", hello_.GetText());
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, job] : known_jobs_) {
    // `run` gives up its name as soon as its command has exited.
    if (std::ranges::count(exempt_processes, job->credentials().pid, &Ancestor::pid) != 0) continue;
    if (stop_reported_job_names_.insert(name).second)
      job->Send(JobMessage::Create(JobMessageType::kFailure, text));
  }
}

void JobTable::ReportEnd() {
  const Result<std::vector<Ancestor>> ancestors = ListVisibleAncestors(::getpid());
  ReportStop(ancestors.ok() && HasBeenUnmounted() ? *ancestors : std::vector<Ancestor>());
  const std::scoped_lock lock(mutex_);
  DistributeUsage();
}

// `umount -f` aborts the connection of a mount that is in use, but leaves it mounted.
bool JobTable::HasBeenUnmounted() const {
  const Result<std::vector<MountEntry>> mounts = ListMounts();
  const auto is_own = [this](const MountEntry& entry) { return IsSameMount(entry, identity_); };
  return IsAborted(fuse_descriptor_) && mounts.ok() && std::ranges::none_of(*mounts, is_own);
}

Status JobTable::SendHello(const JobConnection& job) const {
  if ((epoll_.is_valid() && !WatchOnce(epoll_, job.descriptor())) || !job.Send(hello_)) {
    return MakeSystemError("send to its socket");
  }
  return {};
}

void JobTable::RemoveClosedCandidates() {
  std::erase_if(candidate_jobs_, [](const auto& entry) { return entry.second.expired(); });
}

void JobTable::IdentifyThreads() {
  for (const pid_t thread_id : usage_.ListUnidentifiedThreads()) {
    const Result<std::vector<Ancestor>> ancestors = ListVisibleAncestors(thread_id);
    usage_.SetAncestors(thread_id, ancestors.ok() ? *ancestors : std::vector<Ancestor>());
  }
}

void JobTable::DistributeUsage() {
  const std::map<pid_t, JobUsage> usage = usage_.TakeUsage();
  for (const auto& [name, job] : known_jobs_) {
    const auto entry = usage.find(job->credentials().pid);
    if (entry != usage.end()) job->AddUsage(entry->second);
  }
}

void JobTable::RemoveEndedJobs() {
  const auto answer_if_ended = [&](const ConnectionPtr& job) {
    // After an abort, calls fail without a request. The mount then stops, and reports that.
    if (!job->WaitForClose(0) || IsAborted(fuse_descriptor_)) return false;
    DistributeUsage();
    job->ConfirmEnd();
    return true;
  };
  const std::scoped_lock lock(mutex_);
  std::erase_if(known_jobs_, [&](const auto& entry) { return answer_if_ended(entry.second); });
  std::erase_if(candidate_jobs_, [&](const auto& entry) {
    const ConnectionPtr job = entry.second.lock();
    return !job || answer_if_ended(job);
  });
}

Result<std::vector<Ancestor>> JobTable::ListVisibleAncestors(pid_t thread_id) const {
  return ListAncestors(is_proc_usable_ ? thread_id : 0);
}

Result<JobSettings> JobTable::ConnectToAncestors(const std::vector<Ancestor>& ancestors,
                                                 JobDependency dependency) {
  JobSettings jobs;
  for (auto process = ancestors.begin(); process != ancestors.end(); ++process) {
    // A child of `run` has the same name until its exec.
    const bool is_inherited = process + 1 != ancestors.end() && process[1].name == process->name;
    if (!IsJobName(process->name) || is_inherited) continue;
    const Result<ConnectionPtr> connection = ConnectToProcess(*process, dependency);
    if (connection.ok()) {
      jobs.connections.insert(*connection);
      jobs.uses_write_behind |= UsesWriteBehind(process->name);
    } else if (!HasJobEnded(*process)) {
      return MakeError(EIO, "cannot report failures to `stripeflow run` with pid={}: {}",
                       process->pid, connection.status().message());
    }
  }
  return jobs;
}

Result<JobTable::ConnectionPtr> JobTable::ConnectToProcess(const Ancestor& process,
                                                           JobDependency dependency) {
  const std::scoped_lock lock(mutex_);
  RemoveClosedCandidates();
  const auto entry = known_jobs_.find(process.name);
  ConnectionPtr job =
      entry != known_jobs_.end() ? entry->second : candidate_jobs_[process.name].lock();
  if (!job || job->credentials().pid != process.pid) {
    SF_ASSIGN_OR_RETURN(FileDescriptor socket, ConnectInNamespace(process));
    job = std::make_shared<const JobConnection>(std::move(socket));
    // Any process can take the name of another user's job.
    if (job->credentials().pid != process.pid) {
      return MakeError(EPERM, "its socket belongs to pid={}", job->credentials().pid);
    }
    SF_RETURN_IF_ERROR(SendHello(*job));
  }
  if (dependency == JobDependency::kUntilJobEnds) {
    known_jobs_[process.name] = job;
    candidate_jobs_.erase(process.name);
  } else if (entry == known_jobs_.end()) {
    candidate_jobs_[process.name] = job;
  }
  return job;
}

Result<JobConnections> JobTable::ConnectToUserJobs(uid_t uid, bool is_exclusive) {
  SF_ASSIGN_OR_RETURN(const std::vector<std::string> names, ListJobNames());
  const std::scoped_lock lock(mutex_);
  RemoveClosedCandidates();
  JobConnections jobs;
  for (const std::string& name : names) {
    const bool may_reuse = !is_exclusive && candidate_jobs_.contains(name);
    ConnectionPtr job = may_reuse ? candidate_jobs_[name].lock() : nullptr;
    const bool is_new = !job;
    if (is_new) {
      Result<FileDescriptor> socket = ConnectToJob(name);
      if (!socket.ok()) continue;
      job = std::make_shared<const JobConnection>(std::move(*socket));
    }
    // Only root's job can have processes of other users.
    if (job->credentials().uid != uid && job->credentials().uid != 0) continue;
    if (is_new && !SendHello(*job).ok()) continue;
    if (!is_exclusive) candidate_jobs_[name] = job;
    jobs.insert(std::move(job));
  }
  return jobs;
}

Status JobTable::ReportToUserJobs(uid_t uid, const JobFailure& failure) {
  JobMessage message = JobMessage::Create(JobMessageType::kFailure, failure.description);
  if (failure.open_file) {
    message.type = JobMessageType::kUnattributedFailure;
    message.device = failure.open_file->device;
    message.file_id = failure.open_file->inode;
  }
  SF_ASSIGN_OR_RETURN(const JobConnections jobs, ConnectToUserJobs(uid, /*is_exclusive=*/true));
  for (const ConnectionPtr& job : jobs) job->Send(message);
  if (!failure.open_file) return {};
  const auto deadline = std::chrono::steady_clock::now() + kAttributionTimeout;
  for (const ConnectionPtr& job : jobs) {
    const auto timeout_ms = static_cast<int>((deadline - std::chrono::steady_clock::now()) / 1ms);
    job->WaitForClose(std::max(timeout_ms, 0));
  }
  return {};
}

}  // namespace stripeflow::mount
