package dev.cenotaph.engines.queue;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.PendingDeletes;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.engines.kv.Batch;
import dev.cenotaph.engines.kv.Rocks;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/**
 * Removes the jobs of a delete that was too large for the engine loop. That loop saves no job which
 * a pending delete hides, so none comes back. Their leases just run out.
 */
record JobDeleter(Rocks rocks, JobTables tables, BooleanSupplier anyDead)
    implements PendingDeletes.Remover {
  /** The engine loop's next write waits for one of these. */
  private static final int ENTRIES_PER_WRITE = 1024;

  @Override
  public void remove(Change.Delete delete, WorkBudget budget) throws IOException {
    rocks.call(
        () -> {
          try (Batch batch = rocks.newBatch()) {
            tables.visit(
                delete,
                budget,
                id -> {
                  batch.delete(tables.bySubject(), JobTables.subjectKey(delete.subject(), id));
                  batch.delete(tables.records(), JobTables.idKey(id));
                  if (anyDead.getAsBoolean()) {
                    batch.delete(tables.dead(), JobTables.idKey(id));
                  }
                  if (batch.size() >= ENTRIES_PER_WRITE) {
                    batch.write();
                  }
                  return true;
                });
            batch.write();
          }
          return true;
        });
  }
}
