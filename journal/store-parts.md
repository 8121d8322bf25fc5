# A store declares its parts, and a sweep answers

## The problem

The node found what a store could do by testing its class, in about twenty places. An engine that wrapped another thus lost its parts without a word.
A sweep gave a bare count, which `stoppedShort`, `pauseFor` and `removedUncounted` then amended, so some engines kept state only to answer those calls.

## Choices

These were reasoned, and nothing was measured.

| Option | Verdict |
|---|---|
| `Engine.sweep` returns the new answers. | It breaks every store that was written from the manual, and a store that stops only at its limit gains nothing. The built-in `RowEngine`, which is not public, does this. |
| **The saga calls `Engine.step`, whose default reads `sweep`'s counts.** | Chosen. `stoppedShort` was in the manual, so the default still reads it. The other two were not, and are gone. |
| One record that lists the parts | A store could implement a part and forget to list it. For `RemoteEngine` that would silently let late writes in. |
| **A method for each part, such as `asRemote()`, which the part's interface overrides** | Chosen. Implementing a part declares it, as before, and a wrapper can pass it on. |

`LifeCycle` still tests for `NoRows`, and a hub still tells a bucket from a service by its class. Those choose a kind of node or store, and not an optional part.
