# A hold cannot save the rows that PostgreSQL keeps

Open. `StoreReportsTest.anErasureSaysWhatIsKeptAndCompletesByItself` pins the refusal for a store with an agent, and must change when this is mended.

A legal hold on an erased subject is refused while such a store keeps its rows, and they are deleted on schedule. The refusal names the tables. Only a hub asks the authority before it deletes a kept row.

[Retention](../retention-and-reports.md#kept-rows) says why sparing them in the sweep is not enough, and what the likely way is.
