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

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

Under a wrong prefix every subject would count zero. So the store is `faulty` if the bucket has objects but the prefix has no subject's folder. It is also `faulty` if the prefix has no such folder and the keys may not list the rest of the bucket. The subjects' folders could lie deeper than the prefix. So an erasure stays partial if a deeper folder has the subject's id. And if there are over 40 folders, of which some hold folders, no erasure is swept until you set `prefix_is_right`. Once a hub has seen a subject's folder, it leaves the object `.cenotaph-prefix` under the prefix, so that erasures may empty it. Set `prefix_is_right` if the bucket refuses that object or has a default retention. A hub cannot know whether the folders are named by your subjects' ids. To see that they are, run `cenotaph erase SUBJECT --dry-run` for a subject who has files. If another store's prefix lies inside a subject's folder, the hubs leave that folder alone, and that subject's erasure stays partial.

In a counted bucket, the other programs still use a reopened subject's first folder. A hub cannot tell their objects from erased ones that a restore brought back. So lists and downloads cover only the present folder. Exports and deletions cover every folder. So a reopened subject's export fails if a counted bucket has any of its objects.

A name has at most 500 bytes, and a new object's name has no slash, U+FFFE or U+FFFF, and does not begin with `.uploads`. SeaweedFS takes only 246 bytes for sure, and no name that a subfolder has. A bad name gets 400. Older objects in subfolders can still be listed, read, replaced and deleted.

A bucket cannot make an upload wait for an erasure. But it can refuse a PUT unless the object that it replaces is still there.

1. The hub makes sure that the object exists. If it does not, the hub stores a *placeholder* of random bytes, which is never listed, exported or given a URL.
2. The hub passes the gate.
3. It gives out a URL whose signature demands `If-Match` with that object's ETag.

Suppose that Ann is erased while her upload is on its way. The sweep deletes every version in her folder, placeholders included, until a listing is empty. If the upload lands first, it is deleted too.
If it lands later, its object is gone and it fails. The count for the certificate is zero only if listings of both versions and objects are empty, the folder holds nothing, and the server still finds the bucket.

Some servers ignore these conditions, or check them only when a PUT begins. So each hub tries them before its first upload or sweep, in the folder `.cenotaph-probe`.
A server that fails is shown as `faulty` with the reason. It takes no upload and confirms no erasure. Its buckets can still be `counted`. The same goes for a bucket with a default retention.

A folder of a generation above an erasure's holds newer rows. The erasure stays partial until you reopen the subject, or run `cenotaph delete-newer-rows`. That deletion delays a reopening as a weaker store's call does.

- SeaweedFS walks all the subjects' folders to list one. That took 0.2 s with 40,000 subjects, and a hub waits 8 s. So give such a server's stores at most a few hundred thousand subjects each.
- SeaweedFS lists nothing under a folder named `.uploads` or `NAME.versions`. Older objects there are missing from lists and patrols. An export fails if it finds `.uploads`, or a folder that holds only such folders, among the subject's first 128 folders. It cannot see a `NAME.versions` beside other objects. They keep their subject's erasure partial until you remove the folder with SeaweedFS's own tools.
- In a versioned bucket on SeaweedFS, each page of a list or an export reads the subject's whole folder.
