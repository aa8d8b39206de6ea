#pragma once

#include <string>

#include "base/codec.h"
#include "protocol/capability.h"
#include "protocol/layout.h"

namespace stripeflow {

// Everything that the data path needs to know about a file.
struct FileHandle {
  FileReference reference;
  Layout layout;
  SF_FIELDS(reference, layout)
};

// Returns the argument of Client::OpenHandle.
inline std::string EncodeFileHandle(const FileHandle& handle) {
  return std::string(AsString(Encode(handle)));
}

// Returns the value of ClientOptions::ticket.
inline std::string EncodeTicket(const Credentials& ticket) {
  return std::string(AsString(Encode(ticket)));
}

}  // namespace stripeflow
