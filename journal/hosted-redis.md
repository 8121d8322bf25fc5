# Hosted Redis

## The problem

Hosted servers block commands, demand users and TLS, and fail over by moving a name. Trying each of those on a real server showed four faults.

| Set-up | What happened |
|---|---|
| No `CONFIG` | Every purge failed, even with `"snapshot": false`. |
| No `OBJECT` | The cache never opened, and the error came from deep inside a script. |
| A user made from the manual's list | It lacked commands. The usual `-@dangerous` also removes `INFO`. |
| A failover that leaves the old primary up | A running app still got `READONLY` 100 s after a new app could write. |

## One list of commands

A list in the manual had gone out of date once already. `RedisAccess` is now the only list. The printed ACL comes from it, and so does the check at the agent's start.
The contract suite runs as a user with exactly those rules, so a command that it uses and the list lacks fails a test.

The check uses `redis.acl_check_cmd`, which runs nothing. It answers false for a forbidden command and raises an error for a removed one, so one call covers both.

## Without OBJECT

A call notices restored data by the encoding of a string, which only `OBJECT ENCODING` shows. Running without that check would serve an erased subject after a failback.
`MEMORY USAGE` might stand in, but its figure depends on the allocator. I did not try it. Such a server is refused by name at the start.

## After a failover

| Option | Verdict |
|---|---|
| Give each connection a short life | It reconnects all the time, and helps only a pool that `RedisConfig` made. |
| Test each borrowed connection with `ROLE` | It doubles the round trips of a leased call. |
| **Empty the pool when a server says that it is a replica** | Chosen. It costs nothing until then. |

## A wrong guess

I believed that the driver accepts a trusted certificate for any host, and added a check of the name. The mutant that removed it survived, because Jedis 7.5 checks the name itself.
The extra code is gone. The test stays, in case a later driver differs.
