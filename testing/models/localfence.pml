/*
 * A service that trusts the guards in its own database, while one subject is erased and reopened,
 * the database goes back, the process restarts, and an operator changes the mode.
 *
 * Each change of mode has a higher EPOCH, which is even for the local fence. The rules:
 *
 *  1. While the store is AWAITED, an erasure is acknowledged only once a hub has reported its guard.
 *  2. A hub saves the epoch and how far it has GUARDED with the guards, and never lowers the epoch.
 *  3. A report in the present epoch makes the store awaited if that is even, and otherwise ends it.
 *  4. A process notes its database's server, and then asks a hub where the fence log ends. If the
 *     store is awaited in an even epoch, it trusts that server once the guards have come that far.
 *  5. Each read and write checks the server and the epoch along with the guard.
 *  6. A write above the guard asks the gate, and deletes the old rows before it raises the guard.
 *
 * A restore and a lossy failover are one step: another server has an earlier state. Hubs act on
 * any epoch and position that the authority has ever had, and their reports come late.
 * Each other name in an #ifdef takes one rule away.
 */

#define local(e) ((e) % 2 == 0)
#define generation(at) ((at) + 1)
#define tombstone(at) (generation(at) - generation(at) % 2)

/* The authority. */
byte position, acknowledged, through, epoch = 1;
bool awaited;

/* The database, and an earlier state of it. `rows` is the generation that wrote them. */
byte server, guard = 1, rows, guarded, saved_epoch = 1;
byte old_guard = 1, old_rows, old_guarded, old_epoch = 1;

/* A report on its way. */
byte report_epoch, report_through;

/* The process. */
byte seen_server, needed, offered_epoch, trusted_epoch, trusted_server;
bool has_seen;

#ifdef NO_SERVER_CHECK
#define same_server true
#else
#define same_server (server == trusted_server)
#endif

#ifdef NO_EPOCH_CHECK
#define same_epoch true
#elif defined(MODE_FOR_EPOCH)
#define same_epoch local(saved_epoch)
#else
#define same_epoch (saved_epoch == trusted_epoch)
#endif

#define trusting (trusted_epoch != 0 && same_server && same_epoch)

active proctype world() {
  byte e, at;
end:
  do
  :: d_step { position < FENCES -> position++ }
  :: d_step {
#ifdef NO_WAIT
       acknowledged = position
#else
       acknowledged = (awaited -> (through > acknowledged -> through : acknowledged) : position)
#endif
     }
  :: d_step {
       epoch <= CHANGES -> epoch++;
#ifdef LEAVES_AT_ONCE
       awaited = awaited && local(epoch)
#endif
     }

  /* A hub's call. */
  :: atomic {
       select(e : 1 .. epoch);
       select(at : 0 .. position);
       if
#ifndef EPOCH_FALLS
       :: e < saved_epoch
#endif
       ::
#ifndef EPOCH_FALLS
          e >= saved_epoch ->
#endif
          saved_epoch = e;
          guard = (tombstone(at) > guard -> tombstone(at) : guard);
#ifdef REOPENING_RAISES_GUARD
          guard = (generation(at) > guard -> generation(at) : guard);
#endif
          guarded = (at > guarded -> at : guarded);
          if
          :: report_epoch = e; report_through = guarded
          :: skip
          fi
       fi;
       e = 0; at = 0
     }
  :: d_step {
       report_epoch != 0 ->
       through = (!awaited -> position : through);
       through = (report_through > through -> report_through : through);
#ifdef ANY_REPORT
       awaited = local(report_epoch);
#else
       awaited = (report_epoch == epoch -> local(epoch) : awaited);
#endif
       report_epoch = 0; report_through = 0
     }
  :: d_step { local(guard) -> rows = 0 } /* A sweep. */

  :: d_step { old_guard = guard; old_rows = rows; old_guarded = guarded; old_epoch = saved_epoch }
  :: d_step {
       server < LOSSES -> server++;
       guard = old_guard; rows = old_rows; guarded = old_guarded; saved_epoch = old_epoch
     }

  /* The process earns its trust in three steps. The first also stands for its restart. */
  :: d_step { has_seen = true; seen_server = server; offered_epoch = 0; needed = 0 }
  :: d_step {
#ifdef VOUCH_BEFORE_AWAITED
       has_seen && local(epoch) ->
#else
       has_seen && local(epoch) && awaited ->
#endif
       offered_epoch = epoch;
#ifdef VOUCH_BY_REPORT
       needed = through
#else
       needed = position
#endif
     }
  :: d_step {
#ifndef SERVER_NOTED_LATE
       server == seen_server &&
#endif
       offered_epoch == saved_epoch && guarded >= needed ->
       trusted_epoch = offered_epoch; trusted_server = server;
       has_seen = false; seen_server = 0; offered_epoch = 0; needed = 0
     }

  /* With no hub: a write of the guard's generation, or a read. */
  :: d_step {
       trusting && !local(guard) ->
       assert(guard > tombstone(acknowledged));
       assert(rows == 0 || rows > tombstone(acknowledged));
#ifdef NEVER_TRUSTS
       assert(guard < 3 || server == 0);
#endif
       rows = guard
     }
  /* Through the gate. */
  :: d_step {
       !local(generation(position)) && guard <= generation(position) ->
       guard = generation(position); rows = guard
     }
  od
}
