package dev.cenotaph.store.data;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.store.v1.BackupPiece;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Carries a backup's files from one node to another, in pieces. */
public final class FolderTransfer {
  private static final int PIECE_BYTES = 512 << 10;

  private FolderTransfer() {}

  public static void send(Path root, Consumer<BackupPiece> out) throws IOException {
    for (Path path : FileTrees.walk(root)) {
      var piece = BackupPiece.newBuilder().setPath(root.relativize(path).toString());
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

  public static void receive(Path root, BackupPiece piece) throws IOException {
    Path path = root.resolve(piece.getPath()).normalize();
    if (!path.startsWith(root.normalize())) {
      throw new IOException("The other node sent a path outside its backup");
    }
    if (piece.getFolder()) {
      Files.createDirectories(path);
    } else {
      try (OutputStream out = Files.newOutputStream(path, CREATE, APPEND)) {
        piece.getBytes().writeTo(out);
      }
    }
  }
}
