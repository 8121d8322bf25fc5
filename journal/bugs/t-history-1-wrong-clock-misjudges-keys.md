# A wrong clock on a store node misjudged keyed writes

## Found by

An independent tester who checked a record of requests under faults.

## How it showed

On a node that was an hour slow, a late repeat of a dated key was stored again over a newer value. On one that was an hour fast, every fresh keyed write got 400.

## Cause

A key's age was the node's time of day less the key's date.

## Fix

`KeyClock` takes the middle one of three clocks: the node's, the authority's as the copy heard it at its start, and the callers', as the latest date so far shows it.

## Cost

None.

## What failed or is left

Until a copy has had a fresh key, a repeat's own date stands for the callers' clock. A slow node can then take it for fresh, if it is late by just what the clock is slow. Logging each key's date would end that, and needs a new format.

## Test

`KeyClockTest`.
