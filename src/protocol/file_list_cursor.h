#pragma once

#include "protocol/meta_namespace_messages.h"

namespace stripeflow {

// The position in a paged listing of files. After a failed call, it names the same page again.
class FileListCursor {
 public:
  explicit FileListCursor(ListFilesRequest first_request = {}) : request_(first_request) {}

  bool has_more() const { return has_more_; }
  // For the next page.
  const ListFilesRequest& request() const { return request_; }
  void AdvancePast(const FilePage& page) {
    request_.first_id = page.next_id;
    has_more_ = page.next_id != 0;
  }

 private:
  ListFilesRequest request_;
  bool has_more_ = true;
};

}  // namespace stripeflow
