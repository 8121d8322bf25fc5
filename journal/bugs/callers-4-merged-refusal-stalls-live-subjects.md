# A merged refusal stalls live subjects

This bug is open.

## Found by

An independent tester of roles, limits and the apps' clients.

## How it shows

Threads share one `Gate`, and one of them has an erased subject's stale writes. While two members' disks hung, live subjects' reads waited 3 to 9 s. They waited under 0.1 s if that thread had its own `Gate`.

## Cause

The libraries merge their threads' calls, and `GateCall.judged` completes only once every refusal in a call is on record.

## The rule that should end it

Answer a merged call at its barrier, with its refusals marked as pending. Only their own callers then ask again.

## Test

`GateCallTest.aRefusalThatIsNotYetOnRecordDelaysNoOtherSubjectsWrite` is expected to fail. It covers the hub's wait, and not the libraries' merging.
