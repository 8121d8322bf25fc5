# Trimming under a legal hold

0.6.0 treated a trim as an app's own deletion, which a hold does not stop. But it is Cenotaph that deletes here, so the hub now [stops before a held subject's record](bugs/kafka-10-trimmed-a-held-subjects-records.md).

After it has planned a trim, the hub asks the authority who is held (`Holds.ListActive`). It names the holds that it knows by number, so an answer is a few bytes unless they have changed. While it reads headers it notes the last offset of a held record. It reads a stretch again only if such a record may be in it, or the hub had read it before it knew of a hold.

| Option | Verdict, on paper |
|---|---|
| Send the subjects of each trim to the authority | At 200,000 records a second, a trim has two million. |
| Send the holds with the directives | A cluster may have 250,000, and every hub would get them with each change of any order. |
| Read every stretch again before its trim, if anyone is held | It doubles the hub's reading in any cluster that has one hold. |
| Stop all trimming while anyone is held | One hold would keep every erasure waiting for retention. |

A held subject's record keeps all later ones of its partition, so the store's erasures wait for the hold's end or for retention. They say so. A hold that is placed between the last answer and the deletion, which is one barrier later, does not stop that deletion.
