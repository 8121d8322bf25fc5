# stress-2: idle connections use up an authority node's files

## Who found it

CI, where `OverloadTest` lost a node, and then an independent tester of heavy use, who found the cause.

## What was seen

Under `ulimit -n 1024`, a caller with no token kept replacing 450 idle HTTP connections. The node ended with "Too many open files" while it synced its log.

## Cause

A connection's place in the table was given back when Jetty closed its channel. Java keeps a registered channel's file until the selector's next pass, so new connections took places whose files were still open.

## Fix

A connection keeps its place until its channel is no longer registered. The other ports use Netty's epoll, which closes a file at once. A failed system test now also shows the last words of each node that has ended, since that CI run had kept none.

## Cost

A closed connection counts for about 5 ms longer.

## What failed

The tester also proposed to retry a sync that lacks a file. That was left out: Ratis opens files of its own, so the bound has to hold anyway.

## Test

`AcceptedSocketsTest`. `OverloadTest` is unchanged.
