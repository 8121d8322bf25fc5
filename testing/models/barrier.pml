/*
 * The quorum barrier: one erasure, one store and one write, while authority nodes restart any
 * number of times with any disk. A write sent after the erasure was acknowledged must be refused.
 *
 * Raft and the start-up poll are taken on trust here, and checked in startup.pml: a committed entry
 * stays committed, and a starting node learns of every entry committed before it started.
 */
#include "members.h"

/* Sets of nodes. */
byte logged;      /* hold the erasure in their log */
byte applied;     /* have applied it */
byte owing;       /* started after it was committed, and have not yet caught up with it */
byte confirmed;   /* told the coordinator that they had applied it */
byte unaware;     /* answered the store's barrier without the fence */

bool committed, acknowledged;
bool write_arrived, sent_after_acknowledgement, barrier_sent;

#ifdef ANSWER_BEFORE_APPLIED
#define CAUGHT_UP logged
#else
#define CAUGHT_UP applied
#endif

#ifdef NO_GATE
#define MAY_ANSWER(i) true
#else
#define MAY_ANSWER(i) !HAS(owing, i)
#endif

#ifdef NO_APPLIED_WAIT
#define MAY_ACKNOWLEDGE committed
#else
#define MAY_ACKNOWLEDGE (SIZE(confirmed) >= MAJORITY)
#endif

#ifdef EARLY_BARRIER
#define MAY_SEND_BARRIER true
#else
#define MAY_SEND_BARRIER write_arrived
#endif

#ifdef MINORITY_BARRIER
#define QUORUM (MAJORITY - 1)
#else
#define QUORUM MAJORITY
#endif

#define CATCH_UP owing = owing & ~CAUGHT_UP

/* Until it is committed nobody can tell who holds the erasure, so logs are followed from then on. */
#define APPEND(i) :: d_step { committed -> logged = logged | BIT(i); CATCH_UP }
#define APPLY(i) :: d_step { HAS(logged, i) -> applied = applied | BIT(i); CATCH_UP }
#define CONFIRM(i) :: d_step { !acknowledged && HAS(applied, i) -> confirmed = confirmed | BIT(i) }

/* The worst disk: a better one is the same as this followed by APPEND and APPLY. */
#define RESTART(i) :: d_step { committed -> \
    logged = logged & ~BIT(i); applied = applied & ~BIT(i); owing = owing | BIT(i) }

/* An answer that carries the fence settles the matter, so only the others are followed. */
#define ANSWER(i) :: d_step { barrier_sent && MAY_ANSWER(i) && !HAS(applied, i) -> \
    unaware = unaware | BIT(i) }

active proctype cluster() {
  do
  :: d_step { write_arrived && SIZE(unaware) >= QUORUM -> assert(!sent_after_acknowledgement) }
  :: d_step { acknowledged && !write_arrived -> write_arrived = true; sent_after_acknowledgement = true }
  :: d_step { MAY_ACKNOWLEDGE -> acknowledged = true; confirmed = 0 }
  :: d_step { MAY_SEND_BARRIER -> barrier_sent = true }
  EACH(ANSWER) EACH(CONFIRM) EACH(APPLY) EACH(APPEND) EACH(RESTART)
  :: committed = true
  :: write_arrived = true
  od
}
