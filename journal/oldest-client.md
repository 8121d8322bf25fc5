# The oldest client, and one true version

## The problem

Every release unpacked as `0.1.0-SNAPSHOT`, so nobody could say which one they ran. And each release had kept code for the clients before it.
A design review listed five such pieces. One of them, the path for senders that cannot restart, still had two open bugs: a second audit event after
`Unverified`, and an event id that named the wrong node after a takeover.

## The rule

Whatever opens stored data stays. Code that only an old program needs goes, and that program is told to upgrade. The oldest Java client that works is 0.3.0.

| Piece | Decision | Why |
|---|---|---|
| Senders without `restarts`, and the `Stragglers` table | Deleted. Such a write is turned away as invalid, with "Upgrade the Java client". | Only the 0.2.0 client sent them. Both bugs go with them. |
| The client's `DropsRepeats` question | Deleted | It guarded against a node of 0.1.0. Clusters are upgraded before their apps. A first write saves a round trip. |
| The node's answer to that question | **Kept**, against the review | The 0.3.0 client asks. With no answer it would stop resending, and report unknown outcomes at every restart. The answer is four lines. |
| `ClusterJson`'s writer, and `StoreSpec.One` | Deleted. The reader stays. | They hid the number of copies from the 0.1.0 client. The 0.3.0 client reads the plain fields. |
| `OVERLOADED` in place of `NOT_PRIMARY`, for a stream with no sender | **Kept**, against the review | It was added for the 0.1.0 client, but `rows.proto` has promised it to every gRPC caller since. Such a stream can go on, and one that gets `NOT_PRIMARY` cannot. |
| The API comparison with 0.1.0 | Deleted | Its breaks are all listed in the changelog. 0.2.0 and 0.3.0 are compared. |

The 0.1.0 client cannot be told to upgrade. It names no sender, so a node cannot tell it from a plain gRPC caller. It fails on a new `cluster.json`, at the field `copies`.
Raising that file's format would give it a better message, and would lock out the 0.3.0 client too.

`testing/compatibility/run` has the real 0.2.0 client write to a new cluster and checks the message. It then runs the same compiled app on today's client.

## The version

The root pom has the release once, as `revision`. Maven 3.8 leaves that property unresolved in an installed pom, which other projects then cannot read, so the flatten
plugin spells it out at an install. `Release.VERSION` reads it from a filtered resource. A jar's manifest was the other choice, but tests run from folders, which have none.

## What failed

Deleting the message `SavedStraggler` broke the next build in an existing checkout. The protobuf plugin leaves a deleted message's Java file behind, and it no longer compiles.
The plugin can clean its output only with incremental builds off, which would recompile every module at each build. So the message stays, as a description of what 0.3.0 stored.

The model test of the senders' table had used only senders that cannot restart, so the path that the real client takes had no random test. Its senders now restart as the client does.
