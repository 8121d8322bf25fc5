# While the promoted server restarted, an attach went to the deposed one

## Found by

An independent tester of the failover fixes, before their release.

## How it showed

A new `keep` was lost, and the agent deleted those rows.

## Cause

A command remembers no timeline.

## Fix

If the server has lost its agent and another of the `url` is silent, a command changes nothing.

## Cost

The operator must then start one of the two, or shorten the `url`.

## Test

`FailoverTest.noAttachGoesToAServerWithNoAgentWhileAnotherIsSilent`
