# A reopened subject's new row kept their erased row past its time

## Found by

An independent tester of PostgreSQL's failover.

## How it showed

A kept invoice held Ann's hidden `users` row. Her new wallet referred to it, so it could not go when the invoice fell due.

## Cause

A foreign key's check sees hidden rows, and the judge went by the wallet's subject column alone.

## Fix

For a reopened subject, the judge follows each foreign key from that column to a subject column, and refuses a hidden parent with `CE004`.

## Cost

One look-up for each such key in a reopened subject's write. That subject can have no such row until the kept one has gone, as they
can have no new parent. A row that 0.4.0 let in still holds the erasure up, with an alert.

## Test

`HiddenParentsTest`. The random tests' model has the rule too.
