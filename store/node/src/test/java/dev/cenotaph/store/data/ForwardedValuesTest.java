package dev.cenotaph.store.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.store.v1.ValuePiece;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForwardedValuesTest {
  private static final ByteString PIECE = ByteString.copyFrom(new byte[Limits.VALUE_BYTES + 1]);

  @TempDir Path dir;
  private long nanos;
  private final Set<String> erased = new HashSet<>();
  private final Tombstones tombstones =
      new Tombstones() {
        @Override
        public long latest(String subject) {
          return erased.contains(subject) ? 2 : 0;
        }

        @Override
        public long position() {
          return erased.size();
        }
      };
  private Staging staging;

  @BeforeEach
  void open() throws IOException {
    staging =
        new Staging(
            dir,
            new DiskRoom(),
            new Ticker() {
              @Override
              public long read() {
                return nanos;
              }
            });
  }

  @Test
  void aWholeValueIsHandedOverOnce() throws IOException {
    send("ann", 0, false);
    send("ann", 1, true);

    Value.InFile claimed = staging.forwarded().claim("ann");

    assertThat(claimed).isNotNull();
    assertThat(claimed.file()).hasSize(2L * PIECE.size());
    assertThat(staging.forwarded().claim("ann")).isNull();
  }

  @Test
  void aValueThatLacksAPieceIsNeverHandedOver() throws IOException {
    send("ann", 0, false);
    assertThatIllegalStateException().isThrownBy(() -> send("ann", 2, true));
    send("bob", 0, false);

    assertThat(staging.forwarded().claim("ann")).isNull();
    assertThat(staging.forwarded().claim("bob")).isNull();
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aPurgeRemovesAnErasedSubjectsValuesAndNoneComesBack() throws IOException {
    send("ann", 0, true);
    send("bob", 0, false);
    erased.addAll(Set.of("ann", "bob"));

    staging.purge(
        tombstones,
        () -> {
          throw new AssertionError("There is nothing to wait for");
        });

    assertThatIllegalStateException().isThrownBy(() -> send("ann", 0, true));
    assertThatIllegalStateException().isThrownBy(() -> send("bob", 1, true));
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aValueThatNoFrameNamesHoldsUpAPurgeOnlyUntilItExpires() throws IOException {
    send("ann", 0, true);

    staging.purge(tombstones, () -> nanos += ForwardedValues.KEPT.toNanos());

    assertThat(dir).isEmptyDirectory();
  }

  private void send(String subject, int number, boolean last) throws IOException {
    ValuePiece.Builder piece = ValuePiece.newBuilder().setName(subject).setSubject(subject);
    piece.setGeneration(1).setPosition((long) number * PIECE.size()).setBytes(PIECE).setLast(last);
    staging.forwarded().take(piece.build(), tombstones);
  }
}
