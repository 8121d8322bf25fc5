package dev.cenotaph.client;

import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.v1.Mutation;
import org.jspecify.annotations.Nullable;

/**
 * One change to one row.
 *
 * @param generation the subject's generation when the data was first read. Never replace it with a
 *     newer one: that would bring erased data back
 */
public record Write(String subject, long generation, String key, ByteString value, boolean delete) {
  public static Write put(String subject, long generation, String key, ByteString value) {
    return new Write(subject, generation, key, value, false);
  }

  /** Removes the subject's rows with this key. */
  public static Write delete(String subject, long generation, String key) {
    return new Write(subject, generation, key, ByteString.EMPTY, true);
  }

  /** Leaves out the key and the value, which do not belong in a log. */
  @Override
  public String toString() {
    return "Write[" + subject + " at generation " + generation + "]";
  }

  /** The reason why no store could accept this write, or null if it is valid. */
  public @Nullable String flaw(int maxValueBytes) {
    String subjectFlaw = Ids.flaw(subject);
    if (subjectFlaw != null) {
      return "A subject id " + subjectFlaw;
    }
    String keyFlaw = Ids.flaw(key);
    if (keyFlaw != null) {
      return "A row key " + keyFlaw;
    }
    if (generation < 0) {
      return "A generation cannot be negative";
    }
    return value.size() > maxValueBytes ? tooLarge(maxValueBytes) : null;
  }

  static String tooLarge(int maxValueBytes) {
    return "A value in this store can have at most " + maxValueBytes + " bytes";
  }

  /** An upper bound on the bytes that this write takes in a batch. */
  int bytes() {
    return subject.length() + key.length() + value.size() + 32;
  }

  Mutation toMessage() {
    return Mutation.newBuilder()
        .setSubject(subject)
        .setGeneration(generation)
        .setKey(key)
        .setValue(value)
        .setDelete(delete)
        .build();
  }
}
