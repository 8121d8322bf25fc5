# wires-5: workers behind a narrow link turn a backlog into dead letters

## Who found it

An independent tester of the libraries and the Redis connector.

## What was seen

At 200 KB a second, 100 jobs of 40 KB all became dead letters, and the handler saw none.

## Cause

Workers always asked for a full page. It outlasted the deadline, and each lost page counted as a delivery.

## Fix

After a failed take, they ask for one job, and double that while takes are quick. A slow take halves it. Java also gives a take half of its time left, as in [wires-4](wires-4-slow-take-makes-dead-letters.md).

## Cost

After any failed take, a shard needs ten takes to reach full pages again. The first lost page still counts as one delivery.

## Test

`WorkersTest.afterAPageThatCameTooLateTheyAskForFewerJobs`.
