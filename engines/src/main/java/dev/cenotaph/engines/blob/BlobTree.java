package dev.cenotaph.engines.blob;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.MoreFiles;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.protocol.Ids;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** The layout of a blob store: {@code BUCKET/SUBJECT/BLOB}, beside a file that names the format. */
record BlobTree(Path root) {
  static final int BUCKETS = 64;

  private static final String FORMAT_FILE = "format";
  private static final byte[] FORMAT = "cenotaph blobs 1\n".getBytes(US_ASCII);

  static BlobTree open(Path root) throws IOException {
    BlobTree tree = new BlobTree(root);
    Path format = root.resolve(FORMAT_FILE);
    if (!Files.exists(format)) {
      DurableFiles.createFolder(root);
      for (int i = 0; i < BUCKETS; i++) {
        Files.createDirectories(tree.bucket(i));
      }
      DurableFiles.sync(root);
      DurableFiles.replace(format, FORMAT);
    } else if (!Arrays.equals(Files.readAllBytes(format), FORMAT)) {
      throw new IOException(format + " names a format that this release cannot read");
    }
    return tree;
  }

  static int bucketOf(String subject) {
    return Ids.shard(subject, BUCKETS);
  }

  Path bucket(int number) {
    return root.resolve(Integer.toString(number));
  }

  Path folderOf(String subject) {
    return folderIn(bucketOf(subject), subject);
  }

  Path folderIn(int bucket, String subject) {
    return bucket(bucket).resolve(BlobName.encode(subject));
  }

  /** True only if the subject surely has no folder; a failure to look is not absence. */
  boolean lacks(String subject) {
    return Files.notExists(folderOf(subject));
  }

  /** Where a blob is written before it gets its name. */
  Path draft() {
    return root.resolve("draft");
  }

  /** In ascending order. */
  List<String> subjectsIn(int bucket) throws IOException {
    return MoreFiles.listFiles(bucket(bucket)).stream()
        .map(folder -> BlobName.decode(String.valueOf(folder.getFileName())))
        .sorted()
        .toList();
  }

  /** Asks the file system for some of a folder's blobs, in no order. */
  static List<BlobName> find(Path folder, Predicate<BlobName> wanted, int limit)
      throws IOException {
    List<BlobName> found = new ArrayList<>();
    visit(
        folder,
        name -> {
          if (wanted.test(name)) {
            found.add(name);
          }
          return found.size() < limit;
        });
    return found;
  }

  /** Shows a folder's blobs to the visitor until it returns false. */
  static void visit(Path folder, Predicate<BlobName> visitor) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        if (!visitor.test(BlobName.of(file))) {
          return;
        }
      }
    } catch (NoSuchFileException e) {
      // A subject with no blobs has no folder.
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  List<BlobName> all(String subject) throws IOException {
    return find(folderOf(subject), name -> true, Integer.MAX_VALUE);
  }
}
