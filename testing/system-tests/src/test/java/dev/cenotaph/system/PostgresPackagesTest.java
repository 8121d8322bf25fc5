package dev.cenotaph.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

class PostgresPackagesTest {
  private static final JavaClasses CONNECTOR =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("dev.cenotaph.postgres");

  @Test
  void thePackagesHaveNoCycle() {
    slices().matching("dev.cenotaph.postgres.(*)..").should().beFreeOfCycles().check(CONNECTOR);
  }

  @Test
  void theModelTalksToNoServer() {
    noClasses()
        .that()
        .resideInAPackage("..postgres.model")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("java.sql..")
        .check(CONNECTOR);
  }

  @Test
  void everyClassIsInAPackageOfAtMost35() {
    assertThat(
            CONNECTOR.stream()
                .filter(JavaClass::isTopLevelClass)
                .collect(groupingBy(JavaClass::getPackageName, counting())))
        .containsKeys("dev.cenotaph.postgres.model", "dev.cenotaph.postgres.attach")
        .doesNotContainKey("dev.cenotaph.postgres")
        .allSatisfy((name, classes) -> assertThat(classes).as(name).isLessThanOrEqualTo(35));
  }
}
