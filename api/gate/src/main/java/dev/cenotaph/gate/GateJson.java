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
import java.util.List;

/** The gate's bodies. A field that is missing is read in the way that shows and deletes least. */
final class GateJson {
  private static final JsonFactory JSON = new JsonFactory();
  private static final int BYTES_EACH = 48;

  private GateJson() {}

  static byte[] request(List<Write> writes, List<String> reads) {
    var bytes = new ByteArrayOutputStream(BYTES_EACH * (1 + writes.size() + reads.size()));
    try (JsonGenerator out = JSON.createGenerator(bytes)) {
      out.writeStartObject();
      out.writeArrayFieldStart("writes");
      for (Write write : writes) {
        out.writeStartObject();
        out.writeStringField("subject", write.subject());
        out.writeNumberField("generation", write.generation());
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
    List<Verdict> writes = new ArrayList<>();
    List<Reading> reads = new ArrayList<>();
    long stamp = 0;
    String closed = "";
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
          case "stamp" -> stamp = in.getLongValue();
          case "closed" -> closed = in.getText();
          default -> in.skipChildren();
        }
      }
    } catch (IOException e) {
      throw new GateException(503, "The gate's answer is malformed");
    }
    return new Answer(writes, reads, stamp, closed);
  }

  static ServiceGate.Vouch vouch(byte[] body) {
    boolean vouched = false;
    Long needs = null;
    try (JsonParser in = JSON.createParser(body)) {
      expect(in, in.nextToken(), JsonToken.START_OBJECT);
      for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
        JsonToken value = in.nextToken();
        vouched |= field.equals("vouched") && value == JsonToken.VALUE_TRUE;
        if (field.equals("needs") && value == JsonToken.VALUE_NUMBER_INT) {
          needs = in.getLongValue();
        }
        in.skipChildren();
      }
    } catch (IOException e) {
      throw new GateException(503, "The gate's answer is malformed");
    }
    return new ServiceGate.Vouch(vouched, needs);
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
    long[] generations = null;
    int subjects = 0;
    long stamp = 0;
    String closed = "";
    try (JsonParser in = JSON.createParser(body)) {
      expect(in, in.nextToken(), JsonToken.START_OBJECT);
      for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
        in.nextToken();
        switch (field) {
          case "subjects" -> subjects = in.getIntValue();
          case "fenced" -> generations = generations(in, asked);
          case "stamp" -> stamp = in.getLongValue();
          case "closed" -> closed = in.getText();
          default -> in.skipChildren();
        }
      }
      if (generations == null || subjects != asked) {
        throw new JsonParseException(in, "Not every subject was screened");
      }
    } catch (IOException e) {
      throw new GateException(503, "The gate's answer is malformed");
    }
    return new StreamGate.Screened(generations, stamp, closed);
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
