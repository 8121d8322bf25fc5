# A restore loses saved refusals

Found by an independent tester of the services' libraries. Twenty refusals from an outage were never audited, after the database was restored.

**Cause.** Their only record was in that database.

**Fix.** The process also keeps up to 10,000 in memory under the same ids, until a hub has them. They are still lost if both the process and the database go before any hub is back.

**Test.** `sdk/fence-cases.json`, "a restore loses no saved refusal".

**Cost.** Some are handed in twice, and recorded once.
