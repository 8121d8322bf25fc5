# A mention of a row of the same table was refused

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

A reply kept its author's erasure partial, and `attach` refused the manual's remedy.

## Cause

Mentions counted in the search for cycles.

## Fix

A table may mention its own rows. The back-fill stamps such a mention after the row that it leads to.

## Cost

A cycle of joins through several tables is still refused, since each table is stamped after those that it joins.

## Test

`OrdinaryAppsTest.aReplyMayMentionARowOfItsOwnTable`
