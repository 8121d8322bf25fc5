# reports-7: repeating an interrupted `authority add` added a second member

## Found by

An independent tester of changes of the authority's members.

## How it showed

The command was interrupted, its node joined by itself, and the repeat added another on the same host.

## Cause

The command recognised an unfinished addition only while the node was joining.

## Fix

The file `adding-member` names the node until the command has printed its result. A repeat for the same host reports that node.

## Cost

One new file.

## Test

`AuthorityMembersTest.aDeployedMemberMovesToAnotherHostOverTls`.
