/*
 * One shard with three copies, whose configuration the authority holds. It checks that no confirmed
 * write is lost or replaced, and that a primary's read has every write confirmed before it.
 *
 * The authority is one register, changed by compare-and-set. The primary of each epoch keeps acting
 * until its own process dies, however many epochs have followed. A copy can take any epoch's next
 * frame at any time, which stands for every delayed message.
 *
 * Any number of disks may be emptied. Only one member of the in-sync set at a time may be put back
 * to an older state, because nothing could tell if both holders of a write had been.
 *
 * With RAISED the set begins as copy 0 alone, and may grow. Until it has, that copy's disk is sound,
 * which the authority's record of its log sees to.
 */
#ifndef EPOCHS
#define EPOCHS 3
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef CHANGES
#define CHANGES 1
#endif

#define COPIES 3
#define FRAMES (WRITES + EPOCHS - 1)
#define EACH(k) for (k : 0 .. COPIES - 1)

mtype = { unused, sealing, opening, activating, serving, dead };

/* A log is named by its length and the epoch of its last frame, which fix all of its frames. */
typedef Log { byte epoch = 1; byte length };

typedef Copy {
  Log log;
  byte promised = 1;    /* It takes no frame of an older epoch. This is not kept on disk. */
  byte incarnation = 1;
  byte diskSince = 1;   /* The incarnation that first used this disk. */
  bool rolledBack       /* Known to the model alone. */
};

/* An in-sync set names an incarnation of each member, and 0 for a copy that is no member. */
typedef Set { byte member[COPIES] };

typedef Epoch {
  mtype phase = unused;
  byte primary;
  bool duplicated;      /* Another process has started as the primary, and this one still runs. */
  byte basis;           /* The last epoch that had been activated when this one began. */
  bool heard[COPIES];
  bool unbroken[COPIES];
  Log best;
  byte frameEpoch[FRAMES + 1];
  byte length;
  byte committed;
  byte synced[COPIES];
  Set syncedBy;
  Set inSync;           /* As the authority has it. */
  Set counted;          /* As the primary has it. */
  Set proposed;
  bool proposing;
  bool alone            /* The primary needs no follower. */
};

Copy copy[COPIES];
Epoch state[EPOCHS + 1];
byte current = 1, activated = 1;
Log confirmed;
byte writes, restarts, changes;

#define R state[e]
#define C copy[c]
#define AT(log, n) state[log.epoch].frameEpoch[n]
#define NEWER(a, b) (a.epoch > b.epoch || (a.epoch == b.epoch && a.length > b.length))
#define FOLLOWS_R(log) (log.length <= R.length && AT(log, log.length) == R.frameEpoch[log.length])
#define BASIS state[R.basis]
#define OF_ONE(set) (set.member[1] == 0 && set.member[2] == 0)
#define ONLY_HOLDER(c) (c == 0 && OF_ONE(state[activated].inSync))

#ifdef LONGEST_LOG
#define BETTER(a, b) (a.length > b.length)
#else
#define BETTER(a, b) NEWER(a, b)
#endif

#ifdef ACKS_BY_NAME
#define ACKED(k, n) (R.counted.member[k] != 0 && R.synced[k] >= n)
#else
#define ACKED(k, n) (R.counted.member[k] != 0 && R.counted.member[k] == R.syncedBy.member[k] && R.synced[k] >= n)
#endif
#define FOLLOWER_ACKED(k, n) (k != R.primary && ACKED(k, n))

#ifdef PRIMARY_ALONE_COMMITS
#define COMMITTABLE(n) ACKED(R.primary, n)
#elif defined(FOLLOWERS_ALONE_COMMIT)
#define COMMITTABLE(n) (FOLLOWER_ACKED(0, n) || FOLLOWER_ACKED(1, n) || FOLLOWER_ACKED(2, n))
#else
#define COMMITTABLE(n) \
  (ACKED(R.primary, n) && \
   (R.alone || FOLLOWER_ACKED(0, n) || FOLLOWER_ACKED(1, n) || FOLLOWER_ACKED(2, n)))
#endif

/* The old primary and follower k could have committed together. One of them still has it all. */
#define PAIR_COVERED(k) \
  (k == BASIS.primary || BASIS.inSync.member[k] == 0 || R.unbroken[k] || R.unbroken[BASIS.primary] || \
   (R.heard[k] && R.heard[BASIS.primary]))

#ifdef ANY_MAJORITY
#define SEALED (R.heard[0] + R.heard[1] + R.heard[2] >= 2)
#else
#define SEALED \
  (PAIR_COVERED(0) && PAIR_COVERED(1) && PAIR_COVERED(2) && (R.heard[0] || !OF_ONE(BASIS.inSync)))
#endif

/* No log is fetched, so the candidate's own must be as good as those of the copies that it counts. */
#ifdef WORSE_LOG_WINS
#define WINS (SEALED && copy[R.primary].promised == e)
#else
#define WINS (SEALED && copy[R.primary].promised == e && !BETTER(R.best, copy[R.primary].log))
#endif

