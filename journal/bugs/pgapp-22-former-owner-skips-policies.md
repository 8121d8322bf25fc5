# A table's former owner still skipped the team's policies

## Found by

An independent tester of the PostgreSQL connector, who worked as an app.

## How it showed

After `OWNER TO`, the former owner read every tenant, and the new one none.

## Cause

The policy that spares the owner named the role of the time.

## Fix

The event trigger and the agent give it to the new owner. The change is refused if the agent lacks that role's rights. A test of `relowner`
inside the policy was rejected, since it would judge a view's caller and not its owner.

## Cost

None.

## Test

`DriftTest.theTeamsPolicyBindsAFormerOwnerAndSparesTheNewOne`.
