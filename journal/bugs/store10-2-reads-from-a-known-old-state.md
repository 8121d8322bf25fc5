# An authority that knew its disks were old answered reads from them

## Found by

The developer who fixed [core9-4](core9-4-known-rollback-passes-barriers.md).

## How it showed

After `authority_rolled_back`, the lists of erasures and holds lacked what the authority had forgotten.

## Cause

The fix of core9-4 refused only a subject's look-up.

## Fix

Lists, counts and look-ups of erasures, certificates and previews now get 503, which names `recover`. It is open for the other reads, such as holds, tokens, stores and the audit logs.

## Test

`UnnoticedOldDisksTest.noReadOfErasuresDeniesAForgottenOne`. What is open has `theListOfHoldsDoesNotOmitAForgottenOne`, which is marked as expected to fail.

## Cost

Until the recovery, an operator can read past erasures only in the audit trail.

## What failed

Refusing every read was weighed and not built. The check of a token, the finding's own audit event and the operator's view of the cluster all need that state.
