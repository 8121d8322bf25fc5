package dev.cenotaph.store.data;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.engines.Room;
import dev.cenotaph.store.v1.BackupPiece;
import dev.cenotaph.store.v1.Position;
import dev.cenotaph.store.v1.ReplicationGrpc;
import io.grpc.Channel;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Carries a backup's files from one node to another, in pieces. */
public final class FolderTransfer {
  private static final int PIECE_BYTES = 512 << 10;
  private static final Duration FENCES_PATIENCE = Duration.ofSeconds(2);
  private static final Duration FENCES_POLL = Duration.ofMillis(10);

  private FolderTransfer() {}

  public static void send(Path root, Consumer<BackupPiece> out) throws IOException {
    for (Path path : FileTrees.walk(root)) {
      var piece = BackupPiece.newBuilder().setPath(root.relativize(path).toString());
      if (path.equals(root)) {
        piece.setFolderBytes(Folders.bytes(root));
      }
      if (Files.isDirectory(path)) {
        out.accept(piece.setFolder(true).build());
      } else {
        sendFile(path, bytes -> out.accept(piece.setBytes(bytes).build()));
      }
    }
  }

  /** Sends a file in pieces, at least one. */
  private static void sendFile(Path file, Consumer<ByteString> out) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] piece;
      do {
        piece = in.readNBytes(PIECE_BYTES);
        out.accept(UnsafeByteOperations.unsafeWrap(piece));
      } while (piece.length == PIECE_BYTES);
    }
  }

  /** A folder's pieces as they arrive. The caller must end their call, in case it failed here. */
  public interface Pieces {
    /** The next piece, or null at the end. */
    @Nullable BackupPiece next() throws IOException;

    static Pieces of(Iterator<BackupPiece> call) {
      return () -> Iterators.getNext(call, null);
    }
  }

  /**
   * Takes in another node's folder, for a seed, a move or a repair. It lies beside the data until
   * it is swapped in. A failure leaves nothing of it.
   *
   * @param progress is run at each piece
   */
  public static void fetch(Pieces pieces, DataFolder data, Fencing own, Runnable progress)
      throws IOException {
    // A shard is short of a copy meanwhile, so this may take all that the disk spares.
    Room room = DiskRoom.forWorkIn(data.root());
    try (var unused = DiskBudget.node().owe(() -> 0.5)) {
      var receiver = new Receiver(data.prepare(), DiskBudget.node()::draw, room);
      for (BackupPiece piece = pieces.next(); piece != null; piece = pieces.next()) {
        awaitFences(own, piece.getFencePosition());
        receiver.receive(piece);
        progress.run();
      }
    } catch (IOException | RuntimeException e) {
      // No sweep or purge would reach the rows of half a backup.
      data.tidy();
      throw e;
    } finally {
      room.release();
    }
  }

  /** The same, for a primary's backup. */
  public static void seed(
      Channel primary, Position from, DataFolder data, Fencing own, Runnable progress)
      throws IOException {
    fetch(Pieces.of(ReplicationGrpc.newBlockingStub(primary).seed(from)), data, own, progress);
  }

  /** A node that lacks a subject's reopening would sweep the new rows by the old tombstone. */
  private static void awaitFences(Fencing own, long position) throws IOException {
    long deadline = System.nanoTime() + FENCES_PATIENCE.toNanos();
    while (position > 0 && own.heldPosition() < position) {
      if (System.nanoTime() - deadline > 0) {
        throw new IOException(
            "The authority has yet to give this node the fences that its primary holds");
      }
      Uninterruptibles.sleepUninterruptibly(FENCES_POLL);
    }
  }

  /**
   * Writes pieces into a folder. It syncs as it goes, within the {@link DiskBudget} if the sender
   * allows.
   */
  static final class Receiver {
    private static final int BLOCK_BYTES = 4096;

    private final Path root;
    private final LongConsumer budget;
    private final Set<Path> unsynced = new HashSet<>();
    private final Room room;
    private long unsyncedBytes;
    private long totalBytes;
    private long receivedBytes;

    Receiver(Path root, LongConsumer budget, Room room) {
      this.room = room;
      this.budget = budget;
      this.root = root.normalize();
    }

    void receive(BackupPiece piece) throws IOException {
      Path path = root.resolve(piece.getPath()).normalize();
      if (!path.startsWith(root)) {
        throw new IOException("The other node sent a path outside its backup");
      }
      claimRest(piece);
      if (piece.getFolder()) {
        Files.createDirectories(path);
        return;
      }
      try (OutputStream out = Files.newOutputStream(path, CREATE, APPEND)) {
        piece.getBytes().writeTo(out);
      }
      unsynced.add(path);
      unsyncedBytes += Math.max(BLOCK_BYTES, piece.getBytes().size());
      if (unsyncedBytes >= DiskBudget.STEP_BYTES) {
        if (piece.getMayWait()) {
          budget.accept(unsyncedBytes);
        }
        Folders.sync(unsynced);
        unsynced.clear();
        unsyncedBytes = 0;
      }
    }

    /** So a folder that cannot fit fails at its first piece. */
    private void claimRest(BackupPiece piece) throws IOException {
      totalBytes =
          Math.max(totalBytes + piece.getFolderBytes(), receivedBytes + piece.getBytes().size());
      if (!room.claim(totalBytes - receivedBytes)) {
        throw Room.lacking(totalBytes, "fetch another copy's rows");
      }
      receivedBytes += piece.getBytes().size();
    }
  }
}
