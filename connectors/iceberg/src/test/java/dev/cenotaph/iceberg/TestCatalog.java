package dev.cenotaph.iceberg;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.BaseMetastoreCatalog;
import org.apache.iceberg.BaseMetastoreTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.CatalogHandlers;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.rest.RESTSerializers;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ListTablesResponse;

/** Iceberg's own REST handlers on loopback, over a map of each table's metadata file. */
final class TestCatalog extends BaseMetastoreCatalog {
  static final String TOKEN = "catalog-token";

  /** Comes between a client and the handlers. A throw gives the client a 500. */
  interface Meddler {
    Object answer(boolean commit, Callable<Object> handler) throws Exception;
  }

  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
          .configure(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES, false)
          .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE);

  static {
    RESTSerializers.registerAll(JSON);
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  /** Copying this is a backup of the catalog, and putting it back is a restore. */
  final Map<TableIdentifier, String> pointers = new ConcurrentHashMap<>();

  volatile Meddler meddler = (commit, handler) -> handler.call();

  /** Runs once, when the next commit has written its metadata file and is yet to take effect. */
  final AtomicReference<Runnable> beforeSwap = new AtomicReference<>(() -> {});

  volatile boolean reusesNames;
  volatile boolean lists = true;

  private final String warehouse;
  private final FileIO io;
  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();

  TestCatalog(String warehouse, FileIO io) throws IOException {
    this.warehouse = warehouse;
    this.io = io;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(threads);
    server.createContext("/", this::serve);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void serve(HttpExchange call) throws IOException {
    try (call) {
      int status = 200;
      Object answer;
      try {
        if (("Bearer " + TOKEN).equals(call.getRequestHeaders().getFirst("Authorization"))) {
          answer = route(call);
        } else {
          status = 401;
          answer = error(status, new SecurityException("wrong token"));
        }
      } catch (Exception e) {
        status =
            e instanceof NoSuchTableException
                ? 404
                : e instanceof CommitFailedException ? 409 : 500;
        answer = error(status, e);
      }
      byte[] body = JSON.writeValueAsBytes(answer);
      call.getResponseHeaders().set("Content-Type", "application/json");
      call.sendResponseHeaders(status, body.length);
      call.getResponseBody().write(body);
    }
  }

  private static Object error(int status, Exception e) {
    return Map.of(
        "error",
        Map.of("code", status, "type", e.getClass().getSimpleName(), "message", e.toString()));
  }

  private Object route(HttpExchange call) throws Exception {
    List<String> path =
        Splitter.on('/').omitEmptyStrings().splitToList(call.getRequestURI().getPath());
    byte[] body = call.getRequestBody().readAllBytes();
    if (path.equals(List.of("v1", "config"))) {
      return ConfigResponse.builder().build();
    }
    if (path.size() == 3) {
      // Spark asks for this at each CREATE TABLE, and would retry an error for minutes.
      return Map.of("namespace", namespace(path.get(2)).levels(), "properties", Map.of());
    }
    if (path.size() < 5 && call.getRequestMethod().equals("GET")) {
      return list(path, call.getRequestURI().getQuery());
    }
    if (path.size() == 4) {
      return CatalogHandlers.createTable(
          this, Namespace.of(path.get(2)), JSON.readValue(body, CreateTableRequest.class));
    }
    if (path.size() != 5) {
      return Map.of();
    }
    TableIdentifier table = TableIdentifier.of(namespace(path.get(2)), path.get(4));
    return call.getRequestMethod().equals("POST")
        ? meddler.answer(
            true,
            () ->
                CatalogHandlers.updateTable(
                    this, table, JSON.readValue(body, UpdateTableRequest.class)))
        : meddler.answer(
            false,
            () -> CatalogHandlers.loadTable(this, table, RESTCatalogProperties.SnapshotMode.ALL));
  }

  private static Namespace namespace(String levels) {
    return Namespace.of(
        Splitter.on('\037').omitEmptyStrings().splitToStream(levels).toArray(String[]::new));
  }

  /** Gives one table a page. */
  private Object list(List<String> path, String query) {
    if (!lists) {
      throw new UnsupportedOperationException();
    }
    var asked = Splitter.on('&').withKeyValueSeparator('=').split(query);
    if (path.size() == 2) {
      List<String> parent = List.of(namespace(asked.getOrDefault("parent", "")).levels());
      return Map.of(
          "namespaces",
          pointers.keySet().stream()
              .map(table -> List.of(table.namespace().levels()))
              .filter(
                  one -> one.size() > parent.size() && one.subList(0, parent.size()).equals(parent))
              .map(one -> one.subList(0, parent.size() + 1))
              .distinct()
              .toList());
    }
    var page = ListTablesResponse.builder();
    listTables(namespace(path.get(2))).stream()
        .filter(table -> table.name().compareTo(asked.getOrDefault("pageToken", "")) > 0)
        .min(Comparator.comparing(TableIdentifier::name))
        .ifPresent(table -> page.add(table).nextPageToken(table.name()));
    return page.build();
  }

  @Override
  protected TableOperations newTableOps(TableIdentifier table) {
    return new BaseMetastoreTableOperations() {
      @Override
      protected void doRefresh() {
        if (pointers.containsKey(table)) {
          refreshFromMetadataLocation(pointers.get(table), 0);
        } else {
          disableRefresh();
        }
      }

      @Override
      protected void doCommit(TableMetadata base, TableMetadata next) {
        String file =
            reusesNames ? overwrite(next) : writeNewMetadataIfRequired(base == null, next);
        beforeSwap.getAndSet(() -> {}).run();
        pointers.compute(
            table,
            (name, now) -> {
              if (!Objects.equals(now, base == null ? null : base.metadataFileLocation())) {
                throw new CommitFailedException("The table has changed");
              }
              return file;
            });
      }

      private String overwrite(TableMetadata next) {
        String file = metadataFileLocation("v" + next.previousFiles().size() + ".metadata.json");
        TableMetadataParser.overwrite(next, io.newOutputFile(file));
        return file;
      }

      @Override
      protected String tableName() {
        return table.toString();
      }

      @Override
      public FileIO io() {
        return io;
      }
    };
  }

  @Override
  protected String defaultWarehouseLocation(TableIdentifier table) {
    return warehouse + "/" + table.name();
  }

  @Override
  public List<TableIdentifier> listTables(Namespace namespace) {
    return pointers.keySet().stream().filter(one -> one.namespace().equals(namespace)).toList();
  }

  @Override
  public boolean dropTable(TableIdentifier table, boolean purge) {
    return pointers.remove(table) != null;
  }

  @Override
  public void renameTable(TableIdentifier from, TableIdentifier to) {
    pointers.put(to, pointers.remove(from));
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
