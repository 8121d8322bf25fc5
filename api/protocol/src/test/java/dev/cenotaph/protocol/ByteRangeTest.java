package dev.cenotaph.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import org.junit.jupiter.api.Test;

class ByteRangeTest {
  @Test
  void aPartOfAnArrayIsNotCopied() {
    byte[] array = new byte[10];

    ByteRange range = ByteRange.of(UnsafeByteOperations.unsafeWrap(array).substring(2, 7));

    assertThat(range.array()).isSameAs(array);
    assertThat(range.from()).isEqualTo(2);
    assertThat(range.to()).isEqualTo(7);
  }

  @Test
  void bytesFromSeveralArraysAreJoined() {
    ByteString rope =
        ByteString.copyFromUtf8("a".repeat(500)).concat(ByteString.copyFromUtf8("b".repeat(500)));

    ByteRange range = ByteRange.of(rope);

    assertThat(ByteString.copyFrom(range.array(), range.from(), range.length())).isEqualTo(rope);
  }
}
