#pragma once

#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <string_view>

// A job is the process tree of one `stripeflow run`. Its environment holds the job's id: the name
// of a datagram socket, which every user can list, and a secret, with which each report of a failed
// call must begin. This header needs only libc, and its functions are async-signal-safe.
namespace stripeflow {

inline constexpr const char* kJobVariable = "STRIPEFLOW_JOB";
inline constexpr std::size_t kJobNameSize = 16;
inline constexpr std::size_t kJobSecretSize = 32;
inline constexpr std::size_t kMaxReportSize = 2048;

inline bool IsValidJobId(std::string_view job_id) {
  return job_id.size() == kJobNameSize + kJobSecretSize &&
         job_id.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

// The abstract address of a job's socket. `job_id` must be valid.
class JobAddress {
 public:
  explicit JobAddress(std::string_view job_id) {
    std::copy_n(job_id.data(), kJobNameSize, std::ranges::copy(kPrefix, address_.sun_path + 1).out);
  }
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&address_); }
  static socklen_t size() {
    return offsetof(sockaddr_un, sun_path) + 1 + kPrefix.size() + kJobNameSize;
  }

 private:
  static constexpr std::string_view kPrefix = "stripeflow-job-";

  sockaddr_un address_{.sun_family = AF_UNIX};
};

inline int CreateJobSocket() {
  return ::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
}

// Sends `message` to the job's listener without blocking. Does nothing if `job_id` is malformed or
// the job has ended.
inline void ReportJobFailure(std::string_view job_id, std::string_view message) {
  if (!IsValidJobId(job_id)) return;
  JobAddress address(job_id);
  std::array<iovec, 2> parts = {
      {{const_cast<char*>(job_id.data() + kJobNameSize), kJobSecretSize},
       {const_cast<char*>(message.data()), std::min(message.size(), kMaxReportSize)}}};
  const msghdr header{.msg_name = address.get(),
                      .msg_namelen = JobAddress::size(),
                      .msg_iov = parts.data(),
                      .msg_iovlen = parts.size()};
  const int socket = CreateJobSocket();
  if (socket < 0) return;
  // A full queue already holds a report, and one report fails the job.
  ::syscall(SYS_sendmsg, socket, &header, MSG_NOSIGNAL);
  ::syscall(SYS_close, socket);
}

}  // namespace stripeflow
