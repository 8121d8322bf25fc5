package dev.cenotaph.hub.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.KnownBug;
import dev.cenotaph.hub.connector.ObjectStore.Folder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists, exports and patrols, and what a server hides from them. */
class BucketListingTest extends BucketFixture {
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
    assertThat(bucket.removeThrough(List.of(first("ann")), 100)).containsExactly(1L);
  }

  /** Beside a listed object, such a folder leaves no sign. */
  @Test
  void whatAnExportCannotSeeStillFailsTheSweep() throws Exception {
    Bucket bucket = create(false);
    server.plant(name, "people/ann/scan", "x");
    server.plant(name, "people/ann/deed.versions/1", "x");
    assertThat(exported(bucket, "ann")).contains("ann/scan");
    KnownBug.expectedToFail(
        "objects-11", () -> assertThat(exported(bucket, "ann")).contains("ann/deed.versions/1"));

    assertThatIOException()
        .isThrownBy(() -> bucket.removeThrough(List.of(first("ann")), 100))
        .withMessageContaining("does not list");
    assertThat(bucket.countThrough(List.of(first("ann")))).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFolderThatDeletionsEmptiedFailsNoExport(boolean versioned) throws Exception {
    Bucket bucket = create(versioned);
    server.plant(name, "people/ann/old/scan", "x");
    server.plant(name, "people/bo/old/scan", "x");
    server.plant(name, "people/cy/scan", "x");

    bucket.delete(first("ann"), "old/scan");
    server.raw.deleteObject(ask -> ask.bucket(name).key("people/bo/old/scan"));

    assertThat(exported(bucket, "ann")).isEmpty();
    assertThat(exported(bucket, "bo")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExportFailsOnAFolderThatTheServerWillNotList(boolean versioned) throws Exception {
    Bucket bucket = create(versioned);
    for (String key :
        List.of(
            "ann/.uploads/1",
            "bo/deed.versions/1",
            "cy/a/scan",
            "cy/a/.uploads/1",
            "di/scan",
            "di/a/deed.versions/1")) {
      server.plant(name, "people/" + key, "x");
    }

    for (String subject : List.of("ann", "bo", "cy", "di")) {
      assertThatIOException()
          .as(subject)
          .isThrownBy(() -> exported(bucket, subject))
          .withMessageContaining("Rename");
    }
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
}
