#pragma once

#include "net/format_versions.h"
#include "protocol/meta_types.h"
#include "protocol/version.h"

// The gate of rolling upgrades (I28). These messages are the same in every format version.
namespace stripeflow {

// A storage server or metadata service answers for its own build.
struct GetSupportedFormatsRequest {
  static constexpr MessageType kType = 490;
  using Reply = FormatVersions;
  SF_FIELDS()
};

struct ActiveFormat {
  std::uint32_t version = 0;
  SF_FIELDS(version)
};

struct GetActiveFormatRequest {
  static constexpr MessageType kType = 491;
  using Reply = ActiveFormat;
  SF_FIELDS()
};

// Raises the active format version. The caller has checked that every server in the view supports
// it, so it fails with kPreconditionError if the view has changed since.
struct ActivateFormatRequest {
  static constexpr MessageType kType = 492;
  using Reply = EmptyReply;
  std::uint32_t version = 0;
  Revision expected_view_revision = 0;
  SF_FIELDS(version, expected_view_revision)
};

}  // namespace stripeflow
