/*
 * The witnesses' one rule: every set that may vouch for a history meets every set that witnessed
 * a change which that history lacks, through every change of either. See Quorums, Electorate,
 * Witnesses and RollbackCheck.
 *
 * The authority is two parties. The majority is one process, since startup.pml shows that its
 * members agree. With LAGGARD there is also a member that may fall behind for any time. It serves
 * only through the majority (Clearance), but it judges marks and gives them out by itself.
 *
 * Commands get the ids 2, 3, ... and no id is used twice. A history is a set of ids, and a mark is
 * one id, or 0 for none. The first command is in every history, and every node begins with its mark.
 * The majority's disks can go back to a snapshot at any restart. A node or the archive
 * can be emptied. Any node may be down for any time, which here means that it takes no step.
 *
 * A roll is a set of nodes. FIRST is the first one. The nodes in BIG are of one store, and each of
 * the others is a store. Node 4 is node 0's second agent. The nodes in CHANGING may join or leave.
 * A write-off, a retirement and a drain are all the same here: a node that has left may still run,
 * and old disks take it for their own. ARCHIVE adds the members' archives as one party, which may
 * be set or unset.
 *
 * Checked: whenever the authority serves, its history has every command that it acknowledged.
 * With MOVES, a CHANGING node may lose its copies, and is stopped once its drain has ended. It is
 * then also checked that the nodes which still call are enough to witness and to vouch.
 *
 * A node gets a mark and shows it in one step. With SLOW its request and the answer can also be on
 * the way for any time, even across a restart, and its very first request can arrive again.
 *
 * Not here: "hold confirm" and a first start, which rest on an operator's word.
 *
 * Bounds: COMMANDS commands, RESTARTS restarts and LOSSES emptied disks.
 */
#define N 5
#include "members.h"

#ifndef BIG
#define BIG 0
#endif
#ifndef CHANGING
#define CHANGING 0
#endif
#define AGENT BIT(4)
#define NEVER 255

typedef Disks {
  byte history = BIT(1);
  byte newest = 1;
  byte next = FIRST;      /* the next roll, which follows the nodes in service */
  byte electors = FIRST;  /* the roll that the last hand-over made */
  bool archiving          /* the disks' record of an archive, which is heeded even if it was unset */
};

Disks live, snapshot, lagging;
byte mark[N] = 1;
byte holds[N];            /* the newest mark that each node has shown to this process */
byte changed = 1;         /* the command that last changed the next roll */
byte archived = 1;        /* the newest mark in the archive, or 0 if it was emptied */
byte debut;               /* the command that the nodes must hold before the archive counts */
byte acknowledged, waiting, last_id = 1;
byte vouched, lag_vouched;
bool cleared = true, lag_cleared = true, denied, exposed;
byte restarts, losses;
byte silent;              /* the nodes that no longer call */
hidden byte k, held;
hidden byte enough;

#define SERVING (cleared && !exposed)
#define COPY(to, from) to.history = from.history; to.newest = from.newest; \
  to.next = from.next; to.electors = from.electors; to.archiving = from.archiving

/* The two kinds of quorum within one roll. */
#define NODES(roll) ((roll) & ~AGENT)
#define STORES(set) (SIZE(NODES(set) & ~BIG) + ((set) & BIG -> 1 : 0))
#define WITH_AGENT(roll) (STORES(roll) > 1 -> NODES(roll) : (roll))
#define HALF(roll, set) (2 * SIZE((roll) & (set)) >= SIZE(roll))
#define ALL_BUT_ONE_STORE(roll, set) (STORES(roll) > 1 && STORES((roll) & ~(set)) <= 1)

#ifdef FEWER_ARE_UP
#define WITNESS(roll, set) (2 * (SIZE((roll) & (set)) + 1) >= SIZE(roll))
#else
#define WITNESS(roll, set) \
  (HALF(NODES(roll), set) || ALL_BUT_ONE_STORE(roll, set) || HALF(WITH_AGENT(roll), set))
#endif

#ifdef HALF_VOUCH
#define MOST(roll, set) HALF(roll, set)
#else
#define MOST(roll, set) (2 * SIZE((roll) & (set)) > SIZE(roll))
#endif

#ifdef ONE_STORE_BESIDE_CLEARED
#define TWO_STORES(roll, set) (lag_cleared || STORES((roll) & (set)) > 1 || STORES(roll) < 2)
#else
#define TWO_STORES(roll, set) (STORES((roll) & (set)) > 1 || STORES(roll) < 2)
#endif

#define VOUCH(roll, set) \
  (MOST(NODES(roll), set) && MOST(WITH_AGENT(roll), set) && TWO_STORES(roll, set))

