#pragma once

#include <algorithm>

#include "store/io/disk.h"

namespace stripeflow::simulator {

// A Disk that starts each operation of a chain when the one before it has completed.
class SequentialDisk : public Disk {
 public:
  void Submit(std::vector<DiskOperation> chain) final {
    DiskOperation first = std::move(chain.front());
    chain.erase(chain.begin());
    Completion on_done = [this, rest = std::move(chain),
                          on_first_done = std::move(first.on_done)](Status status) mutable {
      if (!rest.empty()) Submit(std::move(rest));
      on_first_done(std::move(status));
    };
    if (auto* read = std::get_if<DiskRead>(&first.request)) {
      Read(read->offset, std::move(read->buffers), std::move(read->inspect), std::move(on_done));
    } else if (auto* write = std::get_if<DiskWrite>(&first.request)) {
      Write(write->offset, std::move(write->buffers), std::move(on_done));
    } else {
      Flush(std::move(on_done));
    }
  }

  // A disk that reports no space is never truncated.
  void Truncate(std::uint64_t /*size*/, Completion /*on_done*/) final { SF_CHECK(false); }

  virtual void Read(std::uint64_t offset, std::vector<MutableByteView> buffers, Callback inspect,
                    Completion on_done) = 0;
  virtual void Write(std::uint64_t offset, std::vector<ByteView> buffers, Completion on_done) = 0;
  virtual void Flush(Completion on_done) = 0;
};

}  // namespace stripeflow::simulator
