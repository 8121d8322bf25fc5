/*
 * A subject's rows pass from an old copy to a new one, while it is written, erased and restored.
 *
 * In a move the new copy is on another node, and the old one then deletes its files. In a split
 * (-DSPLIT) the new copy is the child shard's. The old one, its parent, stays and drops the rows
 * that are now the child's. A copy stands for all of a shard's, which takeover.pml keeps alike.
 *
 * A copy HOLDS a subject while any of its files may have the subject's rows, and SERVES it while
 * it takes the subject's writes. It confirms the erasure of a subject that it does not hold without
 * sweeping. The rules:
 *
 *  1. The authority registers the new copy before its first byte is read, with no receipts.
 *  2. Progress is part of the data. The new copy has none until its seed is in, and then the seed's.
 *  3. Log records reach its data through its gate, once it has every fence that its progress names.
 *  4. A copy sweeps whatever it holds, and an erasure waits for every copy that holds its subject.
 *  5. The old copy logs a cut, and takes no write after it. Until then the change can be abandoned.
 *  6. The new copy serves once it has the log through the cut. At every start it must also have swept
 *     the erasures that preceded its registration, as any copy must those that it has confirmed.
 *  7. A copy holds the subject until the rows have left its data, its log and its backups. Only
 *     then does the authority stop waiting for it. That goes for an abandoned copy too.
 *
 * Every step is durable, so a crash only delays the next. Reopening and holds are left out.
 * Each other name in an #ifdef takes one rule away.
 */

#define OLD 0
#define NEW 1

/* The authority. */
bool erased, certified;
bool counted[2] = { true, false };
bool receipt[2];
bool erased_before_registration;

/* Each copy. Its rows, its progress and how far it has applied its log are restored together. */
bool holds[2] = { true, false };
bool serves[2] = { true, false };
bool running[2] = { true, false };
bool fenced[2], logged[2], applied[2], rows[2], progress[2];
bool backed_up[2], backup_applied[2], backup_rows[2], backup_progress[2];
bool restored[2];

/* The change. */
bool begun, in_transit, seed_applied, seed_rows, seed_progress, seeded, cut, taken_over, abandoned;

/* What the client was told. */
bool accepted;

/* The new copy's node has other shards. So it may have confirmed this erasure, unseen. */
bool neighbour_confirmed;

#ifdef CONFIRM_WHAT_IS_NOT_SERVED
#define sweeps(c) serves[c]
#else
#define sweeps(c) holds[c]
#endif

#ifdef COMPLETE_BY_SERVING
#define awaited(c) (counted[c] && c == (taken_over -> NEW : OLD) && !receipt[c])
#elif defined(EXCUSED_UNTIL_SEEDED)
#define awaited(c) (counted[c] && (c == OLD || seeded) && !receipt[c])
#else
#define awaited(c) (counted[c] && !receipt[c])
#endif

#ifdef REPLAY_BEFORE_FENCES
#define may_replay(c) true
#else
#define may_replay(c) (fenced[c] || !progress[c])
#endif

#ifdef SERVE_BEFORE_SWEEP
#define quarantined(c) (receipt[c] && !progress[c])
#else
#define quarantined(c) ((receipt[c] || c == NEW && erased_before_registration) && !progress[c])
#endif

#define shedding(c) (c == OLD -> taken_over : abandoned)

/* A certificate names backups, so rows that a restore has put back do not make it false. */
#define covered(c) (!rows[c] || restored[c])

/* Rows that are there after the certificate must be hidden, and about to be swept. */
#define harmless(c) \
  (!certified || !rows[c] || (!progress[c] && sweeps(c) && (quarantined(c) || !serves[c])))

