# A bucket with a wrong prefix confirmed every erasure

Found by a developer. The manual only warned of it.

**Cause.** A prefix that never existed lists like an empty one.

**Fix.** `PrefixCheck` fails a prefix with no subject's folder in a bucket that has other objects, before any upload too. It also fails a count if the subject's folder lies inside one of a few folders under the prefix. A first version demanded a flag for every empty bucket, and passed a prefix that was too short. The probe also tries again after a hang-up, and after nothing else.

**Cost.** In a shared bucket, a prefix that [no hub has seen in use](hubs-2-emptied-prefix-stops-the-bucket.md) needs `prefix_is_right`. A short prefix with over 16 folders is not noticed.

**Test.** `BucketPrefixTest.aWrongPrefixIsNotTakenForAnEmptyStore`.

**Still open.** [A subfolder can block another subject's erasure](hubs-3-subfolder-blocks-an-erasure.md).
