#pragma once

#include "protocol/meta_namespace_messages.h"

namespace stripeflow {

struct LookupPathReply {
  // The file of each name. It ends before an absent name, and after a file that is no directory.
  std::vector<FileInfo> files;
  std::optional<FileInfo> sibling;
  std::optional<FileInfo> base;
  // Unless 0, all replies with this revision are current for `lease_duration_us` from the sending
  // of this request.
  Revision lease_revision = 0;
  std::uint32_t lease_duration_us = 0;
  SF_FIELDS(files, sibling, base, lease_revision, lease_duration_us)
};

// Looks up each of `names` in the directory before it, as consecutive LookupRequests would.
struct LookupPathRequest {
  static constexpr MessageType kType = 321;
  static constexpr std::uint32_t kFormatVersion = 9;
  static constexpr std::size_t kMaxNameCount = 16;
  using Reply = LookupPathReply;
  FileId base = 0;
  std::vector<std::string> names;
  std::string sibling_name;    // Unless empty, a second name in the directory of the last one.
  bool includes_base = false;  // The result is then ESTALE if it has been deleted.
  SF_FIELDS(base, names, sibling_name, includes_base)
};

}  // namespace stripeflow
