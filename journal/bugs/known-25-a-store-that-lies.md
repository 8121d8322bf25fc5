# A store node that lied was believed

## Found by

This journal, in `witnesses.md`, `tokens.md` and `measurements/sizing.md`.

## How it showed

With a store node's token, a made-up mark stopped all erasures until a recovery. In or after a recovery, a made-up revocation ended anyone's token. A node could ship
refusals in the name of a peer that does not exist. A relay that hid a fence had its neighbours admit a stale write. No fault of an honest node does any of this.

## Cause

Stores are the witnesses for a history that the authority may have lost, and nothing showed that the authority ever said what they repeat.

## Fix

Marks and revocations carry an HMAC (`Seals`). Its key is in the replicated state and never changes, so disks that are put back recognize the seals of their own future.

`init` and `up` put that key in the authority nodes' configuration when they create a cluster, and a state without it takes it from there before the node serves. It thus outlives a wipe, every true mark
and revocation has its seal, and nothing without one is believed, even from every store.

An older cluster has the key only in its state. Wiped disks lack it, and so do disks from before the upgrade. So there a seal is demanded only of a copy that is *enrolled*: one that the state has seen show a mark of its own
history. Whatever true mark such a copy holds later was sealed with this key. Any other copy is believed as before, so wiped or older disks are noticed as they were. Old disks can
also meet a later key, after a recovery from nothing, so most stores together are believed without a seal. A copy that is not believed is closed, and vouches for no restart.

A recovery that has the key takes a revocation only with its seal, or from most stores. A peer's refusals are denied unless the registry has the peer, and stay in their spool.

A node behind a relay puts an unforeseeable nonce in each round. The relay's own next round carries it to the members, and each returns an HMAC of the nonce, its log's head and its
roster (`Endorser`). The key is one that the member gave that node in a direct answer. The node passes the round only on a majority's endorsements, and takes only fences that lead to an
endorsed head (`RelayProof`). The authority still gets one message for all of a host's nodes.

## Test

`WitnessesTest.aMarkThatNoAuthorityIssuedStopsNoErasure`, with `oneNodeWithATrueMarkStillExposesOldDisks` for the other side.
For the configured key: `norDoesOneFromNodesThatHaveNeverBeenInTouch`, `yetOneTrueMarkExposesDisksThatWereWiped` and `SurvivingTokensTest.theConfigurationsKeyTellsTrueRevocationsIfNoDiskHasOne`.
`TokensTest.afterARecoveryAStoreCannotMakeUpARevocation`, `SurvivingTokensTest.oneStoresRevocationCountsOnlyWithItsSeal` and
`GrpcTest.aNodeCannotShipRefusalsOfANodeThatItsStoreDoesNotHave`. In `RelayRouteTest` a relay hides a fence, replays an answer, alters a head, repeats one member and makes up a fence.

## Cost

One command for each copy, once, and an HMAC for each answer to a witness. Backups hold the key, with which a store's token can lie as before.

Each relayed round costs a member two HMACs and about 100 bytes, so a relay saves the authority less than it did. That is not measured. After a member restarts, one relayed round
takes 25 ms. A node with an older library cannot be a relay.

## What failed

- A first check of the registry used a leader-confirmed read, and its test hung, since nothing ran the test's loop. The member's own state is enough, because a denied batch is sent again.
- The first relayed answer came before any member's key, so the relay went unused for 100 ms, and four tests showed it. The members are now asked first.

## The second fix

That left clusters from before 0.3.0 open, and it had seemed that a key added at the upgrade could not help, since a node may have been down since before it. Once a restarted authority
[needs most nodes to vouch](../witness-before-answering.md), an unsealed mark need not be believed at all: its node vouches for nothing, and so the old disks stay shut. So enrolment and the vote of most stores, which are described above, are gone.

The upgrade adds `seal_key`, and a node without one does not start. The state takes that key and seals its revocations anew. A revocation with no seal is named in a recovery's notes, and the token works until it is revoked again.
Disks from before the upgrade raise no alarm, though they serve nobody.

`WitnessesTest.marksUnderAnotherKeyVouchForNothing`, `emptyDisksServeNobodyWhileANodeShowsAMarkWithNoSeal` and `aNewKeyReplacesTheStatesAndSealsItsRevocations` check it.

## The third fix

A true revocation that had lost its seal was still undone. Two tests set that case up, and one demanded that the token work while the other demanded that it not. The recovery cannot tell a lying node from a true one, so neither could be right.
It now refuses until the operator rules, with `--keep-token` or `--revoke-doubtful`, as it does for an erasure in doubt. The cost is a second run of the command.

`SurvivingTokensTest.aRevocationWithNoSealStopsTheRecoveryUntilTheOperatorRules` and `thatTokenThenWorksOnlyIfItIsKept` replace both tests.
