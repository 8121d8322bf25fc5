# steady-1: `recover` and `restore` returned before the authority had a leader

## Who found it

CI, in one run of `DeployedRecoveryTest`. An earlier tester had seen `hold confirm` fail once in the same way.

## What was seen

`restore` said "Recovered", and the next command, `audit`, exited with 5: "No leader could be confirmed in time; This authority node has not caught up yet".

Six runs at once on four cores all passed, but their logs show the gap. In the three that were traced, the recovered node was ready 7, 12 and 18 s before the other member had its state.

## Cause

There were three.

- A member counted as in touch with a leader for five seconds after it had caught up, on the assumption that a leader had brought it there. A recovered node catches up from its own snapshot. So its `/readyz` answered 200 before any election, and the command returned. The election and the snapshot's transfer were still to come. `start --wait` and `up` go by the same answer.
- A read that began during the election polled for a leader only once, and failed five seconds later even if one had been elected by then. That is [loss-1](loss-1-calls-hang-through-an-election.md), which has its own fix.
- A command asked each member once. A member waits five seconds for a leader, and one that is catching up refuses at once. So with one member dead, a command bore only five seconds without a leader, and on a busy machine an election takes several tries.

## Fix

- A member is ready only once it has led, or been in touch with a leader that has committed an entry, in both groups.
- An authority node's 503 has the reason `no_majority` when it waited in vain for a leader or a majority. If a member says that, and no more than half are silent, a command asks again for up to 30 s under the same idempotency key. That covers the elections after a removal, a restart and an upgrade too.
- A change that is in force but not confirmed has the reason `unconfirmed`. The command line had recognized that by its wording, which missed holds. The Java client now reports it even if another node fails later.

## Cost

A follower is ready up to half a second later. While most members are up but can elect nobody, a command fails after 30 s and not after 5 to 15 s.

## Wrong guesses

The replaced signing key and the change of members have no part in it.

## Test

- `ContactTest.aRecoveredMemberHasCaughtUpAtOnceButIsLedOnlyOnceAMajorityFollows`
- `HttpApiTest.aCallWaitsOutAnElectionUnderOneKey` and `anUnconfirmedChangeIsKnownByItsReason`

All three were seen to fail without the fix. `HttpApiTest.aCallDoesNotWaitForWhatNoElectionMends`, `AuthorityClientTest.thatAChangeIsInForceOutweighsLaterFailures` and `OnlyStoreDownTest` cover the rest.
