// Freeing without a pass. The writer's first group has the members OLD and MATE; it may also have
// resent OLD alone. Each member is overwritten at any step, and the group of its replacement arrives
// later or never. A pass may put OLD into a new group with the live fragment OTHER, and may drop the
// first group once MATE has another. The home of OLD restarts at any step. Messages are delayed
// arbitrarily. The collector releases the members without the holder, which then keeps its group.
//
// Properties (I14):
// - OLD and MATE can be reconstructed until their replacements can.
// - The group that a pass has built for OTHER has all its members.
//
// weakened: NO_QUERY         A home reports a fragment whose replacement has no group yet.
// weakened: ANY_MEMBER       The holder frees the group after the first report.
// weakened: REPEATED_REPORT  The collector counts two reports of one member as two members.
// weakened: RESENT_GROUP     A resent group, which may lack members, releases its members too.
// weakened: NO_MARK          The home frees a fragment that a pass has regrouped.
// weakened: NO_WAIT          The home answers the pass before a queued record has freed the fragment.
// weakened: NO_RESTART_LIMIT A restarted home frees fragments of its earlier incarnation.

#define OLD 0
#define MATE 1

bool is_stored[2] = true;
bool is_overwritten[2];
bool has_replacement_group[2];
bool is_reported[2];
bool is_released[2];
bool has_first_group = true;
bool has_resent_group;
bool has_new_group;      // OLD and OTHER.
bool has_mate_new_group; // MATE alone.
bool is_marked;
bool is_restarted;
bool is_free_queued;

active [2] proctype Member() {
  is_overwritten[_pid] = true;
#ifdef NO_QUERY
  is_reported[_pid] = true;
#endif
  has_replacement_group[_pid] = true;
  is_reported[_pid] = true
}

active proctype Holders() {
  has_resent_group = true;
  do
  :: d_step {
#ifdef ANY_MEMBER
       has_first_group && (is_reported[OLD] || is_reported[MATE]) ->
#else
       has_first_group && is_reported[OLD] && is_reported[MATE] ->
#endif
       has_first_group = false;
       is_released[OLD] = true;
       is_released[MATE] = true
     }
#ifdef RESENT_GROUP
  :: d_step {
       has_resent_group && is_reported[OLD] -> has_resent_group = false; is_released[OLD] = true
     }
#endif
  od
}

active proctype Collector() {
#ifdef REPEATED_REPORT
  is_reported[OLD];
#else
  is_reported[OLD] && is_reported[MATE];
#endif
  is_released[OLD] = true;
  is_released[MATE] = true
}

active proctype Homes() {
  do
  :: d_step {
#if defined(NO_MARK)
       is_released[OLD] && !is_restarted ->
#elif defined(NO_RESTART_LIMIT)
       is_released[OLD] && !is_marked ->
#else
       is_released[OLD] && !is_marked && !is_restarted ->
#endif
       is_free_queued = true
     }
  :: d_step { is_free_queued -> is_free_queued = false; is_stored[OLD] = false }
  :: d_step { is_released[MATE] && !has_mate_new_group -> is_stored[MATE] = false }
  :: d_step { is_restarted = true; is_marked = false; is_free_queued = false }
  od
}

active proctype Pass() {
  is_marked = true;
#ifndef NO_WAIT
  !is_free_queued;
#endif
  is_stored[OLD]; // The holder fetches it.
  has_new_group = true;
  d_step { is_stored[MATE] -> has_mate_new_group = true };
  has_first_group = false
}

#define HAS_FIRST_GROUP (has_first_group && is_stored[OLD] && is_stored[MATE])

active proctype Checker() {
  assert((has_replacement_group[OLD] || HAS_FIRST_GROUP || has_new_group) &&
         (has_replacement_group[MATE] || HAS_FIRST_GROUP || has_mate_new_group) &&
         (!has_new_group || is_stored[OLD]))
}
