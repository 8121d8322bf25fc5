/*
 * The start-up gate (StartupGate.java) over a cut-down Raft. Node 0 leads term 1 and has appended
 * an entry X. A later leader adds one entry of its own term. A log is thus its last term and
 * whether it has X, written as 2 * term + (has X), so that the better log is the greater number.
 *
 * A message is handled in one step, and what its sender has learned, an acknowledgement or a vote,
 * outlives the receiver's disk. A poll hears one node at a time. A node that is down takes no step.
 *
 * With PARTING, a node that stops cleanly leaves its term and log with its heirs, who make a
 * majority with it. With BLOCKERS, a poll needs no leader if it hears one of every majority, once
 * those have left the terms in which the node may have acknowledged anything.
 *
 * With BALLOTS, any vote may be one of Ballots.java. A restart then keeps its term but not whom it
 * chose, and the node casts no other in that term.
 *
 * Checked: no term has two leaders; leaders never commit both a log with X and a log without it;
 * and a node that restarts after X is committed has X when its gate opens.
 *
 * Bounds: ELECTIONS candidacies and RESTARTS restarts. At no time has a majority lost data that it
 * has yet to get back.
 */
#include "members.h"

#define WITHOUT_X 2
#define WITH_X 3
#define HAS_X(log) ((log) & 1)

mtype = { follower, candidate, leader, polling, gated, open };

typedef Node {
  byte term = 1;
  byte log = WITHOUT_X;
  bool voted = true;
  mtype role = follower;
  byte backers;          /* a candidate's votes, or a leader's acknowledgements */
  byte barred;           /* who will not vote in this candidacy, as it predates a start they saw */
  mtype gate = open;
  byte heard, caught_up; /* of the poll: who answered, and how many were caught up */
  byte strangers;        /* who has restarted since the poll was sent, and so does not count */
  byte floor_term, floor_log, leader_term;
  byte heir;             /* the heirs, while they all hold this node's parting */
  byte parting_term, parting_log;
  byte spent_term;       /* no leader of a later term was elected before the node started */
  byte beyond, blockers; /* who had left that term when the poll was sent; how many answered */
  bool owes_x;           /* X was committed when the node restarted */
};

Node node[N];
byte elections, restarts;
byte terms_won = BIT(1), recovering, outcomes;
hidden byte k;

inline follow(i, new_term) {
  node[i].voted = node[i].voted && node[i].term == new_term;
  node[i].term = new_term;
  node[i].role = follower;
  node[i].backers = 0;
  node[i].barred = 0
}

inline open_if_level(i) {
  if
  :: node[i].gate == gated && node[i].log >= node[i].floor_log ->
    assert(HAS_X(node[i].log) || !node[i].owes_x);
    node[i].gate = open;
    node[i].floor_log = 0;
    node[i].owes_x = false;
    recovering = recovering & ~BIT(i)
  :: else
  fi
}

/* Node i will vote for the others only in terms later than those they are in now. */
inline bar_present_candidacies(i) {
#ifndef NO_TERM_INQUIRY
  for (k : 0 .. N - 1) {
    if
    :: node[k].role == candidate && !HAS(node[k].backers, i) -> node[k].barred = node[k].barred | BIT(i)
    :: else
    fi
  }
#endif
  skip
}

inline forget_poll(i) {
  node[i].heard = 0;
  node[i].caught_up = 0;
  node[i].strangers = 0;
  node[i].beyond = 0;
  node[i].blockers = 0;
  node[i].floor_term = 0;
  node[i].leader_term = 0
}

/* A poll counts only nodes that an earlier poll found running, and that have not restarted since. */
inline estrange(i) {
#ifndef SINGLE_POLL
  for (k : 0 .. N - 1) {
    if
    :: node[k].heard != 0 && !HAS(node[k].heard, i) -> node[k].strangers = node[k].strangers | BIT(i)
    :: else
    fi
  }
#endif
  skip
}

inline forget_parting(i) {
  node[i].heir = 0;
  node[i].parting_term = 0;
  node[i].parting_log = 0
}

