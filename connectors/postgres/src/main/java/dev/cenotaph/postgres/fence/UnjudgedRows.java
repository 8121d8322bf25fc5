package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;

/**
 * Stamps a row that a subscriber's trigger inserts while a subscription applies another. A refusal
 * would stop the subscription, so an erased subject's row is stored and hidden. Its sweep waits for
 * the publisher's, which comes after every write that could set off that trigger.
 */
final class UnjudgedRows {
  private UnjudgedRows() {}

  static String stamp(Link link) {
    return link instanceof Link.Subject subject
        ? fill(
            subject.generation(),
            "cenotaph_private.generation_heard(" + subject.subject("NEW") + ")")
        : fill(link.stamp(), Owners.backFill((Link.Join) link, "NEW"));
  }

  private static String fill(Column column, String value) {
    return "%1$s := coalesce(%1$s, %2$s);".formatted(column.in("NEW"), value);
  }
}
