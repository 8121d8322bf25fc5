package dev.cenotaph.store.api;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.StoreKind;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.Optional;

/** Streams a page of rows as a JSON list, so that no value need fit in memory. */
record RowsJson(Requests requests) {
  void write(Context context, Page page) throws IOException {
    context.contentType(ContentType.APPLICATION_JSON);
    // Not closed after a failure, which would make a short list well-formed.
    JsonGenerator json = Json.MAPPER.createGenerator(context.res().getOutputStream());
    json.disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
    json.disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
    json.writeStartObject();
    json.writeArrayFieldStart("items");
    for (StoredRow listed : page.rows()) {
      Optional<OpenRow> open = OpenRow.of(listed).or(() -> readAgain(listed));
      if (open.isPresent()) {
        try (OpenRow row = open.get()) {
          write(json, row);
        }
      }
    }
    json.writeEndArray();
    json.writeStringField("next", page.next().isEmpty() ? null : page.next());
    json.writeEndObject();
    json.close();
  }

  private void write(JsonGenerator json, OpenRow open) throws IOException {
    StoredRow row = open.row();
    json.writeStartObject();
    if (requests.spec().kind() == StoreKind.QUEUE) {
      if (requests.router().needsShard()) {
        json.writeNumberField("shard", requests.router().shardOf(row.subject()));
      }
      json.writeStringField("id", Long.toString(row.offset()));
      json.writeNumberField("deliveries", row.deliveries());
    } else {
      json.writeNumberField("offset", row.offset());
    }
    json.writeStringField("subject", row.subject());
    json.writeStringField("key", row.key());
    json.writeNumberField("generation", row.generation());
    json.writeFieldName("value");
    json.writeBinary(open.value(), Math.toIntExact(row.value().size()));
    json.writeEndObject();
  }

  /** The blob was replaced or deleted while the rows before it were being sent. */
  private Optional<OpenRow> readAgain(StoredRow listed) {
    return requests.get(listed.subject(), listed.key()).start(() -> true).join();
  }
}
