# `erase --by email --yes` dropped a second address that a pipe brought late

## Who found it

An independent tester of requests suspected it from the code. The test below then showed it.

## What was seen

A second line that had not arrived when the first was read went unnoticed, so one of two people would be erased with exit code 0.

## Cause

The check for a second line read only the bytes that were available at that moment.

## Fix

Unless the command runs at a terminal, it reads its input to the end.

## Cost

A program that feeds the address through a pipe must close the pipe. So must a person who types it while the output is redirected, and the prompt says so.

## Test

`DirectoryLookupTest.aSecondAddressThatAPipeBringsLateIsRefused`