#define ECHOES(k) (k != R.primary && R.counted.member[k] == copy[k].incarnation && copy[k].promised <= e)
#define UNSEALED (R.duplicated || copy[R.primary].promised <= e)

inline assign(to, from) { to.epoch = from.epoch; to.length = from.length }

inline cut(target, source, frames) {
  target.length = frames;
  target.epoch = (target.length == 0 -> 1 : state[source].frameEpoch[target.length])
}

inline confirm() {
  if
  :: R.committed <= confirmed.length ->
     assert(R.frameEpoch[R.committed] == AT(confirmed, R.committed))
  :: else ->
     assert(R.frameEpoch[confirmed.length] == AT(confirmed, confirmed.length));
     cut(confirmed, e, R.committed)
  fi
}

inline forgetAnswers() {
  EACH(k) { R.heard[k] = false; R.unbroken[k] = false };
  R.best.epoch = 1; R.best.length = 0; R.basis = 0
}

inline forgetAcks() {
  EACH(k) { R.synced[k] = 0; R.syncedBy.member[k] = 0; R.counted.member[k] = 0 }
}

/* The copy tells the primary how much of its log it has synced. */
inline acknowledge() {
  C.promised = e;
  if
  :: (R.phase == serving || (R.phase == opening && current == e)) && !(c == R.primary && R.duplicated) ->
     R.synced[c] = C.log.length;
     R.syncedBy.member[c] = C.incarnation
  :: else
  fi
}

/* The authority applies a proposed set. A disk's old state stops mattering once no set names it. */
inline applySet() {
  EACH(k) {
#ifdef ADMIT_BY_NAME
    R.inSync.member[k] = (R.proposed.member[k] == 0 -> 0 : copy[k].incarnation);
#else
    R.inSync.member[k] = R.proposed.member[k];
#endif
    copy[k].rolledBack =
      copy[k].rolledBack && R.proposed.member[k] != 0 && R.proposed.member[k] != copy[k].incarnation;
    R.counted.member[k] = R.proposed.member[k];
    R.proposed.member[k] = 0
  };
  R.alone = OF_ONE(R.inSync)
}

/* The start is committed at the authority, whose answer has the epoch. */
inline restart(original) {
  restarts++;
  C.incarnation++;
  for (e : 1 .. current) {
    if
    :: R.primary == c && !R.duplicated ->
       if
       :: original && R.phase == serving && C.promised == e -> R.duplicated = true
       :: else -> R.phase = dead; forgetAnswers(); forgetAcks()
       fi
    :: else
    fi
  };
#ifdef START_WITHOUT_EPOCH
  C.promised = C.log.epoch
#else
  C.promised = current
#endif
}

inline stepOfCopy() {
  if
  :: current < EPOCHS ->
     /* A timeout, which may be wrong, makes this copy the candidate of a new epoch. */
     e = current;
#ifndef SERVE_BEFORE_ACTIVATION
     EACH(k) { R.proposed.member[k] = 0 };
     if
     :: R.phase == opening || R.phase == activating -> R.phase = dead; forgetAcks()
     :: else
     fi;
#endif
     R.proposing = false;
     current++;
     state[current].phase = sealing;
     state[current].primary = c;
     state[current].basis = activated
  :: restarts < RESTARTS -> restart(false)
  :: restarts < RESTARTS && !ONLY_HOLDER(c) ->
     cut(C.log, 1, 0);
     if :: restart(false) :: restart(true) fi;
     C.diskSince = C.incarnation
  :: restarts < RESTARTS && !ONLY_HOLDER(c) &&
     !copy[(c + 1) % COPIES].rolledBack && !copy[(c + 2) % COPIES].rolledBack ->
     select(e : 1 .. current);
     select(n : 0 .. R.length);
     cut(C.log, e, n);
     C.rolledBack = true;
     if :: restart(false) :: restart(true) fi
  :: else
  fi
}

