# Restarts made a job a dead letter

## Found by

An independent tester of the clients and engines.

## How it showed

A job that was taken across five restarts became a dead letter, though its visibility never ran out.

## Cause

The count of deliveries was saved with the job, and a new spell as primary did not reset it.

## Fix

The count that decides is kept in the job's lease, and so ends with the spell. The saved one is only for listings.

## Test

`QueueEngineTest.takeoversMakeNoDeadLetter`. One older test expected the count to outlast a restart, against the manual, and now
expects 1.

## Cost

A job that always fails is tried five more times after each restart, as the manual already said.
