// Freeing a dead fragment above the version floor, because its write is old. The writer still runs:
// it sends the group of the fragment, and after a refusal it pins the fragment at its home, and sends
// it again if it is gone. The holder restarts at any step, and forgets its fence. Time is reduced to
// whether the write began before the holder's fence; specs/restart_fence.pml has the home's restarts.
//
// Property: if the holder accepts the group, then the fragment exists or a pass has seen the group,
// and with it the other members that it must protect.
//
// weakened: NO_HOLDER_FENCE  The holder lists its groups without raising its fence.
// weakened: NO_START_FENCE   A restarted holder accepts the groups of writes that began earlier.
// weakened: EXPIRE_PINNED    A pinned fragment still expires.
// weakened: KEEP_PASS_OPEN   A pin does not keep the open pass from freeing the fragment.
// weakened: REPLY_WHILE_FREE The home answers a pin while the record that frees the fragment is queued.
// weakened: FREE_YOUNG       The pass frees a fragment whose write is too young for the fence.

bool is_old; // The write began before any fence that is raised from now on.
bool is_refused;
bool is_stored = true;
bool is_pinned;
bool is_pass_open;
bool is_free_queued;
bool has_group;
bool was_group_seen;

active proctype Writer() {
  bool is_present;
  if
  :: d_step { !is_refused -> has_group = true }
  :: d_step {
       is_refused ->
#ifndef EXPIRE_PINNED
       is_pinned = true;
#endif
#ifndef KEEP_PASS_OPEN
       is_pass_open = false;
#endif
     };
     d_step {
#ifndef REPLY_WHILE_FREE
       !is_free_queued ->
#endif
       is_present = is_stored
     };
     is_stored = is_stored || !is_present;
     has_group = true
  fi
}

active proctype Servers() {
  do
  :: is_old = true
  :: d_step { is_free_queued -> is_free_queued = false; is_stored = false }
#ifdef NO_START_FENCE
  :: is_refused = false
#else
  :: is_refused = true
#endif
  od
}

active proctype Coordinator() {
  bool is_expired;
  do
  :: d_step { // OpenWindow.
       is_pass_open = true;
#ifdef FREE_YOUNG
       is_expired = is_stored && !is_pinned
#else
       is_expired = is_stored && !is_pinned && is_old
#endif
     };
     d_step { // ListGroups.
#ifndef NO_HOLDER_FENCE
       is_refused = is_refused || is_old;
#endif
       was_group_seen = was_group_seen || (has_group && is_stored)
     };
     is_free_queued = is_free_queued || (is_expired && is_pass_open)
  od
}

active proctype Checker() { assert(!has_group || is_stored || was_group_seen) }
