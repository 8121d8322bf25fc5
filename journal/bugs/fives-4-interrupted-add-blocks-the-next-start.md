# fives-4: an interrupted `authority add` stopped the next whole start

## Found by

An independent tester of five members, recoveries and changes of members.

## How it showed

The command was killed once the authority had the addition. After a restart of every node, the members waited for the new one. The repeated command exited with 5, and `start` knew no such node.

## Cause

The node enters the operator's files only after the authority's answer, and a repeat began by reading the authority.

## Fix

A member that cannot give its list names the nodes that it knows, in `known_nodes` of its 503. If the interrupted run's node is among them, the repeat enters it in the files and starts it.

## Cost

None.

## What failed, and what is left

Entering the node unasked was rejected, since a refused addition would leave a node in the files that is no member.

## Test

`AuthorityMembersTest.anInterruptedAdditionIsFinishedThoughTheAuthorityWaitsForItsNode`.
