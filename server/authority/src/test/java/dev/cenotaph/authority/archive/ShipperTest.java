package dev.cenotaph.authority.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.archive.v1.Shipment;
import dev.cenotaph.authority.audit.FreshKey;
import dev.cenotaph.authority.replication.CommittedLog;
import dev.cenotaph.authority.replication.LogPosition;
import dev.cenotaph.authority.state.SealKey;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.v1.LogHead;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShipperTest {
  private final ListLog fences = new ListLog();
  private final ListLog audit = new ListLog();
  @TempDir Path dir;
  private ArchiveFolder folder;
  private Shipper shipper;

  @BeforeEach
  void open() throws IOException {
    folder = new ArchiveFolder(dir);
    shipper = new Shipper(folder, fences, audit, Shipment::newBuilder);
  }

  @AfterEach
  void close() {
    shipper.close();
  }

  @Test
  void eachCommandAfterTheBackupIsReplayedOnceAcrossFilesAndCrashes() throws IOException {
    ship("a", "b");
    shipper.beginNextFile();
    close();
    open();
    ship("c");
    close();
    Files.write(dir.resolve("2.commands"), new byte[] {0, 0, 0, 90, 7}, APPEND);
    open();
    ship("d");

    assertThat(replay(1, 0)).containsExactly("b", "c", "d");
    assertThat(replay(2, 1)).containsExactly("c", "d");
  }

  @Test
  void commandsAfterAGapAreNotAppliedToAnEarlierBackup() throws IOException {
    ship("a");
    fences.purgedThrough = 1;
    ship("purged", "c");
    ship("d");

    assertThat(shipper.last().getUnbrokenFrom()).isEqualTo(2);
    assertThat(replay(1, -1)).containsExactly("a");
    assertThat(replay(2, 2)).containsExactly("d");
  }

  @Test
  void aFileThatIsCutShortIsNotContinuedByTheNext() throws IOException {
    ship("a");
    byte[] early = Files.readAllBytes(dir.resolve("1.commands"));
    ship("b");
    shipper.beginNextFile();
    ship("c");
    Files.write(dir.resolve("1.commands"), early);

    assertThatThrownBy(() -> replay(1, -1)).hasMessageContaining("cut short after entry 0");
  }

  @Test
  void theSealKeyIsNotShipped() throws IOException {
    SealKey key = new SealKey(ByteString.copyFromUtf8("the secret"));
    fences.commands.add(
        Command.newBuilder().addChanges(key.adoption().setBy("olga")).build().toByteString());
    ship();

    assertThat(Files.readString(dir.resolve("1.commands"), ISO_8859_1))
        .contains("olga")
        .doesNotContain("the secret");
  }

  @Test
  void noPrivateKeyIsShipped() throws IOException {
    FreshKey fresh = FreshKey.after(0, "ann");
    audit.commands.add(fresh.command());
    shipper.ship(LogHead.getDefaultInstance(), 0);

    var key = fresh.note().getKey().getKey();
    assertThat(Files.readString(dir.resolve("1.commands"), ISO_8859_1))
        .contains(key.getPublicKey().toString(ISO_8859_1))
        .doesNotContain(key.getPrivateKey().toString(ISO_8859_1));
  }

  @Test
  void damageAndAMissingFileAreRefused(@TempDir Path copy) throws IOException {
    ship("first", "second");
    Path file = dir.resolve("1.commands");
    Files.writeString(
        file, Files.readString(file, ISO_8859_1).replace("first", "worst"), ISO_8859_1);
    assertThatIOException().isThrownBy(() -> replay(1, -1)).withMessageContaining("damaged");

    shipper.beginNextFile();
    Files.delete(file);
    assertThatIOException()
        .isThrownBy(() -> folder.copyCommands(1, copy))
        .withMessageContaining("1.commands");
  }

  @Test
  void twoBackupsStayWithTheCommandsThatFollowThem() throws IOException {
    for (int number = 1; number <= 3; number++) {
      Files.createFile(folder.backup(number));
      shipper.beginNextFile();
    }
    folder.prune();

    assertThat(dir.toFile().list())
        .containsExactlyInAnyOrder("2.zip", "2.commands", "3.zip", "3.commands", "4.commands");
  }

  @Test
  void aFolderThatACopyHasReplacedIsNoticedAndTakesTheRest(@TempDir Path mount) throws IOException {
    close();
    folder = new ArchiveFolder(Files.createDirectory(mount.resolve("archive")));
    shipper = new Shipper(folder, fences, audit, Shipment::newBuilder);
    ship("a");
    assertThat(shipper.isInPlace()).isTrue();
    folder.copyCommands(1, mount.resolve("new"));
    Files.move(folder.path(), mount.resolve("old"));
    assertThat(shipper.isInPlace()).isFalse();
    Files.move(mount.resolve("new"), folder.path());
    assertThat(shipper.isInPlace()).isFalse();

    ship("b");
    close();
    shipper = new Shipper(folder, fences, audit, Shipment::newBuilder);
    ship("c");
    assertThat(replay(1, -1)).containsExactly("a", "b", "c");
  }

  @Test
  void noShipmentNamesAHeadBeyondItsCommands() throws IOException {
    ship("a");
    fences.unreadable = 2;
    assertThatIOException().isThrownBy(() -> ship("b", "c"));

    assertThat(replay(1, -1)).containsExactly("a", "b");
    assertThat(folder.lastShipment().orElseThrow().getHead().getPosition()).isOne();
    fences.unreadable = -1;
    ship();
    assertThat(folder.lastShipment().orElseThrow().getHead().getPosition()).isEqualTo(3);
  }

  private void ship(String... commands) throws IOException {
    for (String command : commands) {
      fences.commands.add(
          Command.newBuilder()
              .addChanges(Change.newBuilder().setBy(command))
              .build()
              .toByteString());
    }
    shipper.ship(LogHead.newBuilder().setPosition(fences.commands.size()).build(), -1);
  }

  private List<String> replay(long backup, long loadedIndex) throws IOException {
    List<String> commands = new ArrayList<>();
    folder.replay(
        backup,
        new LogPosition(1, loadedIndex),
        Shipment::getFence,
        (command, index) ->
            commands.add(Io.call(() -> Command.parseFrom(command)).getChanges(0).getBy()));
    return commands;
  }

  /** Gives one command at a time. */
  private static final class ListLog implements CommittedLog {
    final List<ByteString> commands = new ArrayList<>();
    long purgedThrough = -1;
    long unreadable = -1;

    @Override
    public LogPosition end() {
      return new LogPosition(1, commands.size() - 1);
    }

    @Override
    public Optional<LogPosition> read(
        LogPosition after, long through, long maxBytes, ObjLongConsumer<ByteString> reader)
        throws IOException {
      long next = after.index() + 1;
      if (next > through) {
        return Optional.of(after);
      }
      if (next == unreadable) {
        throw new IOException("Unreadable");
      }
      if (next <= purgedThrough) {
        return Optional.empty();
      }
      reader.accept(commands.get((int) next), next);
      return Optional.of(new LogPosition(1, next));
    }
  }
}
