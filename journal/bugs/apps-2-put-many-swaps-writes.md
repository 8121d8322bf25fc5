# apps-2: `put_many` lets an earlier write replace a confirmed later one

## Who found it

An independent tester of the libraries for apps.

## What was seen

With the only copy paused, "pending" was `Unavailable`, "paid" was confirmed, and the row held "pending".

## Cause

The next wave began while the subject's last write still lay in the node's sockets. TypeScript had the same loop.

## Fix

Once a write is `Unavailable`, the later writes of its subject and of its shard fail unsent. Subjects are remembered as well as shards, since a split changes the numbers.

## Cost

Writes that could have succeeded after a short outage now fail, and must be sent again.

## Test

The case "a write in doubt holds back its subject's later ones" of `sdk/client-cases.json`, which both libraries run.
