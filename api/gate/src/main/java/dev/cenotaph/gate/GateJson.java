package dev.cenotaph.gate;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.cenotaph.gate.HubGate.Answer;
import dev.cenotaph.gate.HubGate.Reading;
import dev.cenotaph.gate.HubGate.Verdict;
import dev.cenotaph.gate.HubGate.Write;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The gate's bodies. A field that is missing is read in the way that shows and deletes least. */
final class GateJson {
  private static final JsonFactory JSON = new JsonFactory();
  private static final int BYTES_EACH = 48;

  private GateJson() {}

  static byte[] request(List<Write> writes, List<String> reads) {
    return request(writes, List.of(), reads);
  }

  /** There is an id for each write, or for none. */
  static byte[] request(List<Write> writes, List<String> ids, List<String> reads) {
    Iterator<String> id = ids.iterator();
    var bytes = new ByteArrayOutputStream(BYTES_EACH * (1 + writes.size() + reads.size()));
    try (JsonGenerator out = JSON.createGenerator(bytes)) {
      out.writeStartObject();
      out.writeArrayFieldStart("writes");
      for (Write write : writes) {
        out.writeStartObject();
        out.writeStringField("subject", write.subject());
        out.writeNumberField("generation", write.generation());
        if (id.hasNext()) {
          out.writeStringField("id", id.next());
        }
        out.writeEndObject();
      }
      out.writeEndArray();
      out.writeArrayFieldStart("reads");
      for (String subject : reads) {
        out.writeString(subject);
      }
      out.writeEndArray();
      out.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static Answer answer(byte[] body) {
    Body read = new Body(body, 0);
    return new Answer(read.writes, read.reads, read.stamp, read.closed);
  }

  static ServiceGate.Vouch vouch(byte[] body) {
    boolean vouched = false;
    Long needs = null;
    String server = null;
    try (JsonParser in = JSON.createParser(body)) {
      expect(in, in.nextToken(), JsonToken.START_OBJECT);
      for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
        JsonToken value = in.nextToken();
        vouched |= field.equals("vouched") && value == JsonToken.VALUE_TRUE;
        if (field.equals("needs") && value == JsonToken.VALUE_NUMBER_INT) {
          needs = in.getLongValue();
        } else if (field.equals("server") && value == JsonToken.VALUE_STRING) {
          server = in.getText();
        }
        in.skipChildren();
      }
    } catch (IOException e) {
      throw malformed();
    }
    return new ServiceGate.Vouch(vouched, needs, server);
  }

  static byte[] screening(List<String> subjects) {
    String joined = String.join(" ", subjects);
    var bytes = new ByteArrayOutputStream(BYTES_EACH + joined.length());
    try (JsonGenerator out = JSON.createGenerator(bytes)) {
      out.writeStartObject();
      out.writeStringField("subjects", joined);
      out.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static StreamGate.Screened screened(byte[] body, int asked) {
    Body read = new Body(body, asked);
    if (read.generations == null || read.subjects != asked) {
      throw malformed();
    }
    return new StreamGate.Screened(read.generations, read.stamp, read.closed);
  }

  /** The fields of an answer to a judging or a screening. */
  private static final class Body {
    final List<Verdict> writes = new ArrayList<>();
    final List<Reading> reads = new ArrayList<>();
    long @Nullable [] generations;
    int subjects;
    long stamp;
    String closed = "";

    Body(byte[] body, int screened) {
      try (JsonParser in = JSON.createParser(body)) {
        expect(in, in.nextToken(), JsonToken.START_OBJECT);
        for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
          in.nextToken();
          switch (field) {
            case "writes" -> {
              while (nextItem(in)) {
                writes.add(verdict(in));
              }
            }
            case "reads" -> {
              while (nextItem(in)) {
                reads.add(reading(in));
              }
            }
            case "subjects" -> subjects = in.getIntValue();
            case "fenced" -> generations = generations(in, screened);
            case "stamp" -> stamp = in.getLongValue();
            case "closed" -> closed = in.getText();
            default -> in.skipChildren();
          }
        }
      } catch (IOException e) {
        throw malformed();
      }
    }
  }

  private static GateException malformed() {
    return new GateException(503, "The gate's answer is malformed");
  }

  private static long[] generations(JsonParser in, int asked) throws IOException {
    long[] generations = new long[asked];
    Arrays.fill(generations, 1);
    while (nextItem(in)) {
      int index = -1;
      long generation = 0;
      for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
        in.nextToken();
        switch (field) {
          case "index" -> index = in.getIntValue();
          case "generation" -> generation = in.getLongValue();
          default -> in.skipChildren();
        }
      }
      if (index < 0 || index >= asked || generation < 2) {
        throw new JsonParseException(in, "A fence is incomplete");
      }
      generations[index] = generation;
    }
    return generations;
  }

  /** The {@code detail} of a problem, or nothing. */
  static String detail(byte[] body) {
    try (JsonParser in = JSON.createParser(body)) {
      in.nextToken();
      for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
        in.nextToken();
        if (field.equals("detail")) {
          return in.getText();
        }
        in.skipChildren();
      }
      return "";
    } catch (IOException e) {
      return "";
    }
  }

  private static Verdict verdict(JsonParser in) throws IOException {
    boolean accepted = false;
    String reason = null;
    long expected = 0;
    boolean undated = true;
    for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
      JsonToken value = in.nextToken();
      switch (field) {
        case "accepted" -> accepted = value == JsonToken.VALUE_TRUE;
        case "reason" -> reason = in.getValueAsString();
        case "expected_generation" -> expected = in.getLongValue();
        case "undated" -> undated = value != JsonToken.VALUE_FALSE;
        default -> {}
      }
      in.skipChildren();
    }
    if (!accepted && reason == null) {
      throw new JsonParseException(in, "A refusal has no reason");
    }
    return new Verdict(accepted, reason, expected, undated);
  }

  private static Reading reading(JsonParser in) throws IOException {
    long generation = 0;
    Boolean erased = null;
    boolean undated = true;
    for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
      JsonToken value = in.nextToken();
      switch (field) {
        case "generation" -> generation = in.getLongValue();
        case "erased" -> erased = in.getBooleanValue();
        case "undated" -> undated = value != JsonToken.VALUE_FALSE;
        default -> {}
      }
      in.skipChildren();
    }
    if (generation < 1 || erased == null) {
      throw new JsonParseException(in, "A reading is incomplete");
    }
    return new Reading(generation, erased, undated);
  }

  private static boolean nextItem(JsonParser in) throws IOException {
    JsonToken next = in.nextToken();
    if (next == JsonToken.END_ARRAY) {
      return false;
    }
    expect(in, next, JsonToken.START_OBJECT);
    return true;
  }

  private static void expect(JsonParser in, JsonToken found, JsonToken wanted) throws IOException {
    if (found != wanted) {
      throw new JsonParseException(in, "Expected " + wanted);
    }
  }
}
