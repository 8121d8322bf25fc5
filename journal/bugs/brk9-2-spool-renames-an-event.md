# A spool renamed another node's event, which was then audited twice

## Found by

An independent tester who tried to break the fix of known-34.

## How it showed

A primary audited a refusal and lost the answer. The next primary answered the resend with the same event while the authority was away. The audit log then had that event under both nodes' names.

## Cause

The spool stamped its own node's name on all that it was given. The audit log tells events apart by node, boot id and sequence.

## Fix

An event keeps the node that it names. It is marked as answered again, so that it is still copied to a second spool, and a peer takes it if that node belongs to the store.

## Test

`SpoolForwarderTest.anotherNodesEventThatThisOneAnswersWithKeepsItsNameAndIsSentToo` fails without the fix.

## Cost

One more field in a spooled batch, which older spools lack and need not have.

## What failed

Keeping the name alone would have left such an event in one spool, since a spool passes on only its own events. That breaks the promise of a second copy.
