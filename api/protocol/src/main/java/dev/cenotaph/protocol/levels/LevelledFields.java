package dev.cenotaph.protocol.levels;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.cenotaph.protocol.v1.LevelsProto;
import java.util.List;

/** Finds the fields that a {@code since_level} option marks, at any depth of a message. */
public final class LevelledFields {
  private LevelledFields() {}

  /** The lowest feature level that has every field which is set, or 0 if any level has. */
  public static int levelNeeded(Message message) {
    int needed = 0;
    for (var field : message.getAllFields().entrySet()) {
      needed = Math.max(needed, since(field.getKey()));
      Object value = field.getValue();
      for (Object part : value instanceof List<?> parts ? parts : List.of(value)) {
        if (part instanceof Message inner) {
          needed = Math.max(needed, levelNeeded(inner));
        }
      }
    }
    return needed;
  }

  /** The message as a release sees it whose newest level is this one. */
  public static <M extends Message> M asAt(int level, M message, Class<M> type) {
    return type.cast(stripped(level, message));
  }

  private static Object stripped(int level, Object value) {
    if (value instanceof List<?> parts) {
      return parts.stream().map(part -> stripped(level, part)).toList();
    }
    if (!(value instanceof Message message)) {
      return value;
    }
    Message.Builder kept = message.newBuilderForType();
    message
        .getAllFields()
        .forEach(
            (field, inner) -> {
              if (since(field) <= level) {
                kept.setField(field, stripped(level, inner));
              }
            });
    return kept.build();
  }

  private static int since(FieldDescriptor field) {
    return field.getOptions().getExtension(LevelsProto.sinceLevel);
  }
}
