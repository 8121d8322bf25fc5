# Webhooks without a queue

A bulk erasure makes 100,000 events a second, and a receiver can be down for days. A queue of messages in the replicated state
would double the cost of each erasure and need a limit, past which it either drops messages or refuses erasures.

The fence log already is that queue, as it is for the sweeps. For each endpoint the state keeps the ranges that it has accepted,
and the leader makes messages from the rest. Nothing is written on the path of an erasure, and a message's id is a hash of what it
describes, so any leader makes the same one. Messages come from the same read as a look-up, which waits for a majority.

- **A single cursor** would let one message that the receiver always rejects block all later ones. With ranges, each failure backs
  off alone. At 64 failing messages the endpoint counts as down, which also bounds the holes.
- **Completion is not an event** in the log; it follows from the nodes' progress. What every node has confirmed is complete with no
  reading. The rest is checked 2,048 at a time, in turns, so a dead shard's backlog does not hide the others' completions.
- **Where a new endpoint starts.** Letting the leader record "now" would miss erasures accepted before it did so, on a first start.
  The configuration holds the time instead, and a binary search finds the position.
- **Back-off is not replicated**, only the last error. A new leader makes one early attempt, which at-least-once allows.

Addresses come only from configuration files, so an operator's token cannot point the authority at an internal service. The price
is a rolling restart of the authority for each change. Throughput has not been measured.

## An endpoint that is gone

The convention says to disable an endpoint that answers 410. The first version did, and one slip silenced an endpoint until its node restarted.
The second retried a 410 like any error, so an endpoint that really was gone got every message every ten minutes, for ever.

Now a 410 stops the deliveries, keeps the messages, and leaves one probe whose wait doubles from 5 s to a day. A slip costs 5 s, and a dead endpoint gets 15 probes
in its first two days. A durable "disabled" flag would have needed a command to clear it, and would still have lost a slip's messages until someone noticed.