inline restart(i) {
  restarts++;
#ifndef PARTING_OUTLIVES_HEIR
  for (k : 0 .. N - 1) {
    if
    :: HAS(node[k].heir, i) -> forget_parting(k)
    :: else
    fi
  }
#endif
  estrange(i);
  for (k : 0 .. N - 1) { node[k].beyond = node[k].beyond & ~BIT(i) }
  node[i].spent_term = 0;
  follow(i, node[i].term);
  forget_poll(i);
  node[i].floor_log = 0;
  node[i].owes_x = HAS(outcomes, 1) != 0;
#ifdef NO_GATE
  skip
#else
  node[i].gate = polling;
  bar_present_candidacies(i)
#endif
}

#define BLOCKING(count) (N - (count) < MAJORITY)

#if defined(BARE_MAJORITY)
/* A majority that counts the starting node itself, which is not caught up. */
#define ENOUGH(n) (SIZE(n.heard) + 1 >= MAJORITY)
#elif defined(WITNESSES_VOUCH)
/* The same, but only while nothing is committed, so that even a perfect witness would vouch. */
#define ENOUGH(n) (SIZE(n.heard) == N - 1 || (SIZE(n.heard) + 1 >= MAJORITY && outcomes == 0))
#elif defined(POLL_WITHOUT_LEADER)
#define ENOUGH(n) (SIZE(n.heard) == N - 1 || n.caught_up >= MAJORITY)
#elif defined(BLOCKERS_STAY_IN_TERM)
#define ENOUGH(n) (SIZE(n.heard) == N - 1 || BLOCKING(n.caught_up))
#else
#define ENOUGH(n) (SIZE(n.heard) == N - 1 || BLOCKING(n.blockers) \
    || (BLOCKING(n.caught_up) && n.leader_term == n.floor_term))
#endif

#define RESTART_INTACT(i) :: d_step { restarts < RESTARTS -> restart(i) }

#define RESTART_OLD(i) :: d_step { restarts < RESTARTS && SIZE(recovering | BIT(i)) < MAJORITY -> \
    node[i].term = 1; node[i].log = WITHOUT_X; node[i].voted = true; \
    recovering = recovering | BIT(i); restart(i) }

#ifdef BALLOT_TERM_UNSAVED
#define SAVED_TERM(n) (n.log / 2)
#else
#define SAVED_TERM(n) n.term
#endif

#define RESTART_AFTER_BALLOT(i) :: d_step { restarts < RESTARTS && node[i].role == follower -> \
    node[i].term = SAVED_TERM(node[i]); node[i].voted = true; restart(i) }

#define HEAR(i, j) :: d_step { i != j && node[i].gate == polling && !HAS(node[i].heard | node[i].strangers, j) -> \
    bar_present_candidacies(j); \
    node[i].heard = node[i].heard | BIT(j); \
    node[i].caught_up = node[i].caught_up + (node[j].gate == open); \
    node[i].blockers = node[i].blockers + (node[j].gate == open && HAS(node[i].beyond, j)); \
    node[i].beyond = node[i].beyond & ~BIT(j); \
    node[i].floor_term = MAX(node[i].floor_term, node[j].term); \
    node[i].floor_log = MAX(node[i].floor_log, node[j].log); \
    node[i].leader_term = MAX(node[i].leader_term, (node[j].role == leader) * node[j].term) }

#define POLL_AGAIN(i) :: d_step { node[i].strangers != 0 -> forget_poll(i); node[i].floor_log = 0 }

#define FIND_SPENT_TERM(i) :: d_step { node[i].spent_term == 0 && BLOCKING(node[i].caught_up) -> \
    node[i].spent_term = node[i].floor_term; forget_poll(i); node[i].floor_log = 0 }

#define LEAVE_TERM(i, j) :: d_step { node[j].gate == open && node[j].term <= node[i].spent_term -> \
    follow(j, node[i].spent_term + 1) }

#define POLL_BLOCKERS(i) :: d_step { node[i].spent_term != 0 -> forget_poll(i); \
    for (k : 0 .. N - 1) { \
      node[i].beyond = node[i].beyond | (k != i && node[k].term > node[i].spent_term) << k \
    }; \
    node[i].floor_log = 0 }

#define ADOPT_FLOOR(i) :: d_step { node[i].gate == polling && ENOUGH(node[i]) -> \
    node[i].voted = node[i].voted || node[i].floor_term >= node[i].term; \
    node[i].term = MAX(node[i].term, node[i].floor_term); \
    node[i].floor_log = MAX(node[i].floor_log, node[i].log); \
    node[i].spent_term = 0; node[i].gate = gated; forget_poll(i); SPEND_PARTING(i); open_if_level(i) }

