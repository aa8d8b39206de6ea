#include "net/handshake_table.h"

#include <algorithm>
#include <map>

namespace stripeflow {

void HandshakeTable::Add(const std::shared_ptr<AcceptedSession>& session) {
  if (sessions_.size() > 2 * unfinished_count_) RemoveFinished();
  sessions_.push_back(session);
}

bool HandshakeTable::CloseExcess(std::size_t max_count, const Status& reason) {
  if (sessions_.size() > max_count) RemoveFinished();
  if (sessions_.size() <= max_count) return false;
  struct Candidate {
    std::size_t newer_count = 0;  // Of the same host.
    std::shared_ptr<AcceptedSession> session;
  };
  std::map<std::string, std::size_t> host_counts;
  std::vector<Candidate> candidates(sessions_.size());
  for (std::size_t index = sessions_.size(); index-- > 0;) {
    const auto session = sessions_[index].lock();
    const std::string address = session->GetPeerAddress();
    candidates[index] = {host_counts[address.substr(0, address.rfind(':'))]++, session};
  }
  std::ranges::stable_sort(candidates, std::greater(), &Candidate::newer_count);
  candidates.resize(candidates.size() / 8 + 1);
  for (const Candidate& candidate : candidates) candidate.session->Close(reason);
  return true;
}

void HandshakeTable::RemoveFinished() {
  std::erase_if(sessions_, [](const std::weak_ptr<AcceptedSession>& entry) {
    const auto session = entry.lock();
    return !session || session->is_authenticated() || !session->is_open();
  });
  unfinished_count_ = sessions_.size();
}

}  // namespace stripeflow
