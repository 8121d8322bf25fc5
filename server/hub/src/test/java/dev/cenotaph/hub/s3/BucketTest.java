package dev.cenotaph.hub.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.ObjectStore.Folder;
import dev.cenotaph.protocol.StoreLevel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;

/** Uploads, downloads and sweeps. */
class BucketTest extends BucketFixture {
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
      bucket.delete(first("ann"), object);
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
    assertThat(bucket.count(List.of("big"), 10).get(0).rows()).isEqualTo(10);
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
    assertThat(bucket.export("ann", "ann@5/").orElseThrow().items())
        .as("a folder that has gone since the last page")
        .isEmpty();
    assertThatIllegalArgumentException().isThrownBy(() -> bucket.export("ann", "bo/"));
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
}
