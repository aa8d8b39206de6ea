#pragma once

#include "protocol/meta_namespace_messages.h"

// A write intent records in etcd that a mount may have acknowledged writes to a file that are not
// durable. It is stored before the first buffered write returns, so the death of the mount needs no
// action (specs/write_intent.pml).
namespace stripeflow {

enum class WriteIntentAction : std::uint8_t {
  kAdd,
  kRemove,   // All its writes are durable.
  kAbandon,  // One of its writes has failed. It stays, without a session.
};

struct WriteIntentChange {
  FileId file = 0;
  std::uint64_t id = 0;  // Random, and added only once.
  WriteIntentAction action = WriteIntentAction::kAdd;
  SF_FIELDS(file, id, action)
};

struct UpdateWriteIntentsReply {
  // Of the intents in the request, those that exist afterwards. One is not added to a deleted file,
  // a file with several names or a full etcd, and a truncate to the size 0 deletes those of its
  // file.
  std::vector<std::uint64_t> existing_ids;
  SF_FIELDS(existing_ids)
};

// Applies `changes` in order. It fails with EPROTONOSUPPORT unless kFormatVersion is active.
struct UpdateWriteIntentsRequest {
  static constexpr MessageType kType = 510;
  static constexpr std::uint32_t kFormatVersion = 9;
  static constexpr std::size_t kMaxChangeCount = 256;
  using Reply = UpdateWriteIntentsReply;
  // Owns the added intents, and takes no locks. It may be 0 without a kAdd.
  SessionId session = 0;
  // A request adds nothing unless this exceeds the sequences of the session's earlier requests.
  std::uint64_t sequence = 0;
  std::vector<WriteIntentChange> changes;
  SF_FIELDS(session, sequence, changes)
};

}  // namespace stripeflow
