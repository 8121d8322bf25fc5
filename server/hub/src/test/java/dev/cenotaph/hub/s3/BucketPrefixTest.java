package dev.cenotaph.hub.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.StoreLevel;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether a prefix holds the subjects' folders. */
class BucketPrefixTest extends BucketFixture {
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

  @Test
  void aShortPrefixWithManyFoldersIsNotSweptCountedOrExported() throws Exception {
    server.createBucket(name, false);
    IntStream.range(10, 70)
        .parallel()
        .forEach(i -> server.plant(name, "app/" + i + "/10" + i + "/scan", "x"));
    Bucket tenants = under("app", false);

    for (ThrowingCallable call :
        List.<ThrowingCallable>of(
            () -> tenants.countThrough(List.of(first("1069"))),
            () -> exported(tenants, "1069"),
            () -> tenants.removeThrough(List.of(first("12")), 100))) {
      assertThatIOException().isThrownBy(call).withMessageContaining("prefix_is_right");
    }
    assertThat(tenants.count(List.of("12")).get(0).rows()).as("the preview").isEqualTo(1);
    assertThat(under("app", true).removeThrough(List.of(first("12")), 100)).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manySubjectsThatHubsHaveWrittenNeedNoWord(boolean versioned) throws Exception {
    Bucket bucket = create(versioned);
    bucket.check();
    for (int i = 0; i < 50; i++) {
      store(bucket, first("cus-" + i), "scan");
    }
    bucket.check();

    assertThat(bucket.removeThrough(List.of(first("cus-7")), 100).get(0)).isPositive();
    assertThat(bucket.countThrough(List.of(first("cus-7")))).containsExactly(0L);
  }

  @Test
  void manyFoldersOfFilesNeedNoWordUnlessOneHoldsFolders() throws Exception {
    server.createBucket(name, false);
    IntStream.range(10, 70)
        .parallel()
        .forEach(
            i ->
                server.plant(
                    name, "app/" + (char) ('a' + i / 10) + (char) ('a' + i % 10) + "/log", "x"));
    assertThat(under("app", false).countThrough(List.of(first("ann")))).containsExactly(0L);

    server.plant(name, "app/people/ann/scan", "x");

    assertThatIOException()
        .isThrownBy(() -> under("app", false).countThrough(List.of(first("ann"))))
        .withMessageContaining("deeper");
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
}
