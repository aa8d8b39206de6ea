// The cache lease of two metadata services. Its key is absent, exclusive, shared or revoked. A read
// that finds the key unchanged lets a holder answer from its cache for one term. Any process may
// pause between any two steps, and each etcd transaction is one step.
//
// Property: an answer from a cache is no older than a write that had returned before it.
//
// weakened: NO_REVOCATION_WAIT A service deletes a revoked key at once.
// weakened: WRITE_WHILE_SHARED A holder of the shared lease writes under it.
// weakened: OWN_SHARE_NO_WAIT  The service that has shared the lease deletes it at once.
// weakened: KEEP_CACHE         A service keeps its cache when it adopts a shared lease.

#define TERM 1
#define MAX_TIME 3
#define MAX_REVISION 4

mtype = { absent, exclusive, shared, revoked };

byte now;
mtype state = absent;
byte key_revision;
byte last_revision;
byte value;

byte held[2]; // The revision of the key under which the cache is valid.
bool is_shared[2];
bool has_value[2];
byte cached_value[2];
byte expiry[2];

inline put_key(new_state) {
  last_revision++;
  key_revision = last_revision;
  state = new_state
}

active proctype Clock() {
  do
  :: d_step { now < MAX_TIME -> now++ }
  od
}

active [2] proctype Service() {
  byte s = _pid % 2;
  byte revision;
  byte wait_end;
  do
  :: d_step { // A read of etcd.
       held[s] != 0 && held[s] == key_revision ->
       has_value[s] = true; cached_value[s] = value; expiry[s] = now + TERM
     }
  :: d_step { // A read that finds a new shared lease.
       state == shared && held[s] != key_revision ->
       held[s] = key_revision; is_shared[s] = true; expiry[s] = now + TERM;
#ifndef KEEP_CACHE
       has_value[s] = false
#endif
     }
  :: d_step {
       state == absent && last_revision < MAX_REVISION ->
       put_key(exclusive); held[s] = key_revision; is_shared[s] = false; has_value[s] = false
     }
  :: d_step { state != shared && last_revision < MAX_REVISION -> put_key(shared) }
  :: d_step { // A write under the lease.
#ifdef WRITE_WHILE_SHARED
       value < 2 && held[s] != 0 && held[s] == key_revision ->
#else
       value < 2 && held[s] != 0 && held[s] == key_revision && !is_shared[s] ->
#endif
       value++; has_value[s] = true; cached_value[s] = value
     }
  :: d_step { value < 2 && state == absent -> value++ }
  :: d_step { // The holder gives up its exclusive lease.
#ifdef OWN_SHARE_NO_WAIT
       held[s] != 0 && held[s] == key_revision ->
#else
       held[s] != 0 && held[s] == key_revision && !is_shared[s] ->
#endif
       held[s] = 0; has_value[s] = false; state = absent; key_revision = 0
     }
  :: d_step {
       state != absent && last_revision < MAX_REVISION ->
       put_key(revoked); revision = key_revision;
#ifndef NO_REVOCATION_WAIT
       wait_end = now + TERM
#endif
     };
     d_step {
       now >= wait_end ->
       if
       :: key_revision == revision -> state = absent; key_revision = 0
       :: else
       fi;
       revision = 0; wait_end = 0
     }
  od
}

active [2] proctype Reader() {
  byte s = _pid % 2;
  d_step { held[s] != 0 && has_value[s] && now < expiry[s] -> assert(cached_value[s] == value) }
}
