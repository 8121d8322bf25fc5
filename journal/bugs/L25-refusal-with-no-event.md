# A refusal can leave no audit event

This bug is open.

## Found by

A review of the limits that the manual states.

## How it shows

A service refuses a write while it reaches no hub and cannot write to its database, and then restarts. Or a Redis write gets `Unreachable`, and Redis then loses its data. Nothing is stored, but the audit trail lacks the refusal.

## Cause

The event waits only in the service's memory, or only in Redis.

## The rule that should end it

The library spools the event, and hands it in later.

## Test

The Java library's `OpenBugsTest.aRefusalThatReachedNoHubAndNoDatabaseIsHandedInAfterARestart` is expected to fail. The case of Redis has no test.
