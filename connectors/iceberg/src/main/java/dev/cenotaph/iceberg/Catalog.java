package dev.cenotaph.iceberg;

import com.google.common.base.Strings;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.ErrorHandlers;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.rest.auth.AuthSession;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ListNamespacesResponse;
import org.apache.iceberg.rest.responses.ListTablesResponse;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.jspecify.annotations.Nullable;

/**
 * The few calls that a hub makes to a REST catalog. Iceberg's {@code RESTCatalog} cannot add a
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

  private synchronized ResourcePaths paths() {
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
    return paths;
  }

  /** Every table that the token may see, in namespaces of any depth. */
  Set<TableIdentifier> list() {
    Set<TableIdentifier> tables = new LinkedHashSet<>();
    Set<Namespace> seen = new HashSet<>();
    Queue<Namespace> left = new ArrayDeque<>(within(Namespace.empty()));
    while (!left.isEmpty()) {
      Namespace next = left.remove();
      if (seen.add(next)) {
        pages(
                paths().tables(next),
                Map.of(),
                ListTablesResponse.class,
                ListTablesResponse::nextPageToken)
            .forEach(page -> tables.addAll(page.identifiers()));
        left.addAll(within(next));
      }
    }
    return tables;
  }

  private List<Namespace> within(Namespace parent) {
    return pages(
            paths().namespaces(),
            parent.isEmpty() ? Map.of() : Map.of("parent", String.join("\037", parent.levels())),
            ListNamespacesResponse.class,
            ListNamespacesResponse::nextPageToken)
        .stream()
        .flatMap(page -> page.namespaces().stream())
        .toList();
  }

  private <T extends RESTResponse> List<T> pages(
      String path, Map<String, String> query, Class<T> type, Function<T, @Nullable String> next) {
    List<T> pages = new ArrayList<>();
    Map<String, String> asked = new HashMap<>(query);
    String token = "";
    do {
      asked.put("pageToken", token);
      T page = client.get(path, asked, type, headers, ErrorHandlers.defaultErrorHandler());
      pages.add(page);
      token = Strings.nullToEmpty(next.apply(page));
    } while (!token.isEmpty());
    return pages;
  }

  TableMetadata load(String table) {
    return load(TableIdentifier.parse(table));
  }

  TableMetadata load(TableIdentifier table) {
    return client
        .get(
            paths().table(table),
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
            paths().table(TableIdentifier.parse(table)),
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
