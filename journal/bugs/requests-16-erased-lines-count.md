# Erased subjects in a long file counted against the hourly limit

## Found by

An independent tester of requests, holds and files.

## How it showed

One new subject before 10,200 erased ones needed an approval under a limit of 100.

## Cause

A file's first part was judged as if all the subjects to follow were new.

## Fix

It still waits, but the batch remembers that it fits so far. Each later part judges it again, and frees it once the rest cannot pass the limit (`batch_within_limit`).

## Cost

It applies from feature level 5, so that a log of 0.4.0 replays as it did. A library's results call the first parts `waiting`, though they then start by themselves.

## Test

`BrakesTest.erasedSubjectsInAFilesLaterPartsDoNotCount`
