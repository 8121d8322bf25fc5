# owners-4: a view's trigger keeps a copy

**Found by** an independent tester of the fixes to PostgreSQL. Release 0.6.0 has it too.

**How it showed.** An `INSTEAD OF INSERT` trigger wrote `lower(NEW.payer)` to a column that no rule listed. The erasure completed, and that column showed her name.

**Cause.** The rule for triggers reads only those of personal tables and their partitions.

**Still open.** It should also read the triggers and rules of views over personal tables.

**Test.** It has none yet.
