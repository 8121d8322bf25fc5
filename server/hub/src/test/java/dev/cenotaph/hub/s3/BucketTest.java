package dev.cenotaph.hub.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.ObjectStore.Folder;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.StoreLevel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;

/** The connector against a real SeaweedFS, in buckets with and without versions. */
class BucketTest {
  private static final byte[] VALUE = "personal".getBytes(UTF_8);
  private static final AtomicInteger BUCKETS = new AtomicInteger();
  private static final S3Connector CONNECTOR = new S3Connector();

  @AutoClose private static TestS3 server;

  private final String name = "bucket-" + BUCKETS.incrementAndGet();

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    server = new TestS3(folder);
  }

  static Bucket open(BucketSettings settings, StoreLevel level) throws IOException {
    return (Bucket) CONNECTOR.open(Json.MAPPER.writeValueAsBytes(settings), level);
  }

  private Bucket create(boolean versioned) throws IOException {
    return open(server.createBucket(name, versioned), StoreLevel.FENCED);
  }

  private static Folder first(String subject) {
    return new Folder(subject, 1);
  }

  private static void store(Bucket bucket, Folder folder, String object) throws StoreFailure {
    assertThat(TestS3.fill(bucket.reserve(folder, object), VALUE))
        .as(folder + object)
        .isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlaceholderIsHiddenAndAFillAfterTheSweepFails(boolean versioned) throws Exception {
    Bucket bucket = create(versioned);
    store(bucket, first("ann"), "stored");
    ObjectStore.Upload fresh = bucket.reserve(first("ann"), "fresh");
    ObjectStore.Upload again = bucket.reserve(first("ann"), "stored");
    assertThat(bucket.names(first("ann"), "").items()).containsExactly("stored");
    assertThat(bucket.tag(first("ann"), "fresh")).isEmpty();
    assertThat(exported(bucket, "ann")).containsExactly("ann/stored");

    bucket.removeThrough(List.of(first("ann")), 100);

    assertThat(TestS3.fill(fresh, VALUE)).isEqualTo(412);
    assertThat(TestS3.fill(again, VALUE)).isEqualTo(412);
    assertThat(server.keys(name, "")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idsThatLookAlikeKeepTheirObjectsApart(boolean versioned) throws Exception {
    Bucket bucket = create(versioned);
    List<String> ids =
        List.of(
            "a",
            "A",
            "ab",
            "a/b",
            "a%2Fb",
            "a@3",
            "a@b.example",
            "a\\b",
            ".",
            "..",
            "a.versions",
            ".uploads",
            "a+b",
            "a?b#c&d",
            "<'\"$*>");
    Map<String, String> tags = new HashMap<>();
    for (String id : ids) {
      store(bucket, first(id), "file");
      store(bucket, new Folder(id, 3), "file");
      tags.put(id, bucket.tag(new Folder(id, 3), "file").orElseThrow());
    }
    assertThat(bucket.folders("").items())
        .hasSize(2 * ids.size())
        .map(Folder::subject)
        .hasSameElementsAs(ids);

    for (String id : ids) {
      try (var body =
          bucket.open(new Folder(id, 3), "file", tags.get(id), null).orElseThrow().body()) {
        assertThat(body).as(id).hasBinaryContent(VALUE);
      }
      assertThat(bucket.removeThrough(List.of(new Folder(id, 3)), 100))
          .as(id)
          .containsExactly(versioned ? 4L : 2L);
      assertThat(bucket.open(new Folder(id, 3), "file", tags.get(id), null)).as(id).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesStayAsTheyAreAndEachIsSwept(boolean versioned) throws Exception {
    Bucket bucket = create(versioned);
    List<String> names = List.of("a", "ab", "Zoë's 100% +1.pdf", "2027/q?.txt", ".hidden");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> bucket.reserve(first("ann"), "2027/q?.txt"));
    server.plant(name, "people/ann/2027/q?.txt", "from before the bucket joined");
    for (String object : names) {
      store(bucket, first("ann"), object);
    }
    assertThat(bucket.names(first("ann"), "").items()).containsExactlyInAnyOrderElementsOf(names);

    bucket.delete(first("ann"), "a");
    assertThat(server.keys(name, "")).doesNotContain("people/ann/a").contains("people/ann/ab");

    bucket.removeThrough(List.of(first("ann")), 100);
    for (String object : names) {
      assertThat(bucket.tag(first("ann"), object)).as(object).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "/a",
        "a/",
        "a//b",
        "../bo/a",
        ".",
        "..\\bo",
        "a\nb",
        "a.versions/b",
        ".uploads"
      })
  void aNameThatCouldLeaveItsFolderIsRefused(String object) throws Exception {
    Bucket bucket = open(TestS3.settings(name, server.port), StoreLevel.FENCED);

    assertThatIllegalArgumentException().isThrownBy(() -> bucket.reserve(first("ann"), object));
    assertThatIllegalArgumentException().isThrownBy(() -> bucket.tag(first("ann"), object));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateSweepSparesLaterGenerations(boolean versioned) throws Exception {
    Bucket bucket = create(versioned);
    for (long generation : List.of(1L, 3L, 11L)) {
      store(bucket, new Folder("ann", generation), "file");
    }
    assertThat(exported(bucket, "ann")).containsExactly("ann@11/file");
    assertThat(exported(open(TestS3.settings(name, server.port), StoreLevel.COUNTED), "ann"))
        .containsExactly("ann/file", "ann@3/file", "ann@11/file");

    bucket.removeThrough(List.of(new Folder("ann", 3)), 100);

    assertThat(server.keys(name, "")).containsOnly("people/ann@11/file");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeSubjectIsListedAndSweptInPages(boolean versioned) throws Exception {
    Bucket bucket = create(versioned);
    List<String> names =
        IntStream.range(0, 1100)
            .mapToObj(i -> i % 3 + "/" + i / 6 + (i % 6 < 3 ? "" : "-b"))
            .toList();
    names.parallelStream().forEach(object -> server.plant(name, "people/big/" + object, ""));
    server.plant(name, "people/zoe/file", "z");
    server.plant(name, "people-too/big/file", "z");

    assertThat(bucket.count(List.of("big")).get(0).rows()).isEqualTo(1100);
    assertThat(all(cursor -> bucket.names(first("big"), cursor)))
        .containsExactlyInAnyOrderElementsOf(names);
    assertThat(exported(bucket, "big")).hasSize(1100).doesNotHaveDuplicates();
    assertThat(all(bucket::folders)).containsOnly(first("big"), first("zoe"));

    for (int left = 1100; left > 0; left -= 128) {
      assertThat(bucket.removeThrough(List.of(first("big")), 128))
          .containsExactly(Math.min(128L, left));
    }
    assertThat(server.keys(name, "")).containsOnly("people/zoe/file", "people-too/big/file");
  }

  @Test
  void aNameThatBeginsAThousandOthersIsStillDeleted() throws Exception {
    Bucket bucket = create(true);
    IntStream.range(0, 1010).parallel().forEach(i -> server.plant(name, "people/ann/a-" + i, ""));
    server.plant(name, "people/ann/a", "");

    bucket.delete(first("ann"), "a");

    assertThat(bucket.tag(first("ann"), "a")).isEmpty();
    assertThat(bucket.tag(first("ann"), "a-7")).isPresent();
  }

  @Test
  void anObjectUnderLockFailsTheSweepAndIsStillCounted() throws Exception {
    server.raw.createBucket(ask -> ask.bucket(name).objectLockEnabledForBucket(true));
    server.raw.putObject(
        ask -> ask.bucket(name).key("people/ann/deed").objectLockLegalHoldStatus("ON"),
        RequestBody.fromString("x"));
    Bucket bucket = open(TestS3.settings(name, server.port), StoreLevel.FENCED);

    assertThatIOException()
        .isThrownBy(() -> bucket.removeThrough(List.of(first("ann")), 100))
        .withMessageContaining("Object Lock")
        .withMessageNotContaining("deed");
    assertThat(bucket.countThrough(List.of(first("ann")))).containsExactly(1L);
  }

  @Test
  void aWrongBucketOrSecretIsNeverTakenForZeroObjects() throws Exception {
    BucketSettings right = server.createBucket(name, false);
    Bucket missing = open(TestS3.settings("mistyped", server.port), StoreLevel.FENCED);
    Bucket locked =
        open(
            new BucketSettings(
                right.endpoint(),
                right.region(),
                name,
                "",
                right.accessKey(),
                "wrong",
                null,
                null,
                null),
            StoreLevel.FENCED);

    assertThatIOException().isThrownBy(missing::check).withMessageContaining("bucket's name");
    assertThatIOException().isThrownBy(() -> missing.reserve(first("ann"), "file"));
    assertThatIOException().isThrownBy(() -> missing.count(List.of("ann")));
    assertThatIOException()
        .isThrownBy(() -> locked.count(List.of("ann")))
        .withMessageContaining("403");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void objectsThatOneListingHidesAreSweptAndThoseThatBothHideFailTheSweep(boolean versioned)
      throws Exception {
    Bucket bucket = create(versioned);
    List<String> hidden =
        List.of("photo", "photo/thumb", ".uploads.json", ".uploads2/a", "\033c", "\uFFFEd");
    hidden.forEach(object -> server.plant(name, "people/ann/" + object, "x"));
    server.plant(name, "people/bo/deed.versions/1", "x");

    bucket.removeThrough(List.of(first("ann")), 100);
    assertThatIOException()
        .isThrownBy(() -> bucket.removeThrough(List.of(first("bo")), 100))
        .withMessageContaining("does not list");

    assertThat(bucket.countThrough(List.of(first("ann"), first("bo")))).containsExactly(0L, 1L);
    for (String object : hidden) {
      assertThatThrownBy(
              () -> server.raw.headObject(ask -> ask.bucket(name).key("people/ann/" + object)))
          .hasMessageContaining("404");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNameThatTheServerCannotKeepIsRefusedAndAFolderIsNoObject(boolean versioned)
      throws Exception {
    Bucket bucket = create(versioned);
    server.plant(name, "people/ann/scans/1", "x");
    for (String object : List.of(".uploads.json", "\uFFFEd", "x".repeat(274), "scans")) {
      assertThatIllegalArgumentException()
          .as(object)
          .isThrownBy(() -> bucket.reserve(first("ann"), object));
    }

    assertThat(bucket.tag(first("ann"), "scans")).isEmpty();
    bucket.delete(first("ann"), "scans");
    assertThat(server.keys(name, "people/ann/")).containsExactly("people/ann/scans/1");
  }

  @Test
  void anExportHasObjectsThatNoListingShows() throws Exception {
    Bucket bucket = create(false);
    server.plant(name, "people/ann/deed.versions/1", "x");

    List<String> keys = exported(bucket, "ann");
    KnownBug.expectedToFail("buckets-17", () -> assertThat(keys).isNotEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExportFailsOnAFolderThatTheServerWillNotList(boolean versioned) throws Exception {
    Bucket bucket = create(versioned);
    server.plant(name, "people/ann/.uploads/1", "x");

    assertThatIOException()
        .isThrownBy(() -> exported(bucket, "ann"))
        .withMessageContaining("Rename");
  }

  @Test
  void aCursorServesOnlyItsOwnSubject() throws Exception {
    Bucket bucket = create(false);
    IntStream.range(0, 258).parallel().forEach(i -> server.plant(name, "people/ann/" + i, ""));
    String cursor = bucket.names(first("ann"), "").next();

    assertThatIllegalArgumentException().isThrownBy(() -> bucket.names(first("zoe"), cursor));
    assertThatIOException().isThrownBy(() -> bucket.names(first("zoe"), "/people/zoe/" + cursor));
    assertThat(bucket.names(first("zoe"), cursor.replaceFirst("ann", "zoe")).items()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHubOfTheEarlierReleaseCanPassACursorToTheServer(boolean versioned) throws Exception {
    Bucket bucket = create(versioned);
    IntStream.range(100, 358).parallel().forEach(i -> server.plant(name, "people/ann/" + i, ""));
    String cursor = bucket.names(first("ann"), "").next();

    assertThat(
            server
                .raw
                .listObjectsV2(
                    ask -> ask.bucket(name).prefix("people/ann/").continuationToken(cursor))
                .contents())
        .map(one -> one.key())
        .endsWith("people/ann/356", "people/ann/357");
  }

  @Test
  void suchAHubRepeatsNoNameOfAVersionedBucket() throws Exception {
    Bucket bucket = create(true);
    server.plant(name, "people/ann/355-walked-before-355", "");
    IntStream.range(100, 358).parallel().forEach(i -> server.plant(name, "people/ann/" + i, ""));
    String cursor = bucket.names(first("ann"), "").next();
    var rest =
        server
            .raw
            .listObjectsV2(ask -> ask.bucket(name).prefix("people/ann/").continuationToken(cursor))
            .contents();
    var wanted = all(next -> bucket.names(first("ann"), next.isEmpty() ? cursor : next));

    assertThat(wanted).containsExactly("356", "357");
    assertThat(rest).map(one -> one.key()).containsExactly("people/ann/356", "people/ann/357");
    assertThat(all(next -> bucket.names(first("ann"), next))).hasSize(259).doesNotHaveDuplicates();
  }

  @Test
  void deletedObjectsCutNoListShort() throws Exception {
    Bucket bucket = create(true);
    IntStream.range(100, 400).parallel().forEach(i -> server.plant(name, "people/ann/" + i, ""));
    IntStream.range(100, 105)
        .forEach(i -> server.raw.deleteObject(ask -> ask.bucket(name).key("people/ann/" + i)));

    assertThat(exported(bucket, "ann")).hasSize(295).doesNotHaveDuplicates();
    assertThat(all(cursor -> bucket.names(first("ann"), cursor)))
        .hasSize(295)
        .doesNotHaveDuplicates();
  }

  @Test
  void aDefaultRetentionIsRefusedBeforeAnythingIsWritten() throws Exception {
    server.raw.createBucket(ask -> ask.bucket(name).objectLockEnabledForBucket(true));
    server.raw.putObjectLockConfiguration(
        ask ->
            ask.bucket(name)
                .objectLockConfiguration(
                    lock ->
                        lock.objectLockEnabled("Enabled")
                            .rule(
                                rule ->
                                    rule.defaultRetention(
                                        kept -> kept.mode("COMPLIANCE").days(1)))));

    assertThatIOException()
        .isThrownBy(open(TestS3.settings(name, server.port), StoreLevel.FENCED)::check)
        .withMessageContaining("default retention");
    assertThat(server.keys(name, "")).isEmpty();
  }

  @Test
  void aCountedBucketDeletesFromAnErasedFolderButNeverServesIt() throws Exception {
    Bucket bucket = open(server.createBucket(name, false), StoreLevel.COUNTED);
    Folder third = new Folder("ann", 3);
    List.of("ann/scan", "ann/both", "ann@3/both")
        .forEach(key -> server.plant(name, "people/" + key, "x"));

    assertThat(all(cursor -> bucket.names(third, cursor))).containsExactly("both");
    assertThat(bucket.tag(third, "scan")).isEmpty();
    assertThat(bucket.tag(third, "both")).isPresent();
    assertThatIllegalArgumentException().isThrownBy(() -> bucket.names(third, "ann/"));
    bucket.delete(third, "both");
    assertThat(exported(bucket, "ann")).containsExactly("ann/scan");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDownloadNeverGivesALaterPlaceholder(boolean versioned) throws Exception {
    Bucket bucket = create(versioned);
    store(bucket, first("ann"), "avatar");
    String tag = bucket.tag(first("ann"), "avatar").orElseThrow();
    bucket.delete(first("ann"), "avatar");
    bucket.reserve(first("ann"), "avatar");

    assertThat(bucket.open(first("ann"), "avatar", tag, null)).isEmpty();
  }

  @Test
  void aWrongPrefixIsNotTakenForAnEmptyStore() throws Exception {
    server.createBucket(name, false);
    server.plant(name, "app/people/ann/scan", "x");
    Bucket mistyped = under("app/poeple", false);
    Bucket right = under("app/people", false);

    assertThatIOException().isThrownBy(mistyped::needs).withMessageContaining("Correct the prefix");
    assertThatIOException().isThrownBy(() -> mistyped.reserve(first("ann"), "file"));
    assertThatIOException().isThrownBy(mistyped::check).withMessageContaining("Correct the prefix");
    for (String tooShort : List.of("", "app")) {
      assertThatIOException()
          .isThrownBy(() -> under(tooShort, false).count(List.of("ann")))
          .withMessageContaining("deeper");
    }
    under("new", true).check();
    right.check();
    right.removeThrough(List.of(first("ann")), 100);
    server.plant(name, "logs/1", "x");
    right.check();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPrefixThatErasuresEmptiedStillWorksAfterARestart(boolean versioned) throws Exception {
    Bucket before = create(versioned);
    server.plant(name, "logo.png", "x");
    server.plant(name, "people/ann/scan", "x");
    before.check();
    before.removeThrough(List.of(first("ann")), 100);

    Bucket after = under("people", false);
    after.check();
    assertThat(after.folders("").items()).isEmpty();
    store(after, first("bob"), "file");
    assertThatIOException()
        .isThrownBy(under("poeple", false)::check)
        .withMessageContaining("Correct the prefix");
  }

  @Test
  void aCountedBucketRemembersAFolderThatOnlyItsSweepSaw() throws Exception {
    BucketSettings settings = server.createBucket(name, false);
    Bucket before = open(settings, StoreLevel.COUNTED);
    server.plant(name, "people/ann/scan", "x");
    before.removeThrough(List.of(first("ann")), 100);
    assertThat(before.needs()).isEmpty();
    server.plant(name, "logo.png", "x");

    assertThat(open(settings, StoreLevel.COUNTED).needs()).isEmpty();
  }

  @Test
  void aSubfolderThatIsNamedLikeAnotherSubjectDoesNotFailItsCount() throws Exception {
    Bucket bucket = create(false);
    server.plant(name, "people/12/invoices/7/a.pdf", "x");
    assertThat(bucket.countThrough(List.of(first("8")))).containsExactly(0L);
    assertThat(under("people", true).countThrough(List.of(first("7")))).containsExactly(0L);

    KnownBug.expectedToFail(
        "hubs-3",
        () ->
            assertThatCode(() -> bucket.countThrough(List.of(first("7"))))
                .doesNotThrowAnyException());
  }

  @Test
  void aSubjectThatIsNamedLikeAnotherStoresPrefixTakesNoneOfItsObjects() throws Exception {
    BucketSettings outer = server.createBucket(name, false);
    var other =
        new BucketSettings(
            "https://alias.invalid", null, name, "people/ann/files", "k", "s", null, null, null);
    List<ByteString> files =
        List.of(
            ByteString.copyFromUtf8("{\"url\": 1}"),
            ByteString.copyFrom(Json.MAPPER.writeValueAsBytes(other)));
    var bucket =
        (Bucket)
            CONNECTOR.open(Json.MAPPER.writeValueAsBytes(outer), StoreLevel.FENCED, () -> files);
    assertThat(bucket.removeThrough(List.of(first("ann")), 100)).containsExactly(0L);
    server.plant(name, "people/ann/files/bo/scan", "x");

    assertThatIOException()
        .isThrownBy(() -> bucket.removeThrough(List.of(first("ann")), 100))
        .withMessageContaining("overlap");
    assertThatIOException().isThrownBy(() -> exported(bucket, "ann"));
    assertThat(server.keys(name, "")).containsExactly("people/ann/files/bo/scan");
  }

  @Test
  void aFolderWithAnIdThatWasNotEncodedIsNotCountedAsZero() throws Exception {
    Bucket bucket = create(false);
    for (String id : List.of("50%", "shop/7", ".ann")) {
      assertThat(bucket.countThrough(List.of(first(id)))).containsExactly(0L);
      server.plant(name, "people/" + id + "/scan", "x");

      assertThatIOException()
          .isThrownBy(() -> bucket.countThrough(List.of(first(id))))
          .withMessageContaining("percent-encoding");
      assertThatIOException().isThrownBy(() -> under("people", true).count(List.of(id)));
      assertThatIOException().isThrownBy(() -> exported(bucket, id));
    }
    server.plant(name, "people/bo@3/scan", "x");
    assertThat(bucket.countThrough(List.of(first("bo@3"), first("..")))).containsOnly(0L);
  }

  @Test
  void aThousandAddressesThatBeginWithAnIdHideNoneOfItsFolders() throws Exception {
    Bucket bucket = create(false);
    IntStream.range(0, 1010)
        .parallel()
        .forEach(i -> server.plant(name, "people/info@1x" + i + "/a", "x"));
    server.plant(name, "people/info@3/a", "x");

    assertThat(exported(bucket, "info")).containsExactly("info@3/a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thePatrolSeesFoldersWhoseNamesBeginOthers(boolean versioned) throws Exception {
    Bucket bucket = create(versioned);
    IntStream.range(0, 1010).parallel().forEach(i -> server.plant(name, "people/a-1/" + i, "x"));
    List<String> ids = List.of("a", "a-1", "a-1-1", "a-1.x", "a-10", "a-2", "a0", "b");
    ids.forEach(id -> server.plant(name, "people/" + id + "/a", "x"));

    assertThat(all(bucket::folders)).map(Folder::subject).hasSameElementsAs(ids);
  }

  private Bucket under(String prefix, boolean vouchedFor) throws IOException {
    BucketSettings usual = TestS3.settings(name, server.port);
    return open(
        new BucketSettings(
            usual.endpoint(),
            null,
            name,
            prefix,
            usual.accessKey(),
            usual.secretKey(),
            vouchedFor,
            null,
            null),
        StoreLevel.FENCED);
  }

  private static List<String> exported(Bucket bucket, String subject) throws StoreFailure {
    return all(
        cursor -> {
          ReadableStore.Page page = bucket.export(subject, cursor).orElseThrow();
          return new ObjectStore.Listing<>(
              Lists.transform(page.items(), ReadableStore.Item::key), page.next());
        });
  }

  private static <T> List<T> all(SideBySide.Step<String, ObjectStore.Listing<T>> pages)
      throws StoreFailure {
    List<T> all = new ArrayList<>();
    String cursor = "";
    do {
      ObjectStore.Listing<T> page = pages.apply(cursor);
      all.addAll(page.items());
      cursor = page.next();
    } while (!cursor.isEmpty());
    return all;
  }
}
