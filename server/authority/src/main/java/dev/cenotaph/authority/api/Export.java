package dev.cenotaph.authority.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.cenotaph.authority.audit.Action;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.http.Download;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.RouteLimit;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import dev.cenotaph.protocol.v1.SubjectState;
import io.grpc.StatusRuntimeException;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Streams one subject's rows from every registered store as JSON Lines, each page read through its
 * store's gate. An export that ends in good order is whole. Anything else throws, which is an error
 * status before the first bytes have left and a cut connection after.
 */
final class Export implements Handler {
  private static final int AT_ONCE_PER_TOKEN = 16;

  /** An export holds one of a store's pages at a time. */
  private static final int PAGE_BYTES = 5 << 20;

  private final Authority authority;
  private final RegisteredStores stores;
  private final AuditLog audit;
  private final RouteLimit running = new RouteLimit("place for an export", AT_ONCE_PER_TOKEN);

  Export(Authority authority, RegisteredStores stores, AuditLog audit) {
    this.audit = audit;
    this.authority = authority;
    this.stores = stores;
  }

  @Override
  public void handle(Context context) throws Exception {
    Download.requireChunks(context);
    running.costing(PAGE_BYTES, this::export).handle(context);
  }

  private void export(Context context) throws IOException, InterruptedException {
    String subject = Calls.subject(context);
    List<String> without = context.queryParams("without");
    List<String> names = new ArrayList<>(stores.names());
    checkArgument(names.containsAll(without), "\"without\" must name a store in service");
    names.removeAll(without);
    SubjectState before = Calls.await(authority.subject(subject));
    // The export is audited before the first row is sent, so one that cannot be audited does not
    // happen.
    String by = Routes.caller(context).name();
    Calls.await(audit.record(Action.of("subject_exported", by).subject(subject)));
    context.contentType("application/x-ndjson");
    if (!before.getErased()) {
      copyAll(before, names, Download.to(context));
    }
  }

  private void copyAll(SubjectState before, List<String> names, OutputStream out)
      throws IOException, InterruptedException {
    String subject = before.getSubject();
    // A store that is down is found now, while the answer can still be a status that names it.
    List<CompletableFuture<RowPage>> probes =
        names.stream().map(name -> stores.ask(name, store -> store.list(subject, "", 1))).toList();
    for (int i = 0; i < names.size(); i++) {
      read(names.get(i), probes.get(i));
    }
    JsonGenerator json = Json.MAPPER.createGenerator(out).setRootValueSeparator(null);
    json.disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
    for (String name : names) {
      copy(stores.open(name), before, json);
    }
    requireUnchanged(before);
  }

  private void copy(StoreReader store, SubjectState before, JsonGenerator json)
      throws IOException, InterruptedException {
    String cursor = "";
    do {
      RowPage page = read(store.name(), store.list(before.getSubject(), cursor, Limits.PAGE_ROWS));
      for (Row row : page.getRowsList()) {
        if (row.getSize() <= row.getValue().size()) {
          beginLine(store, row, json);
          json.writeBinary(row.getValue().toByteArray());
          endLine(json);
        } else {
          streamLine(store, row, json);
        }
      }
      json.flush();
      cursor = page.getNext();
    } while (!cursor.isEmpty());
  }

  /**
   * Throws if the subject's generation changed during the export. An erasure hides the remaining
   * rows, so the export would otherwise end early and look complete.
   */
  private void requireUnchanged(SubjectState before) {
    SubjectState now = Calls.await(authority.subject(before.getSubject()));
    if (now.getGeneration() != before.getGeneration()) {
      throw new Problem(409, "The subject was erased during the export");
    }
  }

  private static void beginLine(StoreReader store, Row row, JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeStringField("store", store.name());
    json.writeStringField("key", row.getKey());
    json.writeNumberField("generation", row.getGeneration());
    json.writeFieldName("value");
  }

  private static void endLine(JsonGenerator json) throws IOException {
    json.writeEndObject();
    json.writeRaw('\n');
  }

  /** For a value too large for its page. A row that has gone since is left out, as if unlisted. */
  private static void streamLine(StoreReader store, Row row, JsonGenerator json)
      throws IOException, InterruptedException {
    var line = new StreamedLine(store, row, json);
    boolean found;
    try (OutputStream base64 = Base64.getEncoder().wrap(line)) {
      found = store.download(row, base64);
    } catch (StatusRuntimeException e) {
      throw unreadable(store.name(), e);
    }
    if (found) {
      line.begin();
      json.writeRaw('"');
      endLine(json);
    } else if (line.begun) {
      throw new Problem(409, "A row was deleted during the export; ask again");
    }
  }

  private static RowPage read(String store, CompletableFuture<RowPage> page) {
    try {
      return page.join();
    } catch (CompletionException e) {
      throw unreadable(store, e);
    }
  }

  private static Problem unreadable(String store, Throwable failure) {
    return new Problem(503, "Cannot read " + store + ": " + RegisteredStores.explain(failure))
        .with("store", store);
  }

  /**
   * Begins a row's line at its value's first byte. The generator can only pull a value and a
   * download pushes it, so the value bypasses the generator. Closing it leaves the response open.
   */
  private static final class StreamedLine extends OutputStream {
    private final StoreReader store;
    private final Row row;
    private final JsonGenerator json;
    private boolean begun;

    StreamedLine(StoreReader store, Row row, JsonGenerator json) {
      this.store = store;
      this.row = row;
      this.json = json;
    }

    OutputStream begin() throws IOException {
      if (!begun) {
        begun = true;
        beginLine(store, row, json);
        json.writeRawValue("\"");
        json.flush();
      }
      return (OutputStream) json.getOutputTarget();
    }

    @Override
    public void write(int oneByte) throws IOException {
      begin().write(oneByte);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      begin().write(bytes, offset, length);
    }
  }
}
