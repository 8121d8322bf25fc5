# An update or delete that a closed PostgreSQL database refused was not audited (open for a restore)

## Found by

The project's own manual. A developer found the `42501` by reading.

## How it showed

With no lease, an update got `CE002` and left no event. So did any write to a table whose triggers were off, or that could not be fenced.
A write that a fence overtook just after it was judged got `42501`, with no event.

## Cause

The policy raised `CE002` at the first row that the statement read, before any trigger. The server also checks a new row against the policy for reads, which
found it hidden.

## Fix

A statement trigger notes that an update or delete has begun with no lease. The policy then hides each of that table's rows from it, and notes whose it was.
At the statement's end the refusal is recorded in that subject's name, and raised. If the rows are of several subjects, or the write fails in another read, the event names `(unknown)`.
The policy refuses a new row that it finds dead through the same function as the trigger.

What is left cannot be fixed. With the agent down, a write reaches only the database, and a restore puts back the same bytes whether or not it was tried. The agent
cannot tell those two runs apart, and one needs an event while the other must have none. So the answer is `CE003`, which claims no record, and the app's retry is audited.

Also open, and outside that argument: a server with no connection to spare. A refusal then reaches the agent through sequences, which name a subject by its fence and serve only under a lease. A write to a closed database
gets `CE003` and never has an event. No fix was tried.

## Test

`ClosedWritesTest`, in which eight of nine cases failed without the fix. The ninth checks that reads leave no event.
`OpenBugsTest.aRefusalThatNoAgentHasTakenOutlivesARestore` and `aWriteToAClosedDatabaseWithNoConnectionToSpareIsAudited` are expected to fail.

## Cost

One trigger call for each statement that writes. The policy reads `ctid`, so apps get no index-only scans. See known-11 for the measurements.
With no agent, an update or delete gets `CE003` where it got `CE002`.

## What failed

Rejected on paper: auditing the first row in the policy would name bystanders, and letting the scan run on to the row's trigger would show rows to
the statement's conditions. Hiding rows from an insert's reads too would turn `CE002` into errors such as a null value.
