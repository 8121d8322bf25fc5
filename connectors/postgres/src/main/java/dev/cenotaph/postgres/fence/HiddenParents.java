package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.ForeignKey;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Template;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A foreign key's check sees hidden rows. So a reopened subject's new row could refer to their
 * erased one, which could then never go. The judge refuses that.
 */
final class HiddenParents {
  private static final String CHECK =
      """
      IF NEW.${generation} > 1 AND NEW.${column}::text IS DISTINCT FROM OLD.${column}::text THEN
          -- A parent that is still being attached may lack its stamps.
          IF EXISTS (SELECT FROM cenotaph.attached a WHERE a.id = ${parent_id}) THEN
            PERFORM cenotaph_private.refuse_referrer(${owner}, ${id}) FROM ${parent} p WHERE ${refers} AND NOT ${shows};
          END IF;
        END IF;
      """;

  private HiddenParents() {}

  /** For each key from one subject column to another. */
  static String checks(Schema schema, PersonalTable table) {
    Set<String> checks = new LinkedHashSet<>();
    for (Link.Subject link : table.subjectLinks()) {
      schema.foreignKeys.stream()
          .filter(key -> key.child() == table && key.childColumns().equals(List.of(link.name())))
          .filter(key -> key.parentParts().isEmpty() && leadsToASubject(key))
          .forEach(key -> checks.add(check(link, key)));
    }
    return String.join("  ", checks);
  }

  private static boolean leadsToASubject(ForeignKey key) {
    return key.parent().subjectLinks().stream()
        .anyMatch(id -> id.owns() && key.parentColumns().contains(id.name()));
  }

  private static String check(Link.Subject link, ForeignKey key) {
    return Scripts.withTable(Template.of(CHECK), link.table())
        .with("generation", link.generation().sql())
        .with("column", link.column().sql())
        .with("owner", Owners.named(link, "NEW"))
        .with("parent_id", key.parent().id)
        .with("parent", key.parent().tracked())
        .with("refers", key.refers("NEW", "p"))
        .with("shows", Owners.shows(key.parent(), "p"))
        .sql();
  }
}
