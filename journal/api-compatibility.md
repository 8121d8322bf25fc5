# Checking the API against the release, and one failover

## The API check

After the release, modules moved and many classes changed in one day, and nothing said whether a program written from the
released manual still compiled. The release is in no Maven repository, so there was no baseline to download.

| Option | Result |
|---|---|
| A Maven plugin in each module | Not tried. It needs the old artifact in a repository, would break `mvn verify` without one, and takes a class that moves to another module for a removal. |
| Committing the released jars | Not tried. Binaries do not belong in the history. |
| japicmp's self-contained jar | Version 0.27.0 could not be resolved with that classifier. |
| Building the release from `git archive`, and japicmp's command line on both sets of jars | Chosen: `testing/compatibility/run`. Only CI calls it, so `mvn verify` needs no history. |

The first list of what is public had all of `dev.cenotaph.protocol.v1`. It reported 18 classes, and 16 were messages and
stubs that only nodes exchange, which are upgraded together. So the list names the messages of `rows.proto` and
`erasures.proto`, and those that the public classes take or return.

The other two findings were real. `Ids.shard` had gone on purpose. `RedisStore.engine()` had come to return a
package-private class, so no caller outside the package could use its result; that class is now public.

A signature says nothing of the wire, so the script also runs the released app, on the released client, against a new
cluster, with the released example store as one of its nodes.

## One failover

The client, the participant and the command line each had a loop that tried one authority member after another, and the
command line had a second one to find the leader. They looked alike, but differed in ways that matter:

| Caller | A silent member | After a failure | Ends |
|---|---|---|---|
| Client | The next is asked after 200 ms; never two open calls to one member | At once until as many have failed as there are members, then 40 ms | At its deadline |
| Participant | The next is asked after 400 ms, doubling each round up to 3.2 s; the silent one is asked again | 40 ms, doubling likewise | Never |
| Command line | Waits for its timeout | At once | After one round |

One policy for all was not an option: the participant must outlast any outage, and the command line's HTTP calls block. A
shared class that returned futures would have swallowed exceptions that must end a node's loop. So `Failover` keeps the
rotation, the open attempts and the choice of which timer wins, and the caller sends, reports and supplies the timers.

The failure of an old attempt is the one subtle case. The client must act on it, because it frees a member and no other
timer may be pending. The participant must not, or late failures would defeat its back-off. Both follow from whether a
silent member is asked again, so that is one field of the policy.
