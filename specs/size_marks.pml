// Size marks on three servers with parity. Byte n has the home n. One writer writes bytes 0 to 1
// and another bytes 1 to 2; either may time out at any step, and its messages arrive later or
// never. A size query asks the servers one at a time and may miss one.
//
// Properties: a query returns at least the end of every write acknowledged before it started, and
// only the end of a write whose data is durable on every server.
//
// weakened: MARK_BEFORE_DATA  The mark is sent after the ACK of its own home alone.
// weakened: ACK_BEFORE_MARK   The call returns when its marks are sent.
// weakened: SINGLE_COPY       The call returns when the home's copy of the mark is durable.
// weakened: MISS_TWO          A query may miss two servers.

#define SERVER_COUNT 3
#define WRITER_COUNT 2
#define BIT(server) (1 << (server))
#define HOMES(writer) (BIT(writer) | BIT(writer + 1))
#define LAST_HOME(writer) (writer + 1)
#define END(writer) (writer + 2)
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#ifdef MISS_TWO
#define MAX_MISS_COUNT 2
#else
#define MAX_MISS_COUNT 1
#endif

// Each field is a set of servers.
typedef Write {
  byte sent_data;
  byte durable_data;
  byte sent_marks;
  byte durable_marks;
};
Write writes[WRITER_COUNT];
byte marked_size[SERVER_COUNT];
byte acknowledged_size; // Ghost.

active [WRITER_COUNT] proctype Writer() {
  writes[_pid].sent_data = HOMES(_pid);
#ifdef MARK_BEFORE_DATA
  (writes[_pid].durable_data & BIT(LAST_HOME(_pid)));
#else
  writes[_pid].durable_data == HOMES(_pid);
#endif
  if // The home of the last byte, and any other server.
  :: writes[_pid].sent_marks = BIT(LAST_HOME(_pid)) | BIT((LAST_HOME(_pid) + 1) % SERVER_COUNT)
  :: writes[_pid].sent_marks = BIT(LAST_HOME(_pid)) | BIT((LAST_HOME(_pid) + 2) % SERVER_COUNT)
  fi;
#if defined(SINGLE_COPY)
  (writes[_pid].durable_marks & BIT(LAST_HOME(_pid)));
#elif !defined(ACK_BEFORE_MARK)
  writes[_pid].durable_marks == writes[_pid].sent_marks;
#endif
  writes[_pid].durable_data == HOMES(_pid);
  acknowledged_size = MAX(acknowledged_size, END(_pid))
}

proctype Flow(byte writer; byte server) {
  do
  :: d_step {
       (writes[writer].sent_data & BIT(server)) ->
       writes[writer].durable_data = writes[writer].durable_data | BIT(server)
     }
  :: d_step {
       (writes[writer].sent_marks & BIT(server)) ->
       writes[writer].durable_marks = writes[writer].durable_marks | BIT(server);
       marked_size[server] = MAX(marked_size[server], END(writer))
     }
  od
}

active proctype SizeQuery() {
  byte minimum_size, size, server, miss_count;
  minimum_size = acknowledged_size;
  for (server : 0 .. SERVER_COUNT - 1) {
    if
    :: size = MAX(size, marked_size[server])
    :: miss_count < MAX_MISS_COUNT -> miss_count++
    fi
  }
  assert(size >= minimum_size);
  assert(size != END(0) || writes[0].durable_data == HOMES(0));
  assert(size != END(1) || writes[1].durable_data == HOMES(1))
}

init {
  byte writer, server;
  atomic {
    for (writer : 0 .. WRITER_COUNT - 1) {
      for (server : 0 .. SERVER_COUNT - 1) { run Flow(writer, server) }
    }
  }
}
