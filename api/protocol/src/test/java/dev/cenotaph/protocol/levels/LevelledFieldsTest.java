package dev.cenotaph.protocol.levels;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto.Label;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import dev.cenotaph.protocol.v1.LevelsProto;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LevelledFieldsTest {
  private Descriptor tree;

  /** A message with a field of every level, one of level 5, and a list of more such messages. */
  @BeforeEach
  void describe() throws DescriptorValidationException {
    FileDescriptorProto.Builder file = FileDescriptorProto.newBuilder().setName("tree.proto");
    DescriptorProto.Builder type = file.addMessageTypeBuilder().setName("Tree");
    type.addFieldBuilder()
        .setName("old")
        .setNumber(1)
        .setType(FieldDescriptorProto.Type.TYPE_INT32);
    type.addFieldBuilder()
        .setName("new")
        .setNumber(2)
        .setType(FieldDescriptorProto.Type.TYPE_INT32)
        .getOptionsBuilder()
        .setExtension(LevelsProto.sinceLevel, 5);
    type.addFieldBuilder()
        .setName("part")
        .setNumber(3)
        .setLabel(Label.LABEL_REPEATED)
        .setTypeName("Tree");
    tree = FileDescriptor.buildFrom(file.build(), new FileDescriptor[0]).getMessageTypes().get(0);
  }

  @Test
  void aMarkedFieldCountsAtAnyDepth() throws TextFormat.ParseException {
    assertThat(LevelledFields.levelNeeded(tree("old: 1 part { old: 2 }"))).isZero();
    assertThat(LevelledFields.levelNeeded(tree("part { old: 2 } part { part { new: 3 } }")))
        .isEqualTo(5);
  }

  @Test
  void anEarlierLevelSeesAllButTheMarkedFields() throws TextFormat.ParseException {
    Message whole = tree("old: 1 new: 2 part { old: 3 new: 4 } part { new: 5 }");

    assertThat(LevelledFields.asAt(4, whole, Message.class))
        .isEqualTo(tree("old: 1 part { old: 3 } part { }"));
    assertThat(LevelledFields.asAt(5, whole, Message.class)).isEqualTo(whole);
  }

  private Message tree(String text) throws TextFormat.ParseException {
    DynamicMessage.Builder message = DynamicMessage.newBuilder(tree);
    TextFormat.merge(text, message);
    return message.build();
  }
}