/* The heir gives a parting to one boot. Here it also outlives any boot that adopts no floor, which
   only allows more. */
#ifdef PARTING_REUSED
#define SPEND_PARTING(i) skip
#else
#define SPEND_PARTING(i) forget_parting(i)
#endif

/* A further restart stands for a disk that is put back while the node is stopped. */
#define PART_WITH(i, j, l) :: d_step { i != j && i != l && j <= l && restarts < RESTARTS \
    && SIZE(BIT(i) | BIT(j) | BIT(l)) == MAJORITY \
    && node[i].gate == open && node[j].gate == open && node[l].gate == open -> \
    node[i].heir = BIT(j) | BIT(l); \
    node[i].parting_term = node[i].term; node[i].parting_log = node[i].log; restart(i) }
#if N == 3
#define PART(i, j) PART_WITH(i, j, j)
#else
#define PART(i, j) PART_WITH(i, j, 1) PART_WITH(i, j, 2) PART_WITH(i, j, 3) PART_WITH(i, j, N - 1)
#endif

#define INHERIT(i) :: d_step { node[i].gate == polling && node[i].heir != 0 \
    && (node[i].heard & node[i].heir) == node[i].heir -> \
    node[i].floor_term = MAX(node[i].floor_term, node[i].parting_term); \
    node[i].floor_log = MAX(node[i].floor_log, node[i].parting_log); \
    node[i].heard = BIT(N) - 1 - BIT(i) }

#define STAND(i) :: d_step { elections < ELECTIONS && node[i].gate == open && node[i].role != leader -> \
    elections++; node[i].term++; node[i].voted = true; node[i].role = candidate; \
    node[i].backers = BIT(i); node[i].barred = 0 }

/* Candidate i asks j. */
#define VOTE(i, j) :: d_step { \
    node[i].role == candidate && node[j].gate != polling && !HAS(node[i].barred, j) \
    && node[i].log >= node[j].floor_log \
    && (node[i].term > node[j].term || (node[i].term == node[j].term && !node[j].voted)) -> \
    follow(j, node[i].term); \
    if \
    :: node[i].log >= node[j].log -> node[j].voted = true; node[i].backers = node[i].backers | BIT(j) \
    :: else \
    fi; \
    if \
    :: SIZE(node[i].backers) >= MAJORITY -> \
      assert(!HAS(terms_won, node[i].term)); \
      terms_won = terms_won | BIT(node[i].term); \
      node[i].role = leader; node[i].backers = BIT(i); node[i].barred = 0; \
      node[i].log = 2 * node[i].term + HAS_X(node[i].log) \
    :: else \
    fi }

/* Leader i sends its log to j, and commits it on a majority. */
#define APPEND(i, j) :: d_step { \
    i != j && node[i].role == leader && node[j].gate != polling && node[i].term >= node[j].term -> \
    follow(j, node[i].term); node[j].log = node[i].log; open_if_level(j); \
    node[i].backers = node[i].backers | BIT(j); \
    if \
    :: SIZE(node[i].backers) >= MAJORITY -> \
      outcomes = outcomes | BIT(HAS_X(node[i].log)); assert(SIZE(outcomes) == 1); \
      node[i].backers = BIT(N) - 1 \
    :: else \
    fi }

active proctype cluster() {
  d_step { node[0].role = leader; node[0].log = WITH_X; node[0].backers = BIT(0) }
end:
  do
  PAIRS(APPEND) EACH(STAND) PAIRS(VOTE) PAIRS(HEAR) EACH(POLL_AGAIN) EACH(ADOPT_FLOOR)
#ifdef PARTING
  PAIRS(PART) EACH(INHERIT)
#endif
#ifdef BLOCKERS
  EACH(FIND_SPENT_TERM) PAIRS(LEAVE_TERM) EACH(POLL_BLOCKERS)
#endif
#ifdef BALLOTS
  EACH(RESTART_AFTER_BALLOT)
#endif
#if RESTARTS == 1
  /* The followers are alike at first, so one of them stands for all. */
  RESTART_INTACT(0) RESTART_OLD(0) RESTART_INTACT(1) RESTART_OLD(1)
#else
  EACH(RESTART_INTACT) EACH(RESTART_OLD)
#endif
  od
}