inline copy_steps(c) {
  if
  /* A client may have any table, so it may try either copy. The barrier comes first. */
  :: serves[c] && !quarantined(c) && !accepted && !erased ->
     logged[c] = true; accepted = true
  :: serves[c] && !quarantined(c) && applied[c] == logged[c] && !erased ->
     assert(rows[c] == accepted)
  :: running[c] && logged[c] && !applied[c] && may_replay(c) ->
     applied[c] = true; rows[c] = rows[c] || !fenced[c]
  :: running[c] && erased && !fenced[c] -> fenced[c] = true
  :: running[c] && fenced[c] && !progress[c] ->
     rows[c] = rows[c] && !sweeps(c); progress[c] = true; restored[c] = false
  :: running[c] && progress[c] && counted[c] && !receipt[c] -> receipt[c] = true
  :: running[c] && holds[c] && !shedding(c) && (c == OLD || seeded) ->
     backed_up[c] = true;
     backup_applied[c] = applied[c]; backup_rows[c] = rows[c]; backup_progress[c] = progress[c]
  :: running[c] && backed_up[c] ->
     applied[c] = backup_applied[c]; rows[c] = backup_rows[c]; progress[c] = backup_progress[c];
     restored[c] = true

  /* Rule 7, in any order. */
  :: shedding(c) && (rows[c] || logged[c]) -> rows[c] = false; logged[c] = false
  :: shedding(c) && backup_rows[c] -> backup_rows[c] = false
  :: (shedding(c) && holds[c] && !rows[c] && !logged[c] && !(c == NEW && in_transit)
#ifndef BACKUPS_FORGOTTEN
     && !backup_rows[c]
#endif
     ) ->
     holds[c] = false;
#ifdef SPLIT
     running[c] = (c == OLD)
#else
     running[c] = false
#endif
  :: (shedding(c) && counted[c]
#ifndef RELEASED_BEFORE_FILES_GO
     && !holds[c]
#endif
     ) -> counted[c] = false
  fi
}

inline take_seed(from_applied, from_rows, from_progress) {
  in_transit = true;
  seed_applied = from_applied; seed_rows = from_rows; seed_progress = from_progress
}

#ifdef SEED_BEFORE_REGISTRATION
#define may_seed (!seeded && !in_transit && !abandoned)
#else
#define may_seed (begun && !seeded && !in_transit && !abandoned)
#endif

inline change_steps() {
  if
  :: !begun ->
     begun = true; counted[NEW] = true; holds[NEW] = true; erased_before_registration = erased;
#ifdef RECEIPTS_BY_NODE
     receipt[NEW] = neighbour_confirmed;
#endif
#ifdef RECEIPTS_INHERITED
     receipt[NEW] = receipt[OLD];
#endif
#ifdef CONFIRM_BEFORE_SEED
     running[NEW] = true
#endif
  :: may_seed -> take_seed(applied[OLD], rows[OLD], progress[OLD])
  :: may_seed && backed_up[OLD] ->
     take_seed(backup_applied[OLD], backup_rows[OLD], backup_progress[OLD])
  :: in_transit -> in_transit = false
  :: in_transit && begun && !abandoned ->
     in_transit = false; seeded = true; running[NEW] = true;
#ifdef EXCUSED_UNTIL_SEEDED
     erased_before_registration = erased;
#endif
     logged[NEW] = seed_applied; applied[NEW] = seed_applied; rows[NEW] = seed_rows;
#ifdef CONFIRM_BEFORE_SEED
     progress[NEW] = progress[NEW] || seed_progress
#else
     progress[NEW] = seed_progress
#endif
  :: seeded && !abandoned && !taken_over && logged[OLD] && !logged[NEW] -> logged[NEW] = true
  :: seeded && !abandoned && !cut ->
     cut = true;
#ifndef WRITES_AFTER_CUT
     serves[OLD] = false
#endif
  :: (cut && !taken_over && !abandoned
#ifndef SERVE_BEFORE_CUT_ARRIVES
     && logged[NEW] == logged[OLD]
#endif
     ) -> taken_over = true; serves[NEW] = true
  :: (begun && !abandoned
#ifndef ABANDON_AFTER_CUT
     && !cut
#endif
     ) -> abandoned = true; serves[OLD] = true; serves[NEW] = false
  fi
}

active proctype world() {
end:
  do
  :: atomic {
       if
       :: !erased -> erased = true
       :: erased && !neighbour_confirmed -> neighbour_confirmed = true
       :: erased && !certified && !awaited(OLD) && !awaited(NEW) ->
          certified = true;
          assert(covered(OLD) && covered(NEW));
          assert(!(in_transit && seed_rows))
       :: copy_steps(OLD)
       :: copy_steps(NEW)
       :: change_steps()
       fi;
       assert(harmless(OLD) && harmless(NEW));
#ifdef NEVER_FINISHES
       /* This must fail, or the rules would be safe only because nothing happens. */
       assert(!(accepted && certified && taken_over && !counted[OLD]))
#endif
     }
  od
}
