# A grace period and a second approver

## The problem

In a trial, 50 wrong customers were erased while the ledger's sweeps were paused. One still had 28 rows on disk, and nothing could bring them back.
The same token could have erased two million people from one file.

## Before the tombstone, or after it

A brake after the tombstone would hide the subject at once, and sweep later. It lost without being built. Undoing a tombstone makes an old generation live again,
and every gate, mirror and recovery relies on generations that only rise. The writes refused meanwhile would be gone too.

So both brakes come before the tombstone, in the fence state. They use the waiting requests that legal holds already had. No store changed, and no client can go round them.
The price is that a waiting subject is still served.

## Where a file's requests live

| Option | Why it lost or won |
|---|---|
| One record for the file, with its subjects inside | A subject would have no id, audit event or due date of its own. Holds and recovery would each need a second set of rules. |
| A record for each request, and nothing for the file | Cancelling would be either one command with millions of writes, or many commands that the grace period could overtake. |
| **Both** | One command marks the batch. Its requests then follow 5,000 at a time, and each of them checks the mark first. |

Waiting and cancelled subjects were in two maps in memory, which suited a few thousand holds. They are now keys in the table.

These are single runs with three authority nodes, on a machine with a load of about 100. They show that it works at this size, and are no benchmark.

| Step | Result |
|---|---|
| A file of 1,000,000 begins to wait | 148 s |
| It is cancelled, and each request is audited | 111 s. It was stopped from the first command. |
| 100,000 start after an approval | 7 s |
| An authority node's live heap after all that | 76 MB |
| A restore of the authority, with 1,000,000 cancelled and 200,000 waiting | 71 s, and all were as before |

The cancellation first sent its steps as fast as they committed, and the audit trail followed afterwards. Every operator's change waits for the events before its own,
so a hold or a revocation would have waited behind a million of them. Each step now waits for its events. The figure above is from before that change.

## Who is a second person

"Another token" is not enough, because an operator can create tokens. These were reasoned about:

| Rule | What is wrong with it |
|---|---|
| The approver's token must be older than the request | The thief creates it first. |
| No token may approve for its creator | Every token descends from the cluster's first one, which could then never be approved. |
| Creating an operator's token needs an approval | It is sound, but a new colleague could do nothing meanwhile, and a lone operator could never get a second. |
| **A token made under the brakes counts as its creator until someone else approves it** | Chosen. It also keeps new tokens from multiplying the hourly limit. |

A lone operator who sets a policy may name one second person. The first idea was to allow that whenever only one operator is left. A thief would then revoke the others.
So the allowance is decided once, when the brakes are first set.

The chain of creators is followed at each use. Storing its root was wrong: once the middle token is approved, its holder could approve with a token that they had made earlier.

## What an approval covers

A large file takes several calls, so a batch can grow between the approver's look and their approval. The first design capped a batch at the size that its first call
announced. That still let a requester show ten subjects, announce two million, and send the rest just before the approval. Now a batch grows only while its last
call says that more follow. Approving such a batch needs the number of subjects that the approver saw. At first any call with the file's key could say so again,
even after the last part. A test showed that this reopened the hole, so a batch that has stopped growing is closed for good.

`approve` with one request's id was at first to mean its whole batch. "Please approve h7, it is only Ann" would then have erased the file, so it approves that request alone.

## Holds and recovery

Lifting a hold was the other way to make a tombstone. It now starts a new grace period. The request counts against its requester, and not against whoever lifts the hold,
since otherwise the requester could approve it.

A recovery merges requests one by one, as it did for holds, and does not merge batches. A request from another history joins a new batch that needs an approval. The policy is the
strictest of all histories, because nothing shows which came last.

## Not solved

- A subject has one waiting request. If two files name them, cancelling the first file cancels it for both. The command warns of that, and the second request is audited.
  Filing it again by itself was rejected, because a cancellation could then cause an erasure.
- A thief can still revoke the other operators, who then cannot cancel until a token is added to the configuration. Only the approver stops such a thief.

A node with a slow clock also used to shorten the grace period of the requests that it took. That is [fixed](bugs/leads-10-slow-clock-skips-grace.md).

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

- Different tokens' requests are separate, and the first to start erases the subject. All their ids then lead to that erasure, which has the earliest of their due dates.
- A held request gets a new grace period when its last hold ends, unless it still waits in its batch. That period is the longer of its own and the one in force.
- The hourly limit does not count requests that need an approval, subjects who are already erased, or those for whom the token has a request waiting.
- A file of over 10,000 subjects arrives in parts, and its batch is **growing** until the last. `approve` refuses a growing batch unless `--subjects` gives the number that you have checked, and later parts then need their own approval.
- If there is only one operator when the brakes are set, the next token to be created counts as the second person.
- `cancel p1` withdraws the proposal, and so does any other change of the policy.
- A recovery keeps the strictest policy that it finds, and drops any proposal. A request whose fate is in doubt gets a new grace period, and needs an approval.

| Audit event | Is written when |
|---|---|
| `policy_set`, `policy_proposed`, `policy_proposal_withdrawn` | The policy or a proposal changes |
| `erasure_delayed`, `erasure_cancelled` | A request begins to wait, or is cancelled. Each subject gets its own event, and its own webhook message. |
| `erasure_repeated`, `erasure_joined` | A token repeats its waiting request under another ticket, or a waiting request is answered by another token's erasure |
| `batch_within_limit`, `operator_left_alone` | A file turns out to need no approval, or a revocation leaves one person |
| `batch_approved`, `batch_cancelled`, `erasure_approved`, `token_approved` | An operator does that |
