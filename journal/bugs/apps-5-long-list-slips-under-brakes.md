# A long list from Python or TypeScript was partly erased past the hourly limit

## Found by

An independent tester of the libraries for apps.

## How it showed

Under a limit of 12,000, the first 10,000 of 15,000 ids were erased at once.

## Cause

Neither library sent `batch_key` or `subjects_to_follow`. Java's did.

## Fix

Both send them.

## Cost

None.

## Test

`test_a_long_list_is_checked_first_and_sent_as_one_batch` in Python, and its twin in TypeScript's `cases.test.ts`
