# An export that failed part-way looked whole (also guards-2)

## Found by

Two independent testers, of the core and of guards and stress.

## How it showed

A store died during an export. A caller that had sent `Connection: close`, as Python's `urllib` always does, got 200 and a clean
end without that store's rows.

## Cause

For such a caller Jetty sends an answer of unknown length with no chunks, so cutting the connection is its normal end.

## Fix

`WriteBehind` asks for chunks on every HTTP/1.1 answer of unknown length. HTTP/1.0 has no chunks, so both exports refuse it with
505 and name the nginx setting. Listings still answer it, since a cut JSON list does not parse. Audit exports and downloads of
rows now also end when their token is revoked, through `Download`.

## Test

`HttpServerTest.anAnswerThatFailsHasNoLastChunkEvenIfTheCallerAskedToClose`.

## Cost

A proxy that speaks HTTP/1.0 to the nodes must be set to 1.1 before it can export.

## What failed

Two ways were set aside untried. A reset of the socket does not cover a node that is killed, or a proxy between. A last line that
counts the rows would break readers that take every line for a row.
