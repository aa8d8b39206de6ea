// The purge after a truncate. A write races the truncate: its fragment DEAD gets a version before the
// cut and MATE one after it, and both are in one group that may arrive at any step. An older group has
// only dead members, among them OLD. The holder restarts at any step, and the home of OLD applies the
// truncate late.
//
// Properties:
// - A group that the holder has accepted has all its members, so MATE is protected.
// - The home of OLD can reconstruct it for as long as it serves it.
//
// weakened: NO_REPORT       The holder does not report the dead members of a group with live ones.
// weakened: NO_REFUSAL      It accepts such a group after its scan.
// weakened: NO_START_FENCE  It does so after a restart.
// weakened: PURGE_PINNED    The home purges a fragment that the writer has pinned.
// weakened: KEEP_PASS_OPEN  A pin does not keep the running purge from freeing the fragment.
// weakened: NO_BARRIER      Holders free groups before every home has applied the truncate.

bool has_dead = true;
bool has_mixed_group;
bool has_old_group = true;
bool is_applied; // At the home of OLD.
bool is_refused;
bool is_pinned;
bool is_pass_open;
bool is_free_queued;

active proctype Writer() {
  bool is_present;
  if
  :: d_step { !is_refused -> has_mixed_group = true }
  :: d_step {
       is_refused ->
       is_pinned = true;
#ifndef KEEP_PASS_OPEN
       is_pass_open = false;
#endif
     };
     d_step { !is_free_queued -> is_present = has_dead };
     has_dead = has_dead || !is_present;
     has_mixed_group = true
  fi
}

active proctype Servers() {
  do
  :: is_applied = true
  :: d_step { is_free_queued -> is_free_queued = false; has_dead = false }
#ifdef NO_START_FENCE
  :: is_refused = false
#else
  :: is_refused = true
#endif
  od
}

active proctype Coordinator() {
  bool is_kept;
  do
  :: is_pass_open = true;
#ifndef NO_BARRIER
     is_applied = true;
#endif
     d_step { // PurgeGroups.
#ifndef NO_REFUSAL
       is_refused = true;
#endif
#ifndef NO_REPORT
       is_kept = has_mixed_group;
#endif
       has_old_group = false
     };
#ifndef PURGE_PINNED
     is_kept = is_kept || is_pinned; // PurgeFragments lists a page.
#endif
     d_step { is_free_queued = is_free_queued || (is_pass_open && !is_kept); is_kept = false }
  od
}

active proctype Checker() { assert((!has_mixed_group || has_dead) && (has_old_group || is_applied)) }
