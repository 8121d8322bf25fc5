# objects-3: exports and lists ended well with files missing

**Found by** an independent tester of S3 and Redis.

**How it showed.** In versioned SeaweedFS, the gateway's link to its filer dropped twice a second. Exports and lists had 38 or 39 of 40 files, and downloads got 404.

**Cause.** The hub took one 404 for "deleted meanwhile". In SeaweedFS 4.18's source, these calls differ when a look-up fails:

| Call | When the filer fails |
|---|---|
| `GetObject` or `HeadObject`, with versions | 404 |
| `ListObjectVersions` | Leaves the object or the folder out |
| `DeleteObjects` | May report success |
| `ListObjectsV2`, or `HeadObject` of a folder | An error |

**Fix.** An object is absent only if the calls of the last row agree. If they list it, the hub looks again, and fails at the third 404. When a folder's two listings differ, the listing of versions is taken twice.

| Option | Why not |
|---|---|
| Ask twice after a 404 | Two drops in a row give the same wrong answer. |
| List the key as a prefix | SeaweedFS gives `a-1` before `a.versions`, so thousands of names may come first. The hub asks for `KEY.versions` when that folder exists. |

**What failed.** The first version threw for a name such as `100% +1`. SeaweedFS repeats a listing's prefix with no encoding, and the library decodes it. Such a prefix is now listed without URL encoding.

**Test.** `FalteringBucketTest.aListedObjectIsNotTakenForAbsentOnTheWordOfA404`.

**Cost.** A download of a missing object takes three requests in place of one. `ListObjectsV2` ends early in a folder of over 1,000 names that has delete markers, and a name beyond that point is still missed if both listings of versions fail at it.
