// A lookup waits until the witnesses have saved the last change of the keys that it has read, and
// not for later changes. A missing entry has no revision, so that of its directory's time key
// is used instead. etcd may then be rolled back to any earlier revision, which is noticed if that
// is below the saved one.
//
// Property: a rollback that is not noticed undoes no change that an answered lookup has shown.
//
// weakened: MISSING_IS_OLD      A lookup that finds no entry does not wait.
// weakened: REMOVAL_KEEPS_TIME  The removal of an entry does not rewrite the time key.
// weakened: NO_DIRECTORY_CHECK  A missing time key counts as revision 0.

#define MAX_REVISION 6

byte revision = 1;
byte saved_revision = 1;
byte entry_revision = 1; // 0 while the entry is missing.
byte time_revision = 1;  // 0 once the directory is removed.
byte entry_history[MAX_REVISION + 1] = 1;

inline commit() {
  revision++;
  entry_history[revision] = entry_revision
}

active proctype Writer() {
  do
  :: d_step { // A create.
       revision < MAX_REVISION && entry_revision == 0 && time_revision != 0 ->
       entry_revision = revision + 1; time_revision = revision + 1; commit()
     }
  :: d_step { // An unlink.
       revision < MAX_REVISION && entry_revision != 0 ->
       entry_revision = 0;
#ifndef REMOVAL_KEEPS_TIME
       time_revision = revision + 1;
#endif
       commit()
     }
  :: d_step { // An rmdir.
       revision < MAX_REVISION && entry_revision == 0 -> time_revision = 0; commit()
     }
  :: d_step { revision < MAX_REVISION -> commit() } // A change of other keys.
  od
}

active proctype Witnesses() {
  do
  :: d_step { saved_revision < revision -> saved_revision++ }
  od
}

active proctype Lookup() {
  byte shown, read_revision, awaited_revision, remaining_revision;
  d_step {
    shown = entry_revision;
    read_revision = revision;
    if
    :: entry_revision != 0 -> awaited_revision = entry_revision
#ifdef MISSING_IS_OLD
    :: else
#elif defined(NO_DIRECTORY_CHECK)
    :: else -> awaited_revision = time_revision
#else
    :: else -> awaited_revision = (time_revision != 0 -> time_revision : revision)
#endif
    fi
  }
  atomic {
    saved_revision >= awaited_revision ->
    select(remaining_revision : saved_revision .. revision);
    assert(remaining_revision >= read_revision || entry_history[remaining_revision] == shown)
  }
}
