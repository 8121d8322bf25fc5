/*
 * One write, its mark, and the takeover that follows. Any copy may be killed, lose power or be put
 * back, any member may lose power, and one member may be put back. It checks two things:
 *
 * - A confirmed write that the winner lacks raises an alert, once every member has been asked.
 * - With no disk put back, an alert needs the primary to lose power and a follower to stop too.
 *
 * The mark leaves once the primary has written the frame. With AFTER_COMMIT it leaves after the
 * commit, as an only copy's does. takeover.pml checks the takeover itself.
 */
#ifndef COPIES
#define COPIES 3
#endif
#define PRIMARY 1
#define FOLLOWERS ((1 << COPIES) - 2)

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) & BIT(i)) != 0)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))

/* Sets of copies. */
byte written, synced, restarted, sealed;

/* Sets of members. */
byte heard, kept, reported;

bool framed, acked, committed, marked, confirmed;
bool primaryLostPower, copyPutBack, memberPutBack;

#define LEADS (!HAS(restarted, 0) && !HAS(sealed, 0))
#define FOLLOWS(i) (i < COPIES && !HAS(restarted, i) && !HAS(sealed, i))

#if defined(AFTER_COMMIT)
#define MAY_MARK committed
#elif defined(BEFORE_WRITE)
#define MAY_MARK true
#else
#define MAY_MARK HAS(written, 0)
#endif

#if defined(NO_WAIT)
#define ENOUGH 0
#elif defined(ONE_MEMBER)
#define ENOUGH 1
#else
#define ENOUGH 2
#endif

#ifdef HEARD_COUNTS
#define MAY_REPORT heard
#else
#define MAY_REPORT kept
#endif

/* A start syncs whatever the log still holds, and so does the answer to a seal. */
#define COPY(i) \
  :: d_step { framed && FOLLOWS(i) -> written = written | BIT(i) } \
  :: d_step { HAS(written, i) -> synced = synced | BIT(i) } \
  :: d_step { i > 0 && FOLLOWS(i) && HAS(synced, i) -> acked = true } \
  :: d_step { i < COPIES && !HAS(sealed, i) -> restarted = restarted | BIT(i) } \
  :: d_step { i < COPIES && !HAS(sealed, i) && !HAS(synced, i) -> restarted = restarted | BIT(i); \
       written = written & ~BIT(i); primaryLostPower = primaryLostPower || i == 0 } \
  :: d_step { i < COPIES && !HAS(sealed, i) -> restarted = restarted | BIT(i); copyPutBack = true; \
       written = written & ~BIT(i); synced = synced & ~BIT(i) } \
  :: d_step { i < COPIES -> sealed = sealed | BIT(i); synced = synced | (written & BIT(i)) }

#define MEMBER(i) \
  :: d_step { marked -> heard = heard | BIT(i) } \
  :: d_step { HAS(heard, i) -> kept = kept | BIT(i) } \
  :: d_step { HAS(MAY_REPORT, i) -> reported = reported | BIT(i) } \
  :: d_step { !HAS(kept, i) -> heard = heard & ~BIT(i) } \
  :: d_step { !memberPutBack -> memberPutBack = true; heard = heard & ~BIT(i); kept = kept & ~BIT(i) }

/* A winner that lacks the frame counts only the sealed copies that lack it too. */
#define LACKING (sealed & ~synced)
#define RUNNING (LACKING & ~restarted)
#define SPOKEN_FOR(i) (i >= COPIES || (RUNNING & (PRIMARY | BIT(i))) != 0)
#define COVERED(i) (SPOKEN_FOR(i) || (HAS(LACKING, 0) && HAS(LACKING, i)))

#if COPIES == 1
#define WINS_WITHOUT HAS(LACKING, 0)
#define VOUCHED HAS(RUNNING, 0)
#else
#define WINS_WITHOUT (COVERED(1) && COVERED(2))
#if defined(NO_VOUCHING)
#define VOUCHED false
#elif defined(ANY_RUNNING_VOUCHES)
#define VOUCHED (RUNNING != 0)
#else
#define VOUCHED (SPOKEN_FOR(1) && SPOKEN_FOR(2))
#endif
#endif

#ifdef AFTER_COMMIT
#define ALERT (heard != 0)
#else
#define ALERT (heard != 0 && !VOUCHED)
#endif

init {
end:
  do
  :: d_step { LEADS -> framed = true }
  :: d_step { LEADS && MAY_MARK -> marked = true }
  :: d_step { LEADS && HAS(synced, 0) && (acked || COPIES == 1) -> committed = true }
  :: d_step { LEADS && committed && SIZE(reported) >= ENOUGH -> confirmed = true }
  COPY(0) COPY(1) COPY(2)
  MEMBER(0) MEMBER(1) MEMBER(2)
  :: d_step { WINS_WITHOUT ->
       assert(!confirmed || ALERT);
       assert(!ALERT || copyPutBack || (primaryLostPower && (restarted & FOLLOWERS) != 0))
     }
  od
}
