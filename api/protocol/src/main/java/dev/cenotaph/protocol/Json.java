package dev.cenotaph.protocol;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.ErrorReportConfiguration;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.type.LogicalType;
import com.google.common.primitives.Primitives;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.stream.Collectors;

/** JSON as every file and API here has it: snake_case names, and no unknown or repeated field. */
public final class Json {
  public static final ObjectMapper MAPPER =
      JsonMapper.builder(
              // A value that lacks its quotes may be a secret, and errors reach logs.
              JsonFactory.builder()
                  .errorReportConfiguration(
                      ErrorReportConfiguration.builder().maxErrorTokenLength(0).build())
                  .build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          // An id sent as a number may have lost digits or zeros, and be someone else's now.
          .withCoercionConfig(
              LogicalType.Textual,
              text ->
                  text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
          .build();

  private Json() {}

  /** Reads a file, or throws {@link IllegalArgumentException} naming the file and the cause. */
  public static <T> T read(Path file, Class<T> type) {
    try {
      return parse(Files.readAllBytes(file), type);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException(file + ": no such file", e);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  /** Parses a document, or throws {@link IllegalArgumentException} naming the cause. */
  public static <T> T parse(byte[] json, Class<T> type) {
    try {
      T value = MAPPER.readValue(json, type);
      if (value == null) {
        throw new IllegalArgumentException("expected a JSON object, not null");
      }
      return value;
    } catch (MismatchedInputException e) {
      // Its own message quotes the value, which may be a secret.
      throw new IllegalArgumentException(explain(e));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(explain(e), e);
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static String explain(JsonProcessingException e) {
    if (!(e instanceof JsonMappingException mapping)) {
      int line = e.getLocation() == null ? 1 : e.getLocation().getLineNr();
      return "malformed JSON at line " + line + ": " + e.getOriginalMessage();
    }
    String field =
        mapping.getPath().stream()
            .map(at -> at.getFieldName() == null ? "" + at.getIndex() : at.getFieldName())
            .collect(Collectors.joining("."));
    if (e instanceof UnrecognizedPropertyException unknown) {
      return "unknown field \"%s\"; the fields there are %s"
          .formatted(field, unknown.getKnownPropertyIds());
    }
    if (e instanceof MismatchedInputException wrong) {
      String expected = describe(requireNonNullElse(wrong.getTargetType(), Object.class));
      return field.isEmpty()
          ? "expected " + expected + ", and nothing else"
          : "field \"" + field + "\" must be " + expected;
    }
    String cause =
        e.getCause() instanceof IllegalArgumentException invalid
            ? invalid.getMessage()
            : e.getOriginalMessage();
    return field.isEmpty() ? String.valueOf(cause) : "field \"" + field + "\": " + cause;
  }

  private static String describe(Class<?> type) {
    Class<?> boxed = Primitives.wrap(type);
    if (type.isEnum()) {
      return "one of " + MAPPER.valueToTree(type.getEnumConstants());
    } else if (boxed == Boolean.class) {
      return "true or false";
    } else if (boxed == Integer.class || boxed == Long.class) {
      return "a whole number";
    } else if (Number.class.isAssignableFrom(boxed)) {
      return "a number";
    } else if (type == byte[].class) {
      return "a JSON string in Base64";
    } else if (type.isArray() || Collection.class.isAssignableFrom(type)) {
      return "a JSON array";
    }
    return type == String.class || type == URI.class || type == Path.class
        ? "a JSON string"
        : "a JSON object";
  }
}
