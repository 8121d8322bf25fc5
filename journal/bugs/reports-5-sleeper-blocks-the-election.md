# reports-5: a member that slept through an addition blocked the election

## Found by

An independent tester of changes of the authority's members.

## How it showed

One member was paused while another was replaced. The third died, and the sleeper woke. It and the newcomer were a majority, but elected nobody.

## Cause

Ratis ignores a candidate that the voter's log does not name. The sleeper also knew neither the newcomer's address nor its token.

## Fix

The port guard casts such a vote itself, for a candidate that the member list names (`Ballots`). It follows Raft's rules and the start-up gate's. That also lets a newcomer vote that restarted before its own log named it.

An authority node reads its `node.json` every two seconds, and asks any member that is new there for the list. Its log says when it has no leader, and what to do.

## Cost

A deployed sleeper with no living peer that it knows needs its new bundle copied. It has nothing else by which to trust the newcomer.

## What failed, and what is left

Showing Ratis the request under another member's name was dropped, since a vote for a removed node would then stay on the disk.

## Test

`SeatingTest.aMemberWhoseLogLacksANewcomerElectsIt`, `SeatingTest.aNewcomerWhoseLogLeavesItOutGivesTheVoteThatIsNeeded`, `BallotsTest` and `AuthorityFollowersTest.aMemberThatKnowsNoLivingPeerAsksOneFromItsNewFile`.
