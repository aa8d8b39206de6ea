#pragma once

#include "client/call.h"

namespace stripeflow::client {

// The replies of one size query. A failed write may have stored only one copy of its size mark, and
// a later query may skip that server. So with parity, a size enters the call's known size only when
// disks of `parity_count` + 1 domains have it (I24).
class ReportedSizes {
 public:
  explicit ReportedSizes(Call& call) : call_(call) {}

  void AddReply(ServerId server, const SizeReply& reply);
  // The largest size that a server has reported since the latest known truncate, or 0.
  std::uint64_t GetMaximum() const;
  // Copies the marks of that server to that many domains, as far as they can store them now,
  // and adds the size to the known size. Returns false if that server does not return the marks.
  Task<Result<bool>> ReplicateMaximum();

 private:
  struct Report {
    ServerId server = kNoServer;
    std::uint64_t size = 0;
  };

  Call& call_;
  Revision truncate_revision_ = 0;  // Of all reports.
  Report maximum_;
  // The largest reports of distinct domains, in descending order. They exclude the acting owners,
  // which only cache marks.
  std::vector<Report> disk_maxima_;
};

}  // namespace stripeflow::client