/* Both kinds must hold in both rolls. */
#ifdef LEAVES_AT_ONCE
#define ELECTORS(state) (state.electors & state.next)
#elif defined(JOINS_AT_ONCE)
#define ELECTORS(state) (state.electors | state.next)
#elif defined(AGENT_JOINS_AT_ONCE)
#define ELECTORS(state) (state.electors | state.next & AGENT)
#else
#define ELECTORS(state) state.electors
#endif

#ifdef EMPTY_ARCHIVE_VOUCHES
#define ARCHIVE_AGREES(state) (!archived || HAS(state.history, archived))
#else
#define ARCHIVE_AGREES(state) HAS(state.history, archived)
#endif

#ifdef NO_MARK_VOUCHES
#define COUNTS(state, i) true
#elif defined(EMPTY_NEWCOMER_VOUCHES)
#define COUNTS(state, i) (mark[i] || !HAS(state.electors, i))
#else
#define COUNTS(state, i) mark[i]
#endif

/* A node with no mark is given one only after a read through a cleared majority. */
#ifdef MARK_BEFORE_CHECK
#define HANDS_OUT true
#else
#define HANDS_OUT SERVING
#endif
#ifdef LAGGARD_FILLS_EMPTY
#define LAGGARD_HANDS_OUT(i) lag_cleared
#else
#define LAGGARD_HANDS_OUT(i) (lag_cleared && mark[i])
#endif

#define KNOWS(state, i) HAS(state.next | ELECTORS(state), i)
#define REMEMBERS(state, i) (!mark[i] || HAS(state.history, mark[i]))

/* Sets enough to whether the nodes have witnessed a command. */
inline seen(id) {
  held = 0;
  for (k : 0 .. N - 1) { held = held | (holds[k] >= id -> BIT(k) : 0) }
  enough = WITNESS(live.next, held);
  enough = enough && WITNESS(ELECTORS(live), held)
}

/* Sets enough to whether these nodes, and any archive, vouch for a state. */
inline vouch(state, set) {
  enough = VOUCH(state.next, set);
  enough = enough && VOUCH(ELECTORS(state), set);
  enough = enough && (!state.archiving || ARCHIVE_AGREES(state))
}

inline commit() {
  last_id++;
  live.newest = last_id;
  live.history = live.history | BIT(last_id)
}
#define MAY_COMMIT (SERVING && last_id <= COMMANDS)

inline hear(i) {
  if
  :: !REMEMBERS(live, i) -> exposed = true
  :: else ->
    holds[i] = MAX(holds[i], mark[i]);
    vouched = vouched | (!cleared && COUNTS(live, i) -> BIT(i) : 0)
  fi
}

#ifdef OLD_REQUEST_VOUCHES
#define LATE_REQUEST(i) :: d_step { !cleared && KNOWS(live, i) -> vouched = vouched | BIT(i) }
#else
#define LATE_REQUEST(i)
#endif

#ifdef SLOW
byte shown[N] = NEVER;    /* the mark in the request that is on the way */
byte offered[N];          /* the mark in the answer that is on the way, or 0 */
byte offered_for[N];      /* the mark that this answer is about */
byte fresh;               /* whose requests were made since the authority's last start */

inline judge(i) {
  if
  :: shown[i] && !HAS(live.history, shown[i]) -> exposed = true
  :: else ->
    holds[i] = MAX(holds[i], shown[i]);
    vouched = vouched | (!cleared && shown[i] -> fresh & BIT(i) : 0);
    if
    :: HANDS_OUT && live.newest != shown[i] -> offered[i] = live.newest; offered_for[i] = shown[i]
    :: else
    fi
  fi;
  shown[i] = NEVER;
  fresh = fresh & ~BIT(i)
}

#define SLOW_STEPS(i) \
  :: d_step { KNOWS(live, i) && shown[i] == NEVER -> shown[i] = mark[i]; fresh = fresh | BIT(i) } \
  :: d_step { KNOWS(live, i) && shown[i] == NEVER -> shown[i] = 1 } \
  :: d_step { shown[i] != NEVER -> judge(i) } \
  :: d_step { offered[i] -> \
       mark[i] = (offered_for[i] == mark[i] -> offered[i] : mark[i]); DROP_ANSWER(i) }
#define DROP_ANSWER(i) offered[i] = 0; offered_for[i] = 0
#else
#define SLOW_STEPS(i)
#define DROP_ANSWER(i) skip
#endif

