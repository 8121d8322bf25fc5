/*
 * Changes of the authority's members (MemberChanges.java), with one erasure, one store and one
 * write. A write sent after the erasure was acknowledged must be refused, whatever list the store,
 * the acknowledging node or a restarted node has.
 *
 * The log holds CHANGES lists and the erasure, in any order. A node's state is how many of those it
 * has applied. Raft is taken on trust, and so is a poll by the newest list or the one before, whose
 * majorities overlap Raft's (startup.pml). A poll by an older list gives only what it hears.
 *
 * Removed nodes go on running. Up to RESTARTS nodes restart with an empty disk and the first list,
 * but never a majority of any list at once: that is left to the witnesses (witness.pml).
 *
 * The rules, each with the flaw that removes it:
 * 1. Two lists in a row differ by one member.                                  TWO_AT_ONCE
 * 2. A majority of a list applies it before the next is made.                  NO_APPLIED_WAIT
 * 3. Leases that were running by then end before the next is made.             NO_LEASE_WAIT
 * 4. A node acknowledges only what it has applied, by the list it has applied. ACK_BY_OLD_LIST
 * 5. A store that hears of a newer list takes it,                              STORE_KEEPS_LIST
 *    and forgets the answers that it had.                                      ANSWERS_KEPT
 * 6. So does a starting node.                                                  START_KEEPS_LIST
 */
#define N 5
#include "members.h"

#define MOST(set, of) (2 * SIZE((set) & (of)) > SIZE(of))
#define NEVER 99

byte list[CHANGES + 1];
byte newest;                   /* the version of the last list */
byte erased_at = NEVER;        /* the erasure's place in the log */
byte applied[N];
byte starting;                 /* the nodes that are at their start-up gates */
byte restarts;
bool settled = true;           /* a majority of the newest list has applied it */
bool acknowledged;

byte store_version, unaware;   /* the store's list, and who has answered without the fence */
bool sent_after_acknowledgement;
byte grantors;                 /* of the store's lease, if it has one */
bool lease_predates;           /* the lease was running when the newest list settled */

#define LENGTH (newest + (erased_at != NEVER))
#define VERSION_AT(place) ((place) - ((place) >= erased_at))
#define THOSE(test) (test(0) | test(1) << 1 | test(2) << 2 | test(3) << 3 | test(4) << 4)
#define HAS_LIST(i) (VERSION_AT(applied[i]) == newest)
#define HAS_ERASURE(i) (applied[i] >= erased_at)

hidden byte heard, best, k;

#ifdef NO_APPLIED_WAIT
#define APPLIED true
#else
#define APPLIED settled
#endif
#ifdef NO_LEASE_WAIT
#define MAY_CHANGE (newest < CHANGES && APPLIED)
#else
#define MAY_CHANGE (newest < CHANGES && APPLIED && !lease_predates)
#endif

#define CHANGE_BY(nodes) :: d_step { MAY_CHANGE && SIZE(list[newest] ^ (nodes)) >= 3 -> \
    list[newest + 1] = list[newest] ^ (nodes); newest++; settled = false }
#define CHANGE(i) CHANGE_BY(BIT(i))
#define CHANGE_TWO(i, j) CHANGE_BY(BIT(i) | BIT(j))

#define APPLY(i) :: d_step { !HAS(starting, i) && applied[i] < LENGTH -> applied[i]++ }

#ifdef ACK_BY_OLD_LIST
#define MAY_COUNT(i) true
#else
#define MAY_COUNT(i) HAS_ERASURE(i)
#endif

/* A grantor vouches for no fence until the lease ends. */
#define ACKNOWLEDGE(i) :: d_step { !acknowledged && !HAS(starting, i) && MAY_COUNT(i) -> \
    heard = THOSE(HAS_ERASURE) & ~grantors; acknowledged = MOST(heard, list[VERSION_AT(applied[i])]) }

inline send_barrier() {
  unaware = 0;
  sent_after_acknowledgement = acknowledged
}

inline take_list(version) {
  store_version = version;
#ifndef ANSWERS_KEPT
  send_barrier()
#endif
}

#ifdef STORE_KEEPS_LIST
#define COUNTS(i) true
#else
#define COUNTS(i) (VERSION_AT(applied[i]) <= store_version)
#endif

/* An answer that carries the fence settles the matter, so only the others are followed. */
#define ANSWER(i) :: d_step { HAS(list[store_version] & ~starting, i) && !HAS_ERASURE(i) && COUNTS(i) -> \
    unaware = unaware | BIT(i); \
    assert(!(sent_after_acknowledgement && MOST(unaware, list[store_version]))) }

/* A list can also come with no fence, from any node. */
#define TELL(i) :: d_step { VERSION_AT(applied[i]) > store_version -> take_list(VERSION_AT(applied[i])) }

#define GRANTS(i) (!HAS_ERASURE(i) && COUNTS(i))

#define RESTART(i) :: d_step { restarts < RESTARTS && starting == 0 -> \
    restarts++; starting = BIT(i); applied[i] = 0 }

/* Node i hears all of the first list but j. That is all the others, or a majority of five. */
inline poll_first_list(i, j) {
  heard = list[0] & ~BIT(i) & ~BIT(j);
  best = 0;
  for (k : 0 .. N - 1) {
    best = MAX(best, (HAS(heard, k) != 0) * applied[k])
  }
  if
#ifdef START_KEEPS_LIST
  :: MOST(heard, list[0]) ->
#else
  :: MOST(heard, list[0]) && VERSION_AT(best) == 0 ->
#endif
    assert(newest <= 1 || !acknowledged || best >= erased_at);
    applied[i] = (newest <= 1 -> LENGTH : best);
    starting = 0
  :: else
  fi
}

#define POLL_FIRST(i, j) :: d_step { HAS(starting, i) -> poll_first_list(i, j) }
#define POLL_NEWEST(i) :: d_step { HAS(starting, i) -> applied[i] = LENGTH; starting = 0 }

active proctype cluster() {
  list[0] = BIT(FIRST) - 1;
end:
  do
  EACH(APPLY) EACH(ACKNOWLEDGE) EACH(TELL) EACH(CHANGE)
#ifdef TWO_AT_ONCE
  PAIRS(CHANGE_TWO)
#endif
  :: d_step { erased_at == NEVER -> erased_at = newest + 1 }
  :: d_step { !settled ->
       heard = THOSE(HAS_LIST); settled = MOST(heard, list[newest]); lease_predates = settled && grantors != 0 }
#ifdef LEASE
  :: d_step { grantors == 0 ->
       heard = THOSE(GRANTS) & list[store_version]; grantors = MOST(heard, list[store_version]) * heard }
  :: d_step { grantors != 0 -> assert(!acknowledged); grantors = 0; lease_predates = false }
#else
  EACH(ANSWER) EACH(RESTART) PAIRS(POLL_FIRST) EACH(POLL_NEWEST)
  :: d_step { send_barrier() }
#endif
  od
}
