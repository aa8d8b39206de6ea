// etcd has lost a change of writer 0, and was confirmed while the only witness with that change was
// absent. Writer 1 has made any number of changes since. The witness returns: it exchanges its last
// change with the service, both keep the later one, and it sends heartbeats with its last change.
//
// Property: the service finds the rollback once the witness has called it, and finds none if etcd
// has the change.
//
// weakened: CHECKS_ONLY_LAST_CHANGE  The service checks no change that precedes its own last one.

#define LOST_REVISION 2
#define MAX_REVISION 4

byte writer_revisions[2], revision;  // In etcd.
byte service_writer, service_revision, reported_revisions[2];
byte witness_writer, witness_revision = LOST_REVISION;
bool is_rolled_back, is_found;

inline CheckChange(writer, change_revision) {
  is_found = is_found || writer_revisions[writer] < change_revision
}

inline Poll() {
  atomic {
    CheckChange(service_writer, service_revision);
#ifndef CHECKS_ONLY_LAST_CHANGE
    CheckChange(0, reported_revisions[0]);
    CheckChange(1, reported_revisions[1]);
#endif
  }
}

proctype RunService() {
  do
  :: atomic {
       revision < MAX_REVISION && !is_found ->
       revision++;
       writer_revisions[1] = revision;
       if
       :: revision >= service_revision -> service_writer = 1; service_revision = revision
       :: else
       fi
     }
  :: Poll()
  :: break
  od
}

proctype ReturnWitness() {
  atomic {
    reported_revisions[witness_writer] = witness_revision;
    if
    :: witness_revision > service_revision ->
       service_writer = witness_writer; service_revision = witness_revision
    :: else
    fi
  }
  atomic { witness_writer = service_writer; witness_revision = service_revision }
  CheckChange(witness_writer, witness_revision)
}

init {
  if
  :: is_rolled_back = true; revision = LOST_REVISION - 1
  :: revision = LOST_REVISION
  fi;
  writer_revisions[0] = revision;
  service_revision = revision;
  atomic { run RunService(); run ReturnWitness() }
  _nr_pr == 1;
  Poll();
  assert(is_found == is_rolled_back)
}