#ifdef SILENT_WITHOUT_COPIES
#define FALLS_SILENT(i) true
#elif defined(DRAIN_ENDS_EARLY)
#define FALLS_SILENT(i) !HAS(live.next, i)
#else
#define FALLS_SILENT(i) !KNOWS(live, i)
#endif
#ifdef MOVES
#define MOVE_STEPS(i) :: d_step { HAS(CHANGING, i) && FALLS_SILENT(i) -> silent = silent | BIT(i) }
#else
#define MOVE_STEPS(i)
#endif

#define NODE_STEPS(i) LATE_REQUEST(i) SLOW_STEPS(i) MOVE_STEPS(i) \
  :: d_step { KNOWS(live, i) && !cleared -> hear(i) } \
  :: d_step { KNOWS(live, i) && HANDS_OUT && REMEMBERS(live, i) -> mark[i] = live.newest; hear(i) } \
  :: d_step { KNOWS(live, i) && losses < LOSSES && mark[i] -> losses++; mark[i] = 0; DROP_ANSWER(i) } \
  :: d_step { HAS(CHANGING & ~silent, i) && MAY_COMMIT && NODES(live.next ^ BIT(i)) -> \
       commit(); live.next = live.next ^ BIT(i); changed = last_id }

#define LAGGARD_STEPS(i) \
  :: d_step { KNOWS(lagging, i) && !lag_cleared && REMEMBERS(lagging, i) && COUNTS(lagging, i) -> \
       lag_vouched = lag_vouched | BIT(i) } \
  :: d_step { KNOWS(lagging, i) && LAGGARD_HANDS_OUT(i) && REMEMBERS(lagging, i) -> \
       mark[i] = MAX(mark[i], lagging.newest) }

inline restart() {
  restarts++;
  cleared = false;
  denied = !lag_cleared;
  vouched = 0;
  waiting = 0;
  changed = live.newest;
  for (k : 0 .. N - 1) { holds[k] = 0 }
  k = 0;
#ifdef SLOW
  fresh = 0;
#endif
#ifdef NO_GATE
  cleared = true
#endif
}

active proctype cluster() {
end:
  do
  EACH(NODE_STEPS)
  :: d_step { MAY_COMMIT && !waiting -> commit(); waiting = last_id }
  :: d_step { waiting ->
       seen(waiting);
#ifdef ANSWER_AT_ONCE
       enough = true;
#endif
       enough = enough || live.archiving && !debut && archived >= waiting;
       acknowledged = acknowledged | (enough -> BIT(waiting) : 0);
       waiting = 0 }
  /* The hand-over. */
  :: d_step { MAY_COMMIT && live.electors != live.next ->
       seen(changed);
       if
       :: WITNESS(ELECTORS(live), held) -> commit(); live.electors = live.next
       :: else
       fi }
  :: d_step { !cleared ->
       vouch(live, vouched);
       cleared = enough;
       vouched = (cleared -> 0 : vouched) }
  :: d_step { restarts < RESTARTS -> COPY(snapshot, live) }
  :: d_step { restarts < RESTARTS -> restart() }
  :: d_step { restarts < RESTARTS ->
       held = live.archiving;
       COPY(live, snapshot);
#ifdef ARCHIVE_OFF_AT_ONCE
       live.archiving = live.archiving && held;
#endif
       exposed = false;
       debut = (live.archiving -> NEVER : 0);
       restart() }
#ifdef LAGGARD
  EACH(LAGGARD_STEPS)
  :: d_step { (lagging.history & ~live.history) == 0 -> COPY(lagging, live) }
  :: d_step { restarts < RESTARTS ->
       lag_cleared = false; lag_vouched = 0; COPY(lagging, live); restart() }
  :: d_step { !lag_cleared ->
       vouch(lagging, lag_vouched);
       lag_cleared = enough;
       lag_vouched = (lag_cleared -> 0 : lag_vouched) }
#ifdef FOLLOWS_VOUCHED_MEMBER
  :: d_step { !cleared && denied && lag_cleared -> cleared = true }
#endif
#endif
#ifdef ARCHIVE
  :: d_step { SERVING && live.archiving -> archived = live.newest }
  :: d_step { losses < LOSSES && archived -> losses++; archived = 0 }
  :: d_step { MAY_COMMIT && !live.archiving ->
       live.archiving = true; commit(); archived = last_id; debut = last_id }
  :: d_step { debut ->
       seen(debut);
#ifdef NO_DEBUT
       enough = true;
#endif
       debut = (enough -> 0 : debut) }
  :: d_step { SERVING && live.archiving -> live.archiving = false; debut = 0 }
#endif
#ifdef MOVES
  :: d_step { vouch(live, ~silent); assert(enough && WITNESS(ELECTORS(live), ~silent)) }
#endif
  :: d_step { SERVING -> assert((acknowledged & ~live.history) == 0) }
  od
}
