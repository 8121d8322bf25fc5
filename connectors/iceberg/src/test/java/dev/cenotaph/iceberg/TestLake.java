package dev.cenotaph.iceberg;

import com.google.common.io.Closer;
import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.hub.s3.S3Access;
import dev.cenotaph.iceberg.files.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.hadoop.HadoopFileIO;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** A catalog, its storage and a fence log. Tests reach the files through Iceberg's own classes. */
final class TestLake implements AutoCloseable {
  static final LakeSettings.Columns COLUMNS = new LakeSettings.Columns("customer", "generation");
  private static final Configuration HADOOP = new Configuration();

  static {
    // Otherwise Hadoop starts a chmod process for each file.
    HADOOP.setClass("fs.file.impl", PlainFiles.class, org.apache.hadoop.fs.FileSystem.class);
  }

  public static final class PlainFiles extends org.apache.hadoop.fs.RawLocalFileSystem {
    @Override
    public void setPermission(
        org.apache.hadoop.fs.Path path, org.apache.hadoop.fs.permission.FsPermission rights) {}
  }

  final TestCatalog catalog;
  final SupportsPrefixOperations io;
  final List<String> log = new CopyOnWriteArrayList<>();
  final AtomicInteger asked = new AtomicInteger();
  final AtomicInteger confirmed = new AtomicInteger();
  final Map<String, LakeSettings.Columns> covered = new HashMap<>();
  Set<String> calledOld = Set.of();
  Long keepSnapshotsS = 0L;
  private final S3Access s3;
  private final String folder;
  private final Closer hubs = Closer.create();

  TestLake(Path folder) throws IOException {
    this("file:" + folder, new HadoopFileIO(HADOOP), null, folder.toString());
  }

  TestLake(String warehouse, SupportsPrefixOperations io, S3Access s3, String folder)
      throws IOException {
    this.io = io;
    this.s3 = s3;
    this.folder = folder;
    catalog = new TestCatalog(warehouse, io);
  }

  LakeSettings settings() {
    return new LakeSettings(
        catalog.url(), TestCatalog.TOKEN, null, null, s3, folder, covered, null, keepSnapshotsS);
  }

  /** Erases each subject, or reopens one who is erased. */
  void fence(String... subjects) {
    log.addAll(List.of(subjects));
  }

  Fences fences() {
    return new TestFences(List.copyOf(log), calledOld);
  }

  TestHub hub() {
    return hub(storage -> storage);
  }

  synchronized TestHub hub(UnaryOperator<Storage> meddling) {
    TestHub hub = new TestHub(this, settings(), meddling.apply(settings().openStorage()));
    hubs.register(hub::close);
    return hub;
  }

  @Override
  public void close() throws IOException {
    hubs.close();
    catalog.close();
  }
}
