// Failover, rebuild and return of one shard, for one byte that is written twice. A drain takes the
// same steps. The shard's server may leave and come back at any step, or never. The acting owner has
// no disk: it caches what the holder of the parity and the delegate list, and may drop that cache.
// One of those two may lose its disk.
//
// Properties: a read that is answered returns at least the latest acknowledged write. Once the shard
// is rebuilt, that write has a copy and parity unless one of them was lost afterwards.
//
// weakened: NO_LEASE         The server answers after the shard has moved.
// weakened: NO_HOLDER_FENCE  The holder accepts a group of an earlier epoch after it has listed.
// weakened: NO_RELEASE_FENCE The delegate frees a copy on an answer from an earlier epoch.
// weakened: NO_COPY_FENCE    The holder accepts a group whose copy was lost before the load.
// weakened: IGNORE_LOST_DISK A load counts as complete although two domains lack records.
// weakened: GROUPS_ONLY      Only groups are listed, not the delegate's copies.
// weakened: NO_CACHE_UPDATE  A write is acknowledged without telling the acting owner.
// weakened: NO_RETURN_SCAN   The server that returns answers from its own disk at once.

#define MAX_EPOCH 4
#define Max(first, second) ((first) > (second) -> (first) : (second))

// Each variable with a version holds the highest one, or 0.
byte acknowledged;
byte epoch = 1;
bool is_acting;
bool is_rebuilt;
byte disk;  // Data and location records on the shard's own disk.
bool is_proven = true;
byte cache;
byte load_step;  // 0: not cached, 1: started, 2: the holder has listed, 3: complete.
byte lacking_count;
byte group;
byte copy;
byte holder_fence;
byte delegate_fence;
bool is_holder_lost;
bool is_delegate_lost;
bool is_lost_copy_fenced;  // The holder knows the delegate's incarnation after the loss.
byte released;  // An answer on its way to the delegate.
byte release_epoch;

active proctype Writer() {
  byte version = 1;
  byte home_epoch;
  bool has_old_copy;  // The delegate acknowledged it before any loss.
  do
  :: version <= 2 ->
     if
     :: d_step { !is_acting -> disk = Max(disk, version); home_epoch = epoch; has_old_copy = 0 }
     :: d_step { is_acting -> home_epoch = epoch };
        d_step { copy = Max(copy, version); released = 0; has_old_copy = !is_delegate_lost };
        d_step {
          if
          :: home_epoch != epoch -> home_epoch = 0
#ifndef NO_CACHE_UPDATE
          :: home_epoch == epoch && load_step != 0 -> cache = Max(cache, version)
#endif
          :: else
          fi
        }
     fi;
     d_step {
       if
       :: home_epoch != 0 && home_epoch >= holder_fence && !(has_old_copy && is_lost_copy_fenced) ->
          group = Max(group, version);
          acknowledged = version;
          version++
       :: else
       fi
     }
  :: else -> break
  od
}

active proctype ShardMap() {
  do
  :: d_step { // Failover, or a new acting owner.
       epoch < MAX_EPOCH ->
       epoch++;
       is_acting = true;
       load_step = 0
     }
  :: d_step { // Return.
       is_acting && epoch < MAX_EPOCH ->
       epoch++;
       is_acting = false;
       is_rebuilt = false;
       load_step = 0;
#ifndef NO_RETURN_SCAN
       is_proven = false
#endif
     }
  od
}

active proctype Owner() {
  do
  :: d_step { is_acting -> load_step = 1; cache = 0; lacking_count = !is_rebuilt }
  :: d_step {
       load_step == 1 ->
#ifndef NO_HOLDER_FENCE
       holder_fence = epoch;
#endif
       is_lost_copy_fenced = is_delegate_lost;
       cache = Max(cache, group);
       lacking_count = lacking_count + is_holder_lost;
       load_step = 2
     }
  :: d_step {
       load_step == 2 ->
       delegate_fence = epoch;
#ifndef GROUPS_ONLY
       cache = Max(cache, copy);
#endif
       lacking_count = lacking_count + is_delegate_lost;
#ifndef NO_COPY_FENCE
       // The delegate's incarnation differs from the one that the holder was told.
       lacking_count = (is_delegate_lost != is_lost_copy_fenced -> 2 : lacking_count);
#endif
#ifdef IGNORE_LOST_DISK
       lacking_count = 0;
#endif
       load_step = (lacking_count <= 1 -> 3 : 0)
     }
  :: d_step { // The rebuild copies the latest value from parity, or builds its parity from the copy.
       load_step == 3 && !is_rebuilt && !is_holder_lost && !is_delegate_lost ->
       copy = Max(copy, cache);
       group = Max(group, cache);
       is_rebuilt = true
     }
  :: d_step { // The scan after a return.
       !is_acting && !is_proven ->
       holder_fence = epoch;
       delegate_fence = epoch;
       disk = Max(disk, Max(group, copy));
       is_proven = true
     }
  :: d_step { // The server has pulled the data back.
       !is_acting && is_proven && copy != 0 && disk >= copy ->
       released = copy;
       release_epoch = epoch
     }
  od
}

active proctype Peers() {
  do
  :: d_step {
       released != 0 ->
#ifdef NO_RELEASE_FENCE
       release_epoch = MAX_EPOCH;
#endif
       copy = (release_epoch >= delegate_fence -> 0 : copy);
       released = 0
     }
  // Only one disk is lost, and the server's own is then known to be current or not needed.
  :: d_step { is_acting && !is_holder_lost && !is_delegate_lost -> is_holder_lost = true; group = 0 }
  :: d_step {
       is_acting && !is_holder_lost && !is_delegate_lost -> is_delegate_lost = true; copy = 0
     }
  od
}

active proctype Reader() {
  if
  :: d_step { is_acting && load_step == 3 -> assert(cache >= acknowledged) }
  :: d_step { !is_acting && is_proven -> assert(disk >= acknowledged) }
#ifdef NO_LEASE
  :: d_step { is_acting -> assert(disk >= acknowledged) }
#endif
  :: d_step {
       is_rebuilt && !is_holder_lost && !is_delegate_lost ->
       assert(copy >= acknowledged && group >= acknowledged)
     }
  fi
}
