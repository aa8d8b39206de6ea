#include "net/transfer_batcher.h"

#include <algorithm>

#include "net/connection.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxBatchSize = 256;
constexpr std::size_t kScratchSizePerReader = 4 * kKiB;

template <typename List>
std::vector<std::shared_ptr<Connection>> TakeBatch(List& connections) {
  const auto end = connections.begin() + std::min(connections.size(), kMaxBatchSize);
  std::vector batch(std::make_move_iterator(connections.begin()), std::make_move_iterator(end));
  connections.erase(connections.begin(), end);
  return batch;
}

}  // namespace

void TransferBatcher::AddReader(std::shared_ptr<Connection> connection) {
  readers_.push_back(std::move(connection));
  ScheduleBatch();
}

void TransferBatcher::AddWriter(std::shared_ptr<Connection> connection) {
  writers_.push_back(std::move(connection));
  ScheduleBatch();
}

void TransferBatcher::ScheduleBatch() {
  if (std::exchange(is_scheduled_, true)) return;
  loop_.Defer(guard_.Bind([this] {
    if (!readers_.empty()) ReadBatch();
    if (!writers_.empty()) WriteBatch();
    is_scheduled_ = false;
    if (!readers_.empty() || !writers_.empty()) ScheduleBatch();
  }));
}

void TransferBatcher::ReadBatch() {
  const auto batch = TakeBatch(readers_);
  scratch_.resize(kMaxBatchSize * kScratchSizePerReader);
  std::vector<Connection::ReadOutcome> outcomes(batch.size());
  const auto read_socket = [&](std::size_t index) {
    outcomes[index] = batch[index]->ReadSocket(
        std::span(scratch_).subspan(index * kScratchSizePerReader, kScratchSizePerReader),
        /*is_bulk=*/true);
  };
  // Reading a few headers takes less time than waking a thread.
  if (std::ranges::any_of(batch, &Connection::is_in_frame)) {
    executor_.Run(batch.size(), read_socket);
  } else {
    for (std::size_t index = 0; index < batch.size(); ++index) read_socket(index);
  }
  for (std::size_t index = 0; index < batch.size(); ++index) {
    batch[index]->FinishBatchedRead(outcomes[index]);
  }
}

void TransferBatcher::WriteBatch() {
  const auto batch = TakeBatch(writers_);
  std::vector<SendQueue::WriteOutcome> outcomes(batch.size());
  executor_.Run(batch.size(),
                [&](std::size_t index) { outcomes[index] = batch[index]->WriteSocket(); });
  // A failure runs handlers, which may remove frames from other connections' queues. By then those
  // queues must have dropped what was sent.
  for (const bool is_successful : {true, false}) {
    for (std::size_t index = 0; index < batch.size(); ++index) {
      if (outcomes[index].status.ok() == is_successful)
        batch[index]->FinishBatchedWrite(outcomes[index]);
    }
  }
}

}  // namespace stripeflow
