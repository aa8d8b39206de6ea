// The end of a server's lease before its full duration. After a renewal in etcd the server may answer
// for SHORT ticks, and from then until LEASE ticks only with a guarantee from one of its guarantors.
// The metadata service ends a lease that has been idle for SHORT ticks once all guarantors that etcd
// names have promised to give none. The server replaces guarantor 0 by guarantor 1 at any step. Any
// reply may be lost, and a guarantor may restart.
//
// Property: from the end of its lease, the server does not answer until it has received the reply to
// a later renewal, which carries the newer view (I12).
//
// weakened: NO_IDLE_TIME     The service does not wait for the short lease.
// weakened: IGNORE_GUARANTEE A guarantor promises although its guarantee is still valid.
// weakened: SHORT_PROMISE    A promise ends before the lease does.
// weakened: ANY_INCARNATION  A restarted guarantor answers for its predecessor.
// weakened: OLD_SET_ONLY     During a change of the set, a guarantee from the old set is enough.
// weakened: NO_RENEWAL       The server uses the new set alone without renewing its lease first.

#define SHORT 2
#define LEASE 5
#define Decrement(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

// The server.
byte lease_ticks = LEASE;
byte guarantee_ticks[2];
byte change_step;  // 0: old set, 1: the change is sent, 2: acknowledged, 3: new set alone.
bool is_fenced;    // The lease has ended since the last reply to a renewal.

// etcd and the metadata service.
byte stored_set;
byte idle_ticks;
bool has_promise;  // For the current revision of the lease.

// The guarantors.
byte granted_ticks[2];
byte promise_ticks[2];
bool has_restarted[2];

#ifdef ANY_INCARNATION
#define IsNamed(peer) true
#else
#define IsNamed(peer) !has_restarted[peer]
#endif
#ifdef OLD_SET_ONLY
#define NEW_SET_STEP 3
#else
#define NEW_SET_STEP 1
#endif
#define IsGuaranteed \
  ((change_step == 3 || guarantee_ticks[0] > 0) && \
   (change_step < NEW_SET_STEP || guarantee_ticks[1] > 0))

active proctype Clock() {
  do
  :: d_step {
       Decrement(lease_ticks);
       Decrement(guarantee_ticks[0]); Decrement(granted_ticks[0]); Decrement(promise_ticks[0]);
       Decrement(guarantee_ticks[1]); Decrement(granted_ticks[1]); Decrement(promise_ticks[1]);
       idle_ticks = (idle_ticks < SHORT -> idle_ticks + 1 : SHORT)
     }
  od
}

active proctype Server() {
  do
  :: d_step { idle_ticks = 0; has_promise = false }  // A renewal whose reply is lost.
  :: d_step {
       idle_ticks = 0;
       has_promise = false;
       lease_ticks = LEASE;
       is_fenced = false;
       change_step = (change_step == 2 -> 3 : change_step)
     }
  :: d_step { change_step == 0 -> change_step = 1 }
  :: d_step { change_step == 1 -> stored_set = 1 }
  :: d_step {
       change_step == 1 && stored_set == 1 ->
#ifdef NO_RENEWAL
       change_step = 3
#else
       change_step = 2
#endif
     }
  :: d_step { lease_ticks > LEASE - SHORT || (lease_ticks > 0 && IsGuaranteed) -> assert(!is_fenced) }
  od
}

proctype Guarantor(byte peer) {
  do
  :: d_step {
       IsNamed(peer) && promise_ticks[peer] == 0 ->
       granted_ticks[peer] = SHORT;
       guarantee_ticks[peer] = SHORT
     }
  :: d_step {
#ifdef IGNORE_GUARANTEE
       IsNamed(peer) && stored_set == peer ->
#else
       IsNamed(peer) && stored_set == peer && granted_ticks[peer] == 0 ->
#endif
#ifdef SHORT_PROMISE
       promise_ticks[peer] = SHORT;
#else
       promise_ticks[peer] = LEASE;
#endif
       has_promise = true
     }
  :: d_step { has_restarted[peer] = true; granted_ticks[peer] = 0; promise_ticks[peer] = 0 }
  od
}

active proctype Service() {
  atomic { run Guarantor(0); run Guarantor(1) };
  do
  :: d_step {
#ifndef NO_IDLE_TIME
       idle_ticks == SHORT &&
#endif
       has_promise -> is_fenced = true
     }
  od
}
