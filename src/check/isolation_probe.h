#pragma once

#include "base/event_loop.h"
#include "base/result.h"
#include "check/check_options.h"
#include "stripeflow/client.h"

namespace stripeflow::check {

// Checks that a server that does not answer delays only the calls that have bytes on it, even in
// the same client and file.
class IsolationProbe {
 public:
  // Creates a file that is striped over the live servers. Each call has the timeout `timeout`.
  static Result<IsolationProbe> Create(const CheckOptions& options, Duration timeout);

  // While the server `unavailable_id` does not answer: starts a write to it, then writes and reads
  // one stripe unit of each other server.
  Status CallOtherServers(std::uint32_t unavailable_id) const;
  // Writes and reads one stripe unit of every server.
  Status CallAllServers() const;
  std::size_t GetServerCount() const { return attributes_.servers.size(); }
  Status RemoveFile() const;

 private:
  IsolationProbe(Client client, File file, FileAttributes attributes, bool may_fill_disks)
      : client_(std::move(client)),
        file_(std::move(file)),
        attributes_(std::move(attributes)),
        may_fill_disks_(may_fill_disks) {}

  Status WriteAndReadUnit(std::uint32_t unit_index) const;

  Client client_;
  File file_;
  FileAttributes attributes_;
  bool may_fill_disks_;
};

}  // namespace stripeflow::check
