package dev.cenotaph.system;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.properties.HasName.AndFullName.Predicates.fullNameMatching;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.ThreadLoop;
import java.io.File;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.NodeList;

class ModuleBoundariesTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.cenotaph");

  private static final String[] PARTICIPANT_INTERNALS =
      Stream.of("gate", "barrier", "audit", "saga", "maintenance", "calls")
          .map(name -> "dev.cenotaph.participant." + name)
          .toArray(String[]::new);

  @Test
  void anAppGetsOnlyTheClientAndTheProtocol() throws Exception {
    assertThat(broughtInBy("client"))
        .noneMatch(ModuleBoundariesTest::isServerLibrary)
        .filteredOn(name -> name.startsWith("cenotaph-"))
        .containsExactly("cenotaph-messages", "cenotaph-protocol");
  }

  @Test
  void aStoreTeamGetsNeitherRaftNorOurEngines() throws Exception {
    assertThat(broughtInBy("participant"))
        .noneMatch(ModuleBoundariesTest::isServerLibrary)
        .filteredOn(name -> name.startsWith("cenotaph-"))
        .containsExactly(
            "cenotaph-core", "cenotaph-messages", "cenotaph-protocol", "cenotaph-store-api");
  }

  @Test
  void whatAStoreImplementsNeedsOnlyTheCore() throws Exception {
    assertThat(broughtInBy("store-api"))
        .filteredOn(name -> !name.equals("cenotaph-core"))
        .containsExactlyElementsOf(broughtInBy("core"));
  }

  @Test
  void theParticipantsInternalsAreUsedByNoOtherModule() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.cenotaph.participant..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(PARTICIPANT_INTERNALS)
        .check(PRODUCT);
  }

  @Test
  void theAuthorityAndTheStoresShareOnlyTheirFoundations() throws Exception {
    assertThat(broughtInBy("authority")).doesNotContain("cenotaph-participant");
    assertThat(broughtInBy("store")).doesNotContain("cenotaph-authority", "ratis-server");
  }

  @Test
  void ratisStaysBehindTheReplicationPackage() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.cenotaph.authority.replication..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.ratis..")
        .check(PRODUCT);
  }

  @Test
  void protocolLogicHasNoClockThreadFileOrNetworkOfItsOwn() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "dev.cenotaph.participant",
            "dev.cenotaph.authority.service",
            "dev.cenotaph.authority.witness",
            "dev.cenotaph.authority.barriers")
        .or()
        .resideInAnyPackage(PARTICIPANT_INTERNALS)
        .and()
        .haveNameNotMatching(".*\\.(LiveNode|LiveParticipant|LiveSpool)(\\$.*)?")
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAnyPackage("io.grpc..", "java.nio.file..", "java.net..")
                .or(JavaClass.Predicates.belongToAnyOf(Thread.class, Random.class)))
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(PRODUCT);
  }

  /** The simulation runs these packages as they are, so it must control all that they touch. */
  @Test
  void theWriteLogAndReplicationHaveNoClockThreadChanceFileOrNetworkOfTheirOwn() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "dev.cenotaph.store.log", "dev.cenotaph.store.replication", "dev.cenotaph.store.copies")
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAnyPackage(
                    "io.grpc..",
                    "java.net..",
                    "java.nio.file..",
                    "java.nio.channels..",
                    "java.util.concurrent.locks..",
                    "dev.cenotaph.store.data",
                    "dev.cenotaph.store.writable",
                    "dev.cenotaph.store.replica")
                .or(JavaClass.Predicates.assignableTo(Random.class))
                .or(
                    JavaClass.Predicates.belongToAnyOf(
                        Thread.class,
                        ThreadLoop.class,
                        Executors.class,
                        Uninterruptibles.class,
                        UUID.class,
                        Instant.class,
                        File.class,
                        FolderDisk.class,
                        DurableFiles.class,
                        Fatal.class)))
        .orShould()
        .callMethodWhere(
            target(nameMatching("nanoTime|currentTimeMillis|orTimeout|completeOnTimeout")))
        .check(PRODUCT);
    // The copies pass futures between their loops, and name the loop each time.
    noClasses()
        .that()
        .resideInAnyPackage("dev.cenotaph.store.log", "dev.cenotaph.store.replication")
        .should()
        .callMethodWhere(target(nameMatching("\\w+Async")))
        .check(PRODUCT);
    noClasses()
        .that()
        .resideInAPackage("dev.cenotaph.store.copies")
        .should()
        .callMethodWhere(target(fullNameMatching(".*\\.\\w+Async\\((?!.*\\.Executor\\)).*")))
        .orShould()
        .callMethodWhere(target(nameMatching("commonPool|defaultExecutor|delayedExecutor")))
        .check(PRODUCT);
  }

  private static boolean isServerLibrary(String artifact) {
    return artifact.matches("(ratis|rocksdb|lucene|javalin|logback).*");
  }

  /** The artifacts that a module's users get with it, following this project's own modules. */
  private static Set<String> broughtInBy(String module) throws Exception {
    Set<String> artifacts = new TreeSet<>();
    for (String artifact :
        select(pomOf(module), "/project/dependencies/dependency[not(scope='test')]/artifactId")) {
      artifacts.add(artifact);
      if (artifact.startsWith("cenotaph-")) {
        artifacts.addAll(broughtInBy(artifact.substring("cenotaph-".length())));
      }
    }
    return artifacts;
  }

  private static File pomOf(String module) throws Exception {
    for (String folder : select(new File("../../pom.xml"), "/project/modules/module")) {
      File pom = new File("../../" + folder + "/pom.xml");
      if (select(pom, "/project/artifactId").contains("cenotaph-" + module)) {
        return pom;
      }
    }
    throw new AssertionError("No module is named " + module);
  }

  private static List<String> select(File pom, String path) throws Exception {
    NodeList found =
        (NodeList)
            XPathFactory.newInstance()
                .newXPath()
                .evaluate(
                    path,
                    DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(pom),
                    XPathConstants.NODESET);
    return IntStream.range(0, found.getLength())
        .mapToObj(i -> found.item(i).getTextContent())
        .toList();
  }
}
