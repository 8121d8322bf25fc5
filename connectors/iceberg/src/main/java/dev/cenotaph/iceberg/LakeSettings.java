package dev.cenotaph.iceberg;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableSortedMap;
import dev.cenotaph.hub.s3.S3Access;
import dev.cenotaph.hub.service.ServiceAddress;
import dev.cenotaph.iceberg.files.LocalStorage;
import dev.cenotaph.iceberg.files.S3Storage;
import dev.cenotaph.iceberg.files.Storage;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/**
 * A lake's {@code NAME.json}. A catalog's answers never change where the hub goes, or with which
 * keys.
 *
 * @param warehouse for a catalog that has several
 * @param prefix of the routes, for a catalog that does not give its own
 * @param folder holds the tables, if they are not on S3
 * @param keepSnapshotsS how long a snapshot with erased rows outlives the rewrite, if not for as
 *     long as its table keeps snapshots
 */
record LakeSettings(
    String catalog,
    @Nullable String token,
    @Nullable String warehouse,
    @Nullable String prefix,
    @Nullable S3Access s3,
    @Nullable String folder,
    Map<String, Columns> tables,
    Long roundEveryS,
    @Nullable Long keepSnapshotsS) {
  private static final long LONGEST_S = 30 * 86_400;
  private static final int MOST_TABLES = 1000;

  /** The names of a table's two columns. */
  record Columns(String subject, String generation) {
    Columns {
      checkArgument(
          subject != null && generation != null && !subject.equals(generation),
          "a table needs a \"subject\" column and a different \"generation\" column");
    }
  }

  LakeSettings {
    checkArgument(
        catalog != null && ServiceAddress.isUsable(catalog),
        "the catalog must be https, or http to a loopback address, with no user name, query or fragment");
    catalog = CharMatcher.is('/').trimTrailingFrom(catalog);
    checkArgument(
        token == null || token.matches("[!-~]{1,8192}"),
        "the token must be printable ASCII with no space");
    checkArgument(
        (s3 == null) != (folder == null),
        "give either \"s3\" or \"folder\", for the tables' files");
    checkArgument(folder == null || folder.startsWith("/"), "the folder must be an absolute path");
    checkArgument(
        tables != null && !tables.isEmpty() && tables.size() <= MOST_TABLES,
        "\"tables\" must name 1 to 1,000 tables");
    tables.forEach(
        (name, columns) ->
            checkArgument(
                name.length() <= 200
                    && name.matches("[^.\\p{C}]+(\\.[^.\\p{C}]+)+")
                    && columns != null,
                "each table is like \"db.payments\": {\"subject\": \"customer\", \"generation\": \"generation\"}"));
    tables = ImmutableSortedMap.copyOf(tables);
    roundEveryS = requireNonNullElse(roundEveryS, 86_400L);
    checkArgument(
        roundEveryS >= 1 && roundEveryS <= LONGEST_S, "round_every_s must be 1 s to 30 days");
    checkArgument(
        keepSnapshotsS == null || (keepSnapshotsS >= 0 && keepSnapshotsS <= LONGEST_S),
        "keep_snapshots_s must be 0 s to 30 days");
  }

  long keepSnapshotsMs(TableMetadata table) {
    if (keepSnapshotsS != null) {
      return 1000 * keepSnapshotsS;
    }
    SnapshotRef main = table.ref(SnapshotRef.MAIN_BRANCH);
    return main != null && main.maxSnapshotAgeMs() != null
        ? main.maxSnapshotAgeMs()
        : table.propertyAsLong(
            TableProperties.MAX_SNAPSHOT_AGE_MS, TableProperties.MAX_SNAPSHOT_AGE_MS_DEFAULT);
  }

  Storage openStorage() {
    return s3 != null
        ? new S3Storage(s3)
        : new LocalStorage(Path.of(Objects.requireNonNull(folder)));
  }

  @Override
  public String toString() {
    return catalog;
  }
}