inline stepOfEpochAndCopy() {
  if
  :: R.phase == sealing && !R.heard[c] && C.promised <= e ->
#ifdef NO_SEAL
     C.promised = (c == R.primary -> e : C.promised);
#else
     C.promised = e;
#endif
#ifdef NEW_DISK_IS_HEARD
     R.heard[c] = true;
#else
     R.heard[c] = C.diskSince <= BASIS.inSync.member[c];
#endif
#ifdef TRUST_RESTARTED
     R.unbroken[c] = R.heard[c];
#else
     R.unbroken[c] = C.incarnation == BASIS.inSync.member[c];
#endif
     if
     :: BETTER(C.log, R.best) -> assign(R.best, C.log)
     :: else
     fi
  :: R.length > 0 && C.promised <= e && !FOLLOWS_R(C.log) ->
     C.promised = e;
     cut(C.log, C.log.epoch, C.log.length - 1)
  :: C.promised <= e && FOLLOWS_R(C.log) && C.log.length < R.length ->
     cut(C.log, e, C.log.length + 1);
     acknowledge()
  :: R.phase == serving && C.promised <= e && FOLLOWS_R(C.log) -> acknowledge()
  :: c == R.primary && R.duplicated && R.phase == serving -> R.synced[c] = R.length
#ifdef ACTIVATE_ALONE
  :: R.phase == opening && c == R.primary && R.synced[c] == R.length ->
#else
  :: R.phase == opening && c != R.primary &&
     R.synced[R.primary] == R.length && R.synced[c] == R.length ->
#endif
     R.proposed.member[R.primary] = R.syncedBy.member[R.primary];
     R.proposed.member[c] = R.syncedBy.member[c];
#ifdef ACTIVATE_ALONE
     R.proposed.member[(c + 1) % COPIES] = copy[(c + 1) % COPIES].incarnation;
#endif
     R.phase = activating
  :: R.phase == opening && c == R.primary && ONLY_HOLDER(c) && R.synced[c] == R.length ->
     R.proposed.member[c] = R.syncedBy.member[c];
     R.phase = activating
#ifdef REMOVE_WITHOUT_WAITING
  :: R.phase == serving && !R.proposing && changes < CHANGES && c != R.primary && current == e &&
     R.syncedBy.member[c] != 0 ->
#else
  :: R.phase == serving && !R.proposing && changes < CHANGES && c != R.primary && current == e &&
     R.syncedBy.member[c] != 0 && R.synced[c] >= R.committed ->
#endif
     /* Follower c holds all that is committed, so the other may be admitted, kept or removed. */
     changes++;
     n = 3 - c - R.primary;
     R.proposed.member[R.primary] = R.counted.member[R.primary];
     R.proposed.member[c] = R.syncedBy.member[c];
     if :: R.proposed.member[n] = R.syncedBy.member[n] :: R.proposed.member[n] = 0 fi;
     R.proposing = true;
     EACH(k) {
#if defined(COUNT_JOINER_EARLY)
       R.counted.member[k] = R.proposed.member[k]
#elif defined(COUNT_LEAVER_LATE)
       skip
#else
       R.counted.member[k] =
         (R.alone || R.counted.member[k] == R.proposed.member[k] -> R.proposed.member[k] : 0)
#endif
     };
#ifndef ALONE_WHILE_GROWING
     R.alone = false
#endif
  :: else
  fi
}

inline stepOfEpoch() {
  if
  :: R.phase == sealing && WINS ->
     /* The opening frame stands for the epoch's entry in the log's history. */
     assign(R.best, copy[R.primary].log);
     for (n : 1 .. R.best.length) { R.frameEpoch[n] = AT(R.best, n) };
     R.length = R.best.length + 1;
     R.frameEpoch[R.length] = e;
     R.phase = opening;
     forgetAnswers()
  :: R.phase == activating && current == e ->
     applySet();
     activated = e;
     R.phase = serving;
     R.committed = R.length;
     confirm()
#ifdef SERVE_BEFORE_ACTIVATION
  :: R.phase == activating && current != e ->
     EACH(k) { R.counted.member[k] = R.proposed.member[k] };
     R.phase = serving;
     R.committed = R.length;
     confirm()
#endif
  :: R.phase == dead && current == e && activated != e && R.length > 0 && R.proposed.member[R.primary] != 0 ->
     /* A dead candidate's request to activate arrives late. */
     applySet();
     activated = e
  :: R.proposing && current == e -> applySet(); R.proposing = false
  :: R.phase == serving && writes < WRITES ->
     writes++;
     R.length++;
     R.frameEpoch[R.length] = e
  :: R.phase == serving && R.committed < R.length && COMMITTABLE(R.committed + 1) ->
     R.committed++;
     confirm()
#ifdef READ_WITHOUT_ECHO
  :: R.phase == serving && UNSEALED ->
#else
  :: R.phase == serving && UNSEALED && (R.alone || ECHOES(0) || ECHOES(1) || ECHOES(2)) ->
#endif
     assert(R.committed >= confirmed.length)
#ifdef NEVER_RECOVERS
  /* This is no weakening. Its failure shows that the model reaches a write after the last takeover. */
  :: e == EPOCHS && restarts == RESTARTS && R.committed > 1 && R.frameEpoch[R.committed - 1] == e ->
     assert(false)
#endif
  :: else
  fi
}

active proctype shard() {
  byte c, e, k, n;
  atomic {
    state[1].phase = serving;
    EACH(k) { state[1].inSync.member[k] = 1; state[1].counted.member[k] = 1; state[1].syncedBy.member[k] = 1 };
#ifdef RAISED
    for (k : 1 .. 2) { state[1].inSync.member[k] = 0; state[1].counted.member[k] = 0 };
    state[1].alone = true;
#endif
    k = 0
  };
  do
  :: atomic {
       if
       :: select(c : 0 .. 2); stepOfCopy()
       :: select(c : 0 .. 2); select(e : 1 .. current); stepOfEpochAndCopy()
       :: select(e : 1 .. current); stepOfEpoch()
       fi;
       c = 0; e = 0; k = 0; n = 0
     }
  od
}
