#pragma once

#include "protocol/meta_membership_messages.h"

namespace stripeflow {

struct GetAbsenceReply {
  // At some time during the call, the disk had never had a record of a file with this or a higher
  // id.
  FileId file_id_limit = 0;
  SF_FIELDS(file_id_limit)
};

struct GetAbsenceRequest {
  static constexpr MessageType kType = 184;
  static constexpr std::uint32_t kFormatVersion = 9;
  using Reply = GetAbsenceReply;
  ServerId server = 0;
  SF_FIELDS(server)
};

}  // namespace stripeflow
