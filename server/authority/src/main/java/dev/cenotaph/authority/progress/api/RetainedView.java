package dev.cenotaph.authority.progress.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.protocol.v1.ErasureOrBuilder;
import dev.cenotaph.protocol.v1.Retained;
import dev.cenotaph.protocol.v1.RetainedRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table that a store keeps, as an erasure and its certificate show them.
 *
 * @param until the rule's own date for the last of them
 * @param held a legal hold keeps them beyond that
 */
public record RetainedView(
    String store,
    String table,
    long rows,
    String why,
    @Nullable String until,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean held) {
  public static List<RetainedView> of(ErasureOrBuilder erasure) {
    return erasure.getRetainedList().stream().map(RetainedView::of).toList();
  }

  private static RetainedView of(RetainedRows rows) {
    Retained kept = rows.getKept();
    return new RetainedView(
        rows.getStore(),
        kept.getTable(),
        kept.getRows(),
        kept.getWhy(),
        Calls.time(kept.getUntilMs()),
        rows.getHeld());
  }
}
