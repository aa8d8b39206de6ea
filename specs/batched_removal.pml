// A request unlinks a name if its file has not been named after `max_revision`. It may be delayed
// for any time. The service reads the entry and then the file's record, and its commit compares only
// the record. Other clients create, rename and unlink the two files at any time.
//
// Properties: the commit removes an entry only together with its own file, and only if the name has
// led to that file ever since the request was sent.
//
// weakened: NO_MAX_REVISION The service removes files of any revision.
// weakened: NO_COMPARISON The commit does not compare the record.

#define MAX_REVISION 5
#define DELETED 0
#define THIS_NAME 1
#define OTHER_NAME 2

byte revision = 1;
byte entry = 1;  // A file id, or 0.
byte name[3];
byte record_revision[3];
bool has_entry_changed;  // Since the request was sent.

inline SetName(file, new_name) {
  name[file] = new_name;
  record_revision[file] = revision
}

proctype Change(byte file) {
  do
  :: atomic {
       revision < MAX_REVISION && name[file] != DELETED ->
       revision++;
       if
       :: entry == file ->
          entry = 0;
          has_entry_changed = true;
          if
          :: SetName(file, OTHER_NAME)
          :: SetName(file, DELETED)
          fi
       :: else ->
          SetName(entry, DELETED);
          entry = file;
          has_entry_changed = true;
          SetName(file, THIS_NAME)
       fi
     }
  od
}

proctype Remove() {
  byte max_revision;
  byte file;
  byte found_name;
  byte found_revision;
  max_revision = revision;
  has_entry_changed = false;
  file = entry;
  file != 0;
  atomic { found_name = name[file]; found_revision = record_revision[file] };
  found_name == THIS_NAME;
#ifndef NO_MAX_REVISION
  found_revision <= max_revision;
#endif
  atomic {
#ifndef NO_COMPARISON
    record_revision[file] == found_revision;
#endif
    assert(entry == file && !has_entry_changed)
  }
}

init {
  atomic {
    SetName(1, THIS_NAME);
    SetName(2, OTHER_NAME);
    run Change(1);
    run Change(2);
    run Remove()
  }
}
