# stress-7: one export ends a hub

## Who found it

An independent tester of heavy but legal use.

## What was seen

A hub with 256 MiB ran out of heap when four services each gave 250,000 rows in one page.

## Cause

Reads were bounded for each store and not for the hub, and a parsed page is many times its size.

## Fix

A hub parses one page at a time for each 192 MiB of its heap.

## Cost

On a small hub, pages take turns.

## Test

`ServiceClientTest`.
