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
 * With SERVERS, a second model takes this one's place. It is at the end of the file.
 * Each other name in an #ifdef takes one rule away.
 */

#ifndef SERVERS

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

#else

/*
 * Two servers run at once, in one epoch: a primary and its writable replica, or a deposed primary
 * and its heir. Each has a process that reads from it, and a dump may be loaded into either while it
 * runs. The first fence erases the subject, and the others erase other subjects. The rules:
 *
 *  7. The authority NAMES one server. A hub vouches for no other, and no other's guards count.
 *  8. An operator names another only once no process uses the old one.
 *  9. A hub's call fails on any server but the one that it has seen, and unless GUARDED stands where
 *     the hub has left it. The hub then goes on from what the database shows.
 * 10. Each read checks that GUARDED has not fallen since the process last looked.
 *
 * A process may never hear from a hub again. It must have looked at its database between the last
 * guard and a reload, which is the limit that docs/local-fence.md states.
 */

byte position, acknowledged, named, found;
byte guarded[2], dump_guarded;
bool guard[2], dump_guard;

/* The server that the hubs' calls reach, and what the hub has seen. */
byte reached, hub_server, hub_guarded;
byte report_server, report_through;

bool trusts[2];
byte seen[2];

active proctype world() {
  byte s, at;
end:
  do
  :: d_step { position < FENCES -> position++ }
  :: d_step { reached = 1 - reached }
  :: d_step { hub_server = reached; hub_guarded = guarded[reached] }
  :: atomic {
#ifndef CALL_ON_ANY_SERVER
       reached == hub_server &&
#endif
#ifndef GUARDED_FROM_ANYWHERE
       guarded[reached] == hub_guarded &&
#endif
       true ->
       select(at : hub_guarded .. position);
       guard[reached] = guard[reached] || (hub_guarded == 0 && at > 0);
       guarded[reached] = at; hub_guarded = at;
       report_server = hub_server; report_through = at; at = 0
     }
  :: d_step {
       found = report_server;
#ifdef FOLLOWS_A_FAILOVER
       named = found;
#endif
       acknowledged =
         (found == named && report_through > acknowledged -> report_through : acknowledged)
     }
  :: d_step { found != named && !trusts[named] -> named = found }

  :: atomic {
       select(s : 0 .. 1);
       if
       /* Replication. */
       :: guarded[1 - s] > guarded[s] -> guard[s] = guard[1 - s]; guarded[s] = guarded[1 - s]
       :: dump_guard = guard[s]; dump_guarded = guarded[s]
       :: !trusts[s] || seen[s] >= guarded[s] -> guard[s] = dump_guard; guarded[s] = dump_guarded

       /* The process is vouched for, looks, stops, and reads. */
       ::
#ifndef VOUCHES_FOR_ANY_SERVER
          s == named &&
#endif
          guarded[s] >= position -> trusts[s] = true; seen[s] = guarded[s]
       :: trusts[s] && guarded[s] >= seen[s] -> seen[s] = guarded[s]
       :: trusts[s] = false; seen[s] = 0
       ::
#ifndef READ_IGNORES_GUARDED
          guarded[s] >= seen[s] &&
#endif
          trusts[s] -> assert(guard[s] || acknowledged == 0)
       fi;
       s = 0
     }
  od
}

#endif
