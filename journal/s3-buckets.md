# Fencing an S3 bucket

## The problem

A service is fenced by a lock that its writes and its sweeps share. A bucket has no lock. An upload that passed the gate can land minutes after the sweep, and nothing can wait for it.

## Options

The races ran against one SeaweedFS 4.18, with and without versioning, from a script that held back each upload's last byte.

| Option | Result |
|---|---|
| Pass the gate, then PUT | 93 of 200 races left an object. |
| Wait until every signed URL has expired, then sweep | It trusts a clock, and adds the URL's life to each erasure. Not built. |
| A gateway that speaks S3 | It needs the steps below anyway, and carries every byte. The AWS command's `cp`, `ls` and `rm` alone used 11 operations. Not built. |
| **Reserve the key, pass the gate, and sign a PUT with `If-Match`** | None of 2,000 races left an object. |

Two controls shaped the code. A placeholder that was sent a second time after the sweep let a late fill in, so the client repeats no request, and each placeholder is random.
MinIO of 2025-01-20 accepted a fill for a deleted key, so `ConditionProbe` tries the server first. Its test uses a scripted server with six flaws, and no real server that has one.

## What changed in building it

**The gate is passed twice.** The design reserved first. Then each refused write of an erased subject would put its object's name in the bucket for a moment, and a patrol that saw it would report a lapse.
The first verdict prevents that, and only the second is needed for safety.

**A refusal does not always remove the placeholder.** The design said that it did. But another upload may have filled it, or the reservation may be an existing object. A gate that cannot tell would then
delete a live subject's file. The object goes only if the verdict shows that its generation has ended.

**A mistyped bucket would have counted zero.** SeaweedFS created the missing bucket at the probe's first PUT. The probe now asks for the bucket first.

**Names are flat.** I had taken keys for opaque strings. SeaweedFS keeps real folders:

- After `ann/a` and `ann/a/b` were stored, a listing of versions showed only the second.
- An object under `ann/.uploads/` was left out of its folder's listing.
- In a versioned bucket, `start-after` gave its own key again, so pages use the server's continuation token.
- With 1,010 objects named `a-N`, no page of versions had `a`. Paging to the end did not help, so a deletion asks for the object itself until it is gone. A sweep always takes the first page, and is not affected.

What a listing hides cannot be swept or counted. So a new name has no slash, and the few ids that such a server treats specially are escaped.

**No mark and no progress.** Each generation has its own folder, so a late sweep harms nobody, and two hubs may sweep at once. Objects are restored one by one, so a marker could not show a restore anyway.

**The patrol lists the bucket.** A service's patrol counts each past erasure again. Here that would be one request for each, against one for a thousand objects.

## What a listing costs

These are from one run on a machine with a load of about 60, so only the trend means much. Each subject had one object.

| Subjects in the prefix | Counting one subject, median of 9 | One patrol |
|--:|--:|--:|
| 100 | 16 ms | 0.1 s |
| 10,000 | 63 ms | 20 s |
| 40,000 | 217 ms | 141 s |

SeaweedFS walks every sibling folder to list a prefix's versions. Folders named by a hash of the id would cure that, but existing objects could not stay. It is left as a limit.

## Not done

AWS is untested, and so is a SeaweedFS with several S3 gateways. The libraries have no helper for buckets.
