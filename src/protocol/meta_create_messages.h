#pragma once

#include "protocol/meta_namespace_messages.h"

namespace stripeflow {

struct PrepareCreateReply {
  FileInfo directory;
  std::optional<FileInfo> file;  // If the name exists.
  // Otherwise, unless a create would have to wait.
  std::optional<FileReservation> reservation;
  SF_FIELDS(directory, file, reservation)
};

// Looks up `name`, and chooses the id and layout for a regular file if it is absent. It stores
// nothing, so the caller may discard the reply.
struct PrepareCreateRequest {
  static constexpr MessageType kType = 320;
  using Reply = PrepareCreateReply;
  FileId directory = 0;
  std::string name;
  Striping default_striping;  // As in CreateRequest.
  SF_FIELDS(directory, name, default_striping)
};

}  // namespace stripeflow
