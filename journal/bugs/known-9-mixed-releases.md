# A 0.1.0 node stored the client's resent writes twice, and a 0.1.0 client dropped writes in a takeover

## Found by

The developers, who had put it in the upgrade steps.

## How it showed

The client sent 200,000 jobs to a 0.1.0 queue, whose node was killed and restarted meanwhile. All were accepted, and it held 200,064.
By reading, the 0.1.0 client calls every cause that it does not know `Invalid`, and so `NOT_PRIMARY`.

## Cause

A 0.1.0 node ignores the sender's name and numbers, and the client could not tell that it does. A node gave every caller a cause that only newer ones know.

## Fix

Before its first write to a shard's only node, the client calls `DropsRepeats`. If that is unimplemented, what is unanswered when the stream or upload breaks ends `Unknown`, and is not sent again.
It is the node of the first sending that counts: one that ignored the sender has noted nothing, even if it is upgraded before the resend. A shard with several copies is not asked, since every release that has them drops repeats.

A caller that names no sender gets `OVERLOADED` with `no_primary` and the primary's address, in place of `NOT_PRIMARY`. Its stream works again once the node leads.

## Test

`WritesTest.aWriteThatMayBeOnANodeThatKeepsRepeatsIsNotSentAgain`, for streams and uploads, and `RoutingTest.aStreamThatNamesNoSenderIsToldToRetryAndGoesOnOnceTheCopyLeads`.

On real processes, with one node killed under load, a 0.1.0 append log held 99,029 rows for 98,989 accepted and 612 unknown writes. Today's held 103,161 for as many accepted.
The 0.1.0 client, whose primary was paused and replaced, reported only `Accepted` and `Overloaded`.

## Cost

One round trip before a client's first write to a node with the only copy. A one-copy node of 0.2.0 drops repeats but cannot say so, so its restart gives unknown outcomes until it is upgraded.
A gRPC writer that names no sender must follow `no_primary`, as the changelog says. The 0.1.0 client still knows one node for each shard, so it cannot write while another leads.

## What failed

A header on the write stream was rejected on paper: the frame transport carries no headers.

## Later

0.4.0 removed the client's question, its round trip and `aWriteThatMayBeOnANodeThatKeepsRepeatsIsNotSentAgain`. See [the oldest client](../oldest-client.md).
