package dev.cenotaph.authority.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.state.v1.SavedControls;
import dev.cenotaph.authority.state.v1.SavedHolds;
import dev.cenotaph.authority.state.v1.Summary;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Hosting;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recovery merges by hand, so whoever saves a new field must decide here what becomes of it. */
class FieldFatesTest {
  /**
   * @param merged taken from every source that knows of it
   * @param reset begun anew, or worked out from the others
   * @param lost taken from the base alone, so a later change is lost
   */
  private record Fates(Descriptor message, String merged, String reset, String lost) {}

  private static final List<Fates> DECLARED =
      List.of(
          new Fates(
              Summary.getDescriptor(),
              "head stores longest_leases_ms directives controls shards guarded",
              "format revision nodes rechecks recovered",
              "lapses"),
          new Fates(
              SavedControls.getDescriptor(),
              "holds token_list newcomers registry_lines level id_leaps members",
              "reopenings recovered_in mark last_terms seal_key electors stores_with_unlisted_disks",
              "alerts events audited deliveries addresses"),
          new Fates(
              SavedHolds.getDescriptor(),
              "active waiting cancelled policy",
              "holds requests unconfirmed stores_closed contradicted_by skipped_holds skipped_requests indexed",
              "batches"),
          new Fates(
              Registration.getDescriptor(),
              "store shards retired copies splits splitting moves roster hosting hubs",
              "first_node placed_in",
              "registered rebuild_after_s primary"),
          new Fates(
              Hosting.getDescriptor(), "kind level joined_at raised_at directory needs", "", ""),
          new Fates(
              Directives.getDescriptor(),
              "paused rows_per_s pause_changed_at_ms limit_changed_at_ms disks disks_whole lease local_fence",
              "version old_rows new_rows delete_newer_rows hosted retired_hosted longest_lease_ms",
              "purge_through rechecks purge_requests retries other_subjects overdue hub"));

  @Test
  void everySavedFieldHasOneFate() {
    for (Fates fates : DECLARED) {
      assertThat(
              Splitter.on(' ')
                  .omitEmptyStrings()
                  .split(String.join(" ", fates.merged, fates.reset, fates.lost)))
          .as("What a recovery does with the fields of %s", fates.message.getName())
          .containsExactlyInAnyOrderElementsOf(
              Lists.transform(fates.message.getFields(), FieldDescriptor::getName));
    }
  }
}
