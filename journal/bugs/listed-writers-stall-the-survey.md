# After a burst of bulk writes, the agent's clean-up ran for minutes

## Found by

A developer who measured the fence's cost, whose runs of `examples/postgres/bench` did not end in time.

## How it showed

After batches of 100 subjects, one `DELETE` of the agent's was still running after 55 s. It is part of the survey, which sweeps wait for.

## Cause

It removed up to 500,000 of the writers' listed subjects by an array of their places. By reading, the plan had been made and kept while the table was empty, and compared every row with the whole array. A fresh plan for the same statement went by place.

## Fix

It removes a range of places, which is linear under any plan.

## Test

`ListedWritersTest`.

## Cost

None.

## What failed

The first guess was that the bench's set-up had only become slower. Whether this statement is what made the earlier runs miss their limit was not checked.
