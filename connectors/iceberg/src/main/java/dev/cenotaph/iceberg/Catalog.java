package dev.cenotaph.iceberg;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.ErrorHandlers;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.rest.auth.AuthSession;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.jspecify.annotations.Nullable;

/**
 * The three calls that a hub makes to a REST catalog. Iceberg's {@code RESTCatalog} cannot add a
 * requirement to a commit, and would let the server name classes to load and addresses to call.
 * Thread-safe.
 */
final class Catalog implements Closeable {
  private static final Map<String, String> CLIENT =
      Map.of(
          "rest.client.connection-timeout-ms", "3000",
          "rest.client.socket-timeout-ms", "60000",
          "rest.client.max-retries", "1");

  private final LakeSettings settings;
  private final RESTClient client;
  private final Map<String, String> headers;
  private @Nullable ResourcePaths paths;

  Catalog(LakeSettings settings) {
    this.settings = settings;
    client =
        HTTPClient.builder(CLIENT)
            .uri(settings.catalog())
            .withAuthSession(AuthSession.EMPTY)
            .build();
    headers =
        settings.token() == null ? Map.of() : Map.of("Authorization", "Bearer " + settings.token());
  }

  private synchronized String path(String table) {
    if (paths == null) {
      Map<String, String> asked = new HashMap<>();
      if (settings.warehouse() != null) {
        asked.put("warehouse", settings.warehouse());
      }
      ConfigResponse config =
          client.get(
              ResourcePaths.config(),
              asked,
              ConfigResponse.class,
              headers,
              ErrorHandlers.defaultErrorHandler());
      if (settings.prefix() != null) {
        asked.put("prefix", settings.prefix());
      }
      paths = ResourcePaths.forCatalogProperties(config.merge(asked));
    }
    return paths.table(TableIdentifier.parse(table));
  }

  TableMetadata load(String table) {
    return client
        .get(
            path(table),
            Map.of("snapshots", "all"),
            LoadTableResponse.class,
            headers,
            ErrorHandlers.tableErrorHandler())
        .tableMetadata();
  }

  TableMetadata commit(
      String table, List<UpdateRequirement> required, List<MetadataUpdate> updates) {
    return client
        .post(
            path(table),
            new UpdateTableRequest(required, updates),
            LoadTableResponse.class,
            headers,
            ErrorHandlers.tableCommitHandler())
        .tableMetadata();
  }

  @Override
  public void close() throws IOException {
    client.close();
  }
}
