#pragma once

#include "net/frame.h"
#include "protocol/data_messages.h"

// The size queries of several files in one request (journal/listings.md).
namespace stripeflow {

inline constexpr std::size_t kMaxSizeBatchCount = 512;

struct SizeBatchReply {
  struct Entry {
    // Absent if the server would have to wait or to return an error, as a SizeRequest does.
    std::optional<SizeReply> size;
    // For kReadLeaseTerm from the request, no write with a later size mark on this server returns,
    // and no size query shows that mark (specs/size_lease.pml). A server of format version 8 does
    // not cover truncates.
    bool is_leased = false;
    SF_FIELDS(size, is_leased)
  };
  std::vector<Entry> entries;
  SF_FIELDS(entries)
};

struct SizeBatchRequest {
  static constexpr MessageType kType = 330;
  using Reply = SizeBatchReply;
  struct Entry {
    SizeRequest query;  // Without `append`.
    bool requests_lease = false;
    SF_FIELDS(query, requests_lease)
  };
  std::vector<Entry> entries;  // At most kMaxSizeBatchCount.
  SF_FIELDS(entries)
};

inline constexpr std::uint32_t kSizeRecallFormatVersion = 9;

// A SizeBatchRequest whose leases cover truncates, and end early with a SizeLeaseRecall.
struct RecallableSizeBatchRequest {
  static constexpr MessageType kType = 331;
  using Reply = SizeBatchReply;
  SizeBatchRequest batch;
  StreamId recall_stream_id = 0;
  SF_FIELDS(batch, recall_stream_id)
};

// From the server. The client sends it back once it has dropped all size leases of `file` that it
// has requested so far.
struct SizeLeaseRecall {
  static constexpr MessageType kType = 332;
  FileId file = 0;
  SF_FIELDS(file)
};

}  // namespace stripeflow
