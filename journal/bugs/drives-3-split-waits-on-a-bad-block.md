# One bad block held a split up for good

## Found by

An independent tester of the built-in stores' storage.

## How it showed

A follower had a bad block, and the store was split. The split waited for sound rows, and the copy neither mended nor purged.

## Cause

No copy mended in any phase of a split, and a split's first phase ends only on sound rows.

## Fix

A copy mends in every phase, except a parent while the split is cutting. A cleaning that fails has the rows checked. A mending in the last phase is as safe as a rebuild then, since both ask the heirs before they give rows up.

## Cost

None.

## Test

`DamagedTableTest.soDoesOneThatIsPreparingASplit`.
