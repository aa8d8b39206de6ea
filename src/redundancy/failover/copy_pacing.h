#pragma once

#include "protocol/shard_messages.h"
#include "redundancy/context.h"

// The pace of a rebuild beside clients. Each delegate reports whether its disk can take more, and
// the acting owner adjusts the number of copies in flight. See journal/rebuild-floor.md.
namespace stripeflow {

// Compares the load of the clients on this server's disk with that of all repairs.
class DiskShareMeter {
 public:
  explicit DiskShareMeter(const RedundancyContext& context) : context_(context) {}

  ClientLoad MeasureLoad();

 private:
  // The recent rate of a counter.
  struct Rate {
    void Update(double new_total, double seconds);

    double total = 0;
    double per_second = 0;
  };

  const RedundancyContext& context_;
  TimePoint update_time_ = context_.loop.Now();
  Rate client_seconds_;
  Rate repair_bytes_;
  Rate disk_bytes_;
};

// The number of copies that an acting owner keeps in flight while there are clients.
class CopyWindow {
 public:
  static constexpr std::size_t kMaxSize = 256;

  explicit CopyWindow(const PeerTable& peers) : peers_(peers) {}

  std::size_t GetSize() const;
  // `order_count` copies are waiting or in flight.
  void NoteReply(ClientLoad load, std::size_t order_count);

 private:
  const PeerTable& peers_;
  double added_size_ = 0;
};

}  // namespace stripeflow
