# An only copy that stayed out said that it was overloaded

## Found by

An earlier fault test. The same run had a backup that failed with no text.

## How it showed

Writes got 429. By 0.2.0 that was 421 over HTTP, but the Java client still gave `Overloaded`.

## Cause

On a stream, that cause is the only one that has every client try the same node again.

## Fix

The cause stays for old clients, and carries `no_primary`. The client gives `Unreachable`.

The backup was not shown again. On 0.2.0 without TLS, a primary, a replica and an authority node were paused for 70 s or more, both during backups and
before them. Every backup succeeded.

## Test

`RoutingTest.anOnlyCopyThatStaysOutDoesNotBlameItsLoad` and `ReadsAndBlobsTest.anOnlyCopyThatStaysOutIsUnreachableAndNotOverloaded`.

## Cost

One more field.
