// One byte of a page in a writable shared mapping, which starts as 0. Another host writes 1 to it,
// and the mount updates the page in place. The program stores 0 or 2, directly or with a read that
// has pinned the page, and dirties the page through its other bytes.
//
// Properties: a write-back writes only what the program has stored. A store is kept if the page
// already shows the other host's write, or if it has changed the byte and is not written back when
// that write takes effect. In the end the page equals the file, and no process waits for ever.
//
// weakened: DROP_PAGE          The mount invalidates the page instead.
// weakened: NO_COMPARISON      An update also replaces a byte that the program has changed.
// weakened: TRUST_REQUEST      A write-back uses the bytes of its request after an update.
// weakened: NO_COPY_LOCK       An update reads and compares during a write-back.
// weakened: LOCK_DURING_STORE  An update keeps write-backs waiting until its store has ended.
// weakened: WRITE_DURING_STORE A write-back includes a byte that an update is storing.
// weakened: NO_DEFERRED_WRITE  Nothing writes the byte that such a write-back has left out.

byte file, page, copy;
byte page_generation;
bool is_dirty, is_writing_back, is_page_locked;
bool is_copy_locked, was_updated, is_storing, is_deferred;
byte running_count = 2;

// Ghosts.
bool has_stored, shows_write;
byte expected = 255;

inline WritePage(value, reads_kernel) {
  d_step { !is_copy_locked -> is_copy_locked = true };
  d_step {
    if
    :: reads_kernel -> value = page
    :: else
    fi;
#ifndef WRITE_DURING_STORE
    if
    :: is_storing && value != copy -> is_deferred = true; value = copy
    :: else
    fi
#endif
  };
  if
  :: value != copy -> assert(has_stored); file = value; copy = value
  :: else
  fi;
  is_copy_locked = false
}

active proctype Program() {
  byte count, value, generation;
  do
  :: count < 3 ->
     count++;
     if
     :: is_dirty
     :: else -> // The fault of the first store waits for the write-back with the page locked.
        d_step { !is_page_locked -> is_page_locked = true };
        d_step { !is_writing_back -> is_dirty = true; is_page_locked = false }
     fi;
     generation = page_generation;
     if
     :: value = 0
     :: value = 2
     fi;
     if
     :: skip // Another byte.
     :: d_step {
          assert(generation == page_generation);
          page = value;
          is_dirty = true;
          has_stored = true;
          expected = (shows_write -> value : 255)
        }
     fi
  :: break
  od;
  running_count--
}

active proctype WriteBack() {
  byte value;
  do
  :: d_step { is_dirty && !is_page_locked -> is_dirty = false; is_writing_back = true };
     value = page;
#ifdef TRUST_REQUEST
     WritePage(value, false);
#else
     WritePage(value, was_updated);
#endif
     is_writing_back = false
  od
}

active proctype WriteAndUpdate() {
  byte value, old_value;
  bool is_changed;
  d_step {
    file = 1;
    expected = (page != copy && !is_writing_back -> page : 255)
  };
#ifndef NO_COPY_LOCK
  d_step { !is_copy_locked -> is_copy_locked = true };
#endif
  value = file;
  d_step {
    is_storing = value != copy;
    was_updated = is_storing;
    old_value = copy;
    copy = value;
#if !defined(NO_COPY_LOCK) && !defined(LOCK_DURING_STORE)
    is_copy_locked = false
#endif
  };
#ifndef NO_COMPARISON
  is_changed = page != old_value;
#endif
  if
  :: is_storing && !is_changed ->
     d_step {
       !is_page_locked -> assert(value == 1); page = value; shows_write = true;
#ifdef DROP_PAGE
       page_generation++
#endif
     }
  :: else -> shows_write = true
  fi;
  is_storing = false;
#ifdef LOCK_DURING_STORE
  is_copy_locked = false;
#endif
#ifndef NO_DEFERRED_WRITE
  if
  :: is_deferred -> WritePage(value, true)
  :: else
  fi;
#endif
  running_count--
}

active proctype FinalCheck() {
  timeout -> assert(running_count == 0 && page == file && (expected == 255 || file == expected))
}
