# Which broker the hub believes

## The problem

Any broker answers from its own copy of the controllers' log. One that is cut off from them goes on as a leader, gives no error, and knows no new partition. An independent tester had erasures certified by such a broker while the records lay on another ([topics-1](bugs/topics-1-a-deposed-leader-completed-an-erasure.md) and [2](bugs/topics-2-a-cut-off-broker-hid-a-partition.md)).

## The rule

At each look `Contact` takes the controllers' high watermark, which a cut-off broker cannot give. It waits until every broker that is called alive has fetched that far. When the set of those brokers changes, the hub makes all its clients anew from just that set, and keeps what it has read.
The closed fences are taken before the watermark, so every record that they make dead precedes the view.

Both of the tester's scripts passed at the first trial.

| Option | Verdict |
|---|---|
| Ask every broker for its leader epochs | The list comes from the stale broker, and a dead one would stop erasures. |
| Check the watermark, and keep the clients | An admin client does not say which broker answered, and keeps a cut-off one for five minutes. |
| New clients at every look | A login to every broker each second. |
| End the cleaner when the brokers change | A rolling restart would have the hub read every topic several times. |

## What it costs

Three more calls a second for each store's watcher on each hub, and for its cleaner. The hubs need the right to describe the cluster, and brokers that answer `DescribeQuorum`. Erasures wait while the controllers are out, and for about 9 s after a broker's death.

The controllers know how far a broker has fetched, and not how far it has applied. A broker that fetches and never applies would still be believed.
