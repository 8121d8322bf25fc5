# A job's writes swapped order after an outage

## Found by

An independent tester of the clients and engines.

## How it showed

A handler put "pending" and then "paid" in one row while the store was down. Both were accepted, the job was acknowledged, and the
row said "pending".

## Cause

Each write was retried on a timer of its own, as a new write of the client's.

## Fix

`JobWrites` keeps a line for each row, and one for a whole append log, queue or external store, where the order of different rows
can show. A write is sent when the one before it is accepted, and fails unsent if that one fails.

## Test

Three cases in `WorkersTest`, beginning with `aRetriedWriteIsNotPassedByALaterOneToItsRow`.

## Cost

A job that added many rows to one append log or queue paid a round trip for each, which was
[a bug of its own](clients-12-big-job-outlasts-visibility.md).

## What failed

Sending all at once and retrying in order cannot work: the first may be turned away while the second is accepted, and then the
order is already lost.
