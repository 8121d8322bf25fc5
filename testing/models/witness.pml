/*
 * Store nodes as witnesses of the authority's history (Witnesses.java, RollbackCheck.java). The
 * authority is one process here, since startup.pml shows that its members agree. STORES is 2 to 5.
 *
 * Commands get the ids 1, 2, ... and no id is used twice. A history is a set of ids, and a mark is
 * one id, or 0 for none. The first command is in every history and every node begins with its mark.
 * The authority's disks can go back to a snapshot at any restart. A node can lose its mark. Any node
 * may be down for any time, which here means that it takes no step.
 *
 * A node's request and the authority's answer are separate steps, so both can be late. Its very first
 * request can also arrive again at any time.
 *
 * Checked: whenever the authority serves, its history has every command that it acknowledged.
 *
 * Bounds: COMMANDS commands, RESTARTS restarts and LOSSES lost marks.
 */
#define N 5
#include "members.h"

#define NOTHING 255

typedef Store {
  byte mark = 1;
  byte shown = NOTHING;   /* the mark in its request that is on the way */
  bool fresh;             /* that request was made after the authority's last start */
  byte offered;           /* the mark in an answer that is on the way, or 0 */
  byte offered_for;       /* the mark that this answer is about */
};

Store store[STORES];
byte history = BIT(1), newest = 1, last_id = 1;
byte snapshot = BIT(1), snapshot_newest = 1;
byte acknowledged;
byte vouched;
byte holders;             /* who has shown the mark of the command that waits, or a later one */
byte waiting;             /* the command that waits for its acknowledgement, or 0 */
bool cleared = true, exposed;
byte restarts, losses;
hidden byte k;

#define SERVING (cleared && !exposed)

#ifdef ANSWER_AT_ONCE
#define WITNESSED true
#elif defined(FEWER_ARE_UP)
#define WITNESSED (2 * (SIZE(holders) + 1) >= STORES)
#else
#define WITNESSED (2 * SIZE(holders) >= STORES)
#endif

#ifdef HALF_VOUCH
#define ENOUGH (2 * SIZE(vouched) >= STORES)
#else
#define ENOUGH (2 * SIZE(vouched) > STORES)
#endif

#ifdef NO_MARK_VOUCHES
#define HAS_A_MARK(i) true
#else
#define HAS_A_MARK(i) (store[i].shown != 0)
#endif

#ifdef OLD_REQUEST_VOUCHES
#define FRESH(i) true
#else
#define FRESH(i) store[i].fresh
#endif

#ifdef MARK_BEFORE_CHECK
#define HANDS_OUT true
#else
#define HANDS_OUT SERVING
#endif

inline judge(i) {
  if
  :: store[i].shown != 0 && !HAS(history, store[i].shown) -> exposed = true
  :: else ->
    vouched = vouched | (!cleared && FRESH(i) && HAS_A_MARK(i) -> BIT(i) : 0);
    cleared = cleared || ENOUGH;
    vouched = (cleared -> 0 : vouched);
    holders = holders | (waiting && store[i].shown >= waiting -> BIT(i) : 0);
    if
    :: HANDS_OUT && newest != store[i].shown ->
      store[i].offered = newest;
      store[i].offered_for = store[i].shown
    :: else
    fi
  fi;
  store[i].shown = NOTHING;
  store[i].fresh = false
}

#define STORE_STEPS(i) \
  :: d_step { i < STORES && store[i].shown == NOTHING -> \
       store[i].shown = store[i].mark; store[i].fresh = true } \
  :: d_step { i < STORES && store[i].shown == NOTHING -> store[i].shown = 1 } \
  :: d_step { i < STORES && store[i].shown != NOTHING -> judge(i) } \
  :: d_step { i < STORES && store[i].offered -> \
       store[i].mark = (store[i].offered_for == store[i].mark -> store[i].offered : store[i].mark); \
       store[i].offered = 0; store[i].offered_for = 0 } \
  :: d_step { i < STORES && losses < LOSSES && store[i].mark != 0 -> \
       losses++; store[i].mark = 0; store[i].offered = 0; store[i].offered_for = 0 }

inline restart() {
  restarts++;
  cleared = false;
  vouched = 0;
  holders = 0;
  for (k : 0 .. STORES - 1) { store[k].fresh = false }
  waiting = 0;
#ifdef NO_GATE
  cleared = true
#endif
}

active proctype cluster() {
end:
  do
  EACH(STORE_STEPS)
  :: d_step { SERVING && !waiting && last_id <= COMMANDS ->
       last_id++; newest = last_id; history = history | BIT(newest); waiting = newest }
  :: d_step { waiting && WITNESSED -> acknowledged = acknowledged | BIT(waiting); waiting = 0; holders = 0 }
  :: d_step { waiting -> waiting = 0; holders = 0 }   /* a receipt, or a caller that gives up */
  :: d_step { snapshot = history; snapshot_newest = newest }
  :: d_step { restarts < RESTARTS -> restart() }
  :: d_step { restarts < RESTARTS ->
       history = snapshot; newest = snapshot_newest; exposed = false; restart() }
  :: d_step { SERVING -> assert((acknowledged & ~history) == 0) }
  od
}
