package dev.cenotaph.iceberg;

import com.google.common.base.Throwables;
import dev.cenotaph.iceberg.files.TableFiles;
import dev.cenotaph.iceberg.files.Uncovered;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.exceptions.RESTException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.exception.SdkServiceException;

/** Words for what went wrong. A library's own may quote a path or a value, so they are not used. */
final class Failures {
  private static final Logger LOG = LoggerFactory.getLogger(Failures.class);
  private static final int FRAMES_LOGGED = 12;

  private Failures() {}

  static String explain(Throwable failure) {
    List<Throwable> causes = Throwables.getCausalChain(failure);
    return causes.stream()
        .flatMap(cause -> known(cause).stream())
        .findFirst()
        .orElse(
            "the work failed with "
                + Throwables.getRootCause(failure).getClass().getSimpleName()
                + ". Check the table's files and the space for them. The hub's log says where");
  }

  /** Whether the catalog or the storage showed nothing, as opposed to something that is wrong. */
  static boolean isOutage(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof RESTException
                    || cause instanceof NoSuchTableException
                    || cause instanceof NoSuchNamespaceException
                    || cause instanceof CommitFailedException
                    || cause instanceof CommitStateUnknownException
                    || cause instanceof SdkException
                    || cause instanceof SocketException
                    || cause instanceof InterruptedIOException);
  }

  private static Optional<String> known(Throwable cause) {
    String text = null;
    if (cause instanceof Uncovered) {
      text = cause.getMessage();
    } else if (cause instanceof NoSuchTableException || cause instanceof NoSuchNamespaceException) {
      text = "the catalog has no such table. If it was renamed or dropped, mend the settings";
    } else if (cause instanceof NotAuthorizedException || cause instanceof ForbiddenException) {
      text = "the catalog refused the token. It must be current, and may load and update the table";
    } else if (cause instanceof CommitStateUnknownException) {
      text = "the catalog did not say whether a commit landed. The hub will look again";
    } else if (cause instanceof CommitFailedException) {
      text = "other writers defeated every attempt to commit. The hub will try again";
    } else if (cause instanceof RESTException) {
      text = "the catalog could not be reached, or refused a call. Check its address and its log";
    } else if (cause instanceof SdkServiceException s3) {
      text =
          "the S3 server answered "
              + s3.statusCode()
              + ". Check the bucket, the keys and their rights";
    } else if (cause instanceof SdkException) {
      text = "the S3 server could not be reached. Check its endpoint";
    } else if (cause instanceof NoSuchFileException missing) {
      text =
          "its file "
              + TableFiles.nameOf(String.valueOf(missing.getFile()))
              + " is missing. Check that the hub has the table's storage, or restore the file";
    } else if (cause instanceof AccessDeniedException) {
      text = "the hub's user must be able to read, add and delete files in its folder";
    } else if (cause instanceof UnsatisfiedLinkError) {
      text =
          "a codec could not be loaded. The hub's install folder must be whole, and must not be noexec";
    } else if (cause instanceof OutOfMemoryError) {
      text = "the hub ran out of memory. Give it a larger heap";
    }
    return Optional.ofNullable(text);
  }

  static void log(String store, String table, Throwable failure) {
    Throwable root = Throwables.getRootCause(failure);
    LOG.warn(
        "{} of {}: {}{}",
        table,
        store,
        explain(failure),
        root instanceof Uncovered
            ? ""
            : " ("
                + root.getClass().getName()
                + " at "
                + Arrays.stream(root.getStackTrace()).limit(FRAMES_LOGGED).toList()
                + ")");
  }
}
