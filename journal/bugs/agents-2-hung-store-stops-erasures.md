# One hung database stopped every erasure for two minutes

## Found by

An independent tester of the Redis connector, agents and leases.

## How it showed

With a PostgreSQL server frozen, all erasures and look-ups got 503 for 120 s, and another store could not restart.

## Cause

The agent was stuck in its driver, while its barriers went on claiming leases that it could not hand on. Each new fence waited out the
newest claim. The same held for an engine that failed or had other fences, and for a holder that could send but not hear.

## Fix

A node claims no lease while no round has passed for 2 s, or while its engine is 2 s behind, and at the start not until the engine has
its fences (`HeldLease.usable`). It still reports its position. An answer to a later round also counts for an earlier one, so a round
gives a lease only if every round since has claimed one.

## Test

The four `MirrorTest.noLeaseIsClaimed...` cases, `aRoundThatPassesOnAnswersWhichGrantedNothingGivesNoLease`, and `LeasesTest.aReportCountsThoughItClaimsNoLease`.

## Cost

A store that stays over 2 s behind, or over 2 s from the authority, now closes, where it used to slow everyone. After a stall the lease
returns one round trip later. Erasures in the first 8 s or so of a hang still wait, up to 6.2 s each. That cannot be avoided: a store that
does not answer may be serving on its lease.
