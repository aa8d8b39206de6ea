// Freeing while a disk is absent. A group of two members, `dead` and `live`, has its parity on that
// disk, where no pass sees it. Passes handle the two members in different windows. The first member
// is overwritten at any step, and the disk of the second is lost at any step.
//
// Property (I20): once the absent disk is back, the live member can be reconstructed.
//
// weakened: FREE_WITHOUT_GROUP A dead fragment is freed although no pass has seen its group.
// weakened: FINAL_NEW_GROUP    A group that is built during the absence counts as the original one.
// weakened: FREE_REGROUPED     A dead fragment is freed once a pass sees an original group, although
//                              a pass has grouped it before the absence.
// weakened: REBUILT_EARLY      The disk counts as rebuilt before every window is protected.

bool is_absent = true;
bool is_rebuilt;
bool is_overwritten;
bool is_dead_stored = true;
bool is_live_stored = true;
bool has_dead_new_group;
bool has_live_new_group;
// Before the absence, a pass has put the first member into a second group, which is on a present
// disk, or has built the absent one beside the writer's. The home remembers that.
bool is_regrouped;

active proctype Faults() {
  if
  :: is_regrouped = true
  :: skip
  fi;
  do
  :: is_overwritten = true
  :: is_live_stored = false
  :: d_step { !is_rebuilt -> is_absent = false }
  od
}

active proctype Passes() {
  do
  :: d_step { is_absent && !is_overwritten -> has_dead_new_group = true }
  :: d_step { is_live_stored -> has_live_new_group = true }
  :: d_step {
#ifdef REBUILT_EARLY
       is_absent ->
#else
       is_absent && has_live_new_group ->
#endif
       is_rebuilt = true
     }
  // A pass that sees the group protects its other members first.
  :: d_step { is_overwritten && !is_absent && has_live_new_group -> is_dead_stored = false }
  :: d_step { is_overwritten && is_rebuilt -> is_dead_stored = false }
#ifdef FREE_WITHOUT_GROUP
  :: d_step { is_overwritten && is_absent -> is_dead_stored = false }
#endif
#ifdef FREE_REGROUPED
  :: d_step { is_overwritten && is_absent && is_regrouped -> is_dead_stored = false }
#endif
#ifdef FINAL_NEW_GROUP
  :: d_step { is_overwritten && has_dead_new_group -> is_dead_stored = false }
#endif
  od
}

active proctype Checker() {
  assert(is_live_stored || has_live_new_group || (is_dead_stored && !is_rebuilt))
}
