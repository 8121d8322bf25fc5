package dev.cenotaph.authority.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.LevelsProto;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class CommandFieldsTest {
  /** Members of 0.6.0 would skip any other, and so reach another state. Never add to the list. */
  @Test
  void everyFieldThatLevelSixLacksHasItsSinceLevel() throws IOException {
    Set<String> unmarked = new TreeSet<>();
    collect(Command.getDescriptor(), unmarked);

    Resources.readLines(Resources.getResource("level-6-fields.txt"), UTF_8)
        .forEach(unmarked::remove);
    assertThat(unmarked).isEmpty();
  }

  private static void collect(Descriptor message, Set<String> unmarked) {
    for (FieldDescriptor field : message.getFields()) {
      if (field.getOptions().getExtension(LevelsProto.sinceLevel) <= Levels.OF_0_6
          && unmarked.add(message.getName() + "." + field.getName() + " " + field.getNumber())
          && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        collect(field.getMessageType(), unmarked);
      }
    }
  }
}
