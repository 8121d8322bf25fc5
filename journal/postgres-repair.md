# Putting a broken fence back

## The problem

A dropped policy or a disabled trigger stopped confirmations, but the table took stale writes and showed erased rows until someone attached
again. `ALTER TABLE ... DISABLE TRIGGER USER`, which backfills often run, was enough.

## Options

| Option | Why not, or why |
|---|---|
| Revoke the lease | The policies and triggers are what check the lease, so every table but the broken one would close |
| Refuse the statement in an event trigger | It fails migrations that mean the team's own triggers, and not every hosted database allows one |
| The agent runs `attach` | That locks every table, and would add columns to one that is half restored |
| **Put back what is missing, from the scripts that are kept for new partitions** | The event trigger does so inside the statement, and otherwise the agent at its next survey |

The event trigger notes which tables were whole when the statement began. Repairing those leaves no gap, so nothing is verified again. After
the agent's repair every erasure is. Our first version missed that for a partitioned table, because it looked for rows only in the parent.

One statement is refused: turning off row-level security that only the fence uses. If it were undone, the script's later `ENABLE` would
pass for the team's own, and shut every app out.

A restored table, a new parent, or a table that has lost a column of its fence cannot be repaired that way. It gets a policy that raises
`CE002`. It gets no trigger, because a restore must still be able to load it, so roles that bypass row-level security can write to it. Those
rows are swept after the attach.

## The cost

With 1,000 fenced partitions, at a load average of about 50 on 32 cores, an `ALTER TABLE` of an unrelated table took 58 to 97 ms in all.
Listing the damaged tables took 26 ms, and is done twice. Doing that for `DROP TABLE` too made dropping a temporary table take 95 to 106 ms.
Drops are now followed only if they take one of our policies or triggers with them, and that one takes 2 to 4 ms.
