# operator-12: a restore after two recoveries left every store diverged

## Found by

An independent tester of the operator's tools.

## How it showed

Back up, recover twice, lose every disk, and restore. It said "Recovered", and then every write got 503.

## Cause

Each recovery's number is 2^40 above the last, which the clock takes 12 days to pass. The restore did not count the higher numbers
that the stores held, so their marks looked like ones that it had lost.

## Fix

The new number is also above each store's mark and the version of its token list. One above 2^53 is ignored, so that a store cannot
make the number overflow.

## Test

`NextEraTest`, which fails under the mutant `recovery-ignores-stores-numbers`.
`AuthorityRecoveryTest.aRecoveryThatIsCutShortCanBeRunAgainAndALostStoreStaysPending` ends by losing every disk after two recoveries,
but it passed under that mutant, so it does not show the bug.

## Cost

None.
