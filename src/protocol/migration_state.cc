#include "protocol/migration_state.h"

#include <algorithm>

namespace stripeflow {

MigrationState::MigrationState(std::uint64_t seal_sequence, CopyOrigin origin) {
  if (seal_sequence > 1 || origin.revision != 0) {
    form_ = LongForm{seal_sequence, std::move(origin)};
  } else if (seal_sequence == 1) {
    form_.emplace<1>();
  }
}

std::uint64_t MigrationState::GetSealSequence() const {
  const auto* form = std::get_if<LongForm>(&form_);
  return form != nullptr ? form->seal_sequence : form_.index();
}

const CopyOrigin& MigrationState::GetOrigin() const {
  static const CopyOrigin kNoOrigin;
  const auto* form = std::get_if<LongForm>(&form_);
  return form != nullptr ? form->origin : kNoOrigin;
}

bool MigrationState::Merge(const MigrationState& update) {
  const bool has_later_origin = update.GetOrigin().revision > GetOrigin().revision;
  if (!has_later_origin && update.GetSealSequence() <= GetSealSequence()) return false;
  *this = MigrationState(std::max(GetSealSequence(), update.GetSealSequence()),
                         has_later_origin ? update.GetOrigin() : GetOrigin());
  return true;
}

}  // namespace stripeflow
