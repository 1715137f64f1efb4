package io.loglake.integration;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Maven lets a module use its dependencies' dependencies; these rules say which it may. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.loglake");

  private static String[] getPackages(String modules) {
    return Arrays.stream(modules.split(" "))
        .map(module -> "io.loglake." + module + "..")
        .toArray(String[]::new);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = ':',
      textBlock =
          """
      core:       core
      workload:   core
      rpc:        core
      format:     core
      engine:     core
      blob:       core rpc
      s3:         core
      catalog:    core rpc
      cache:      core format
      scan:       core format cache engine
      slices:     core rpc format
      ingest:     core rpc format catalog slices
      kafka:      core rpc catalog ingest
      writer:     core rpc catalog slices ingest
      importer:   core format catalog ingest
      compaction: core rpc blob format catalog
      iceberg:    core format catalog
      query:      core rpc catalog engine scan slices
      sql:        core rpc format catalog engine
      server:     core rpc blob catalog ingest kafka writer compaction engine query sql iceberg s3
      """)
  void moduleUsesOnlyItsAllowedModules(String module, String allowedModules) {
    DescribedPredicate<JavaClass> isForbidden =
        JavaClass.Predicates.resideInAPackage("io.loglake..")
            .and(
                JavaClass.Predicates.resideOutsideOfPackages(
                    getPackages(module + " " + allowedModules)));

    noClasses()
        .that()
        .resideInAnyPackage(getPackages(module))
        .should()
        .dependOnClassesThat(isForbidden)
        .allowEmptyShould(true)
        .check(CLASSES);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = ':',
      textBlock =
          """
      org.apache.calcite:   sql
      org.apache.ratis:     catalog
      org.apache.iceberg:   iceberg
      org.apache.kafka:     ingest kafka writer importer server bench cli
      kafka:                kafka
      scala:                kafka
      io.netty:             rpc server
      ch.qos.logback:       server
      org.duckdb:           bench
      jdk.incubator.vector: format ingest engine cache scan
      """)
  void libraryStaysInItsModules(String libraryPackage, String modules) {
    noClasses()
        .that()
        .resideOutsideOfPackages(getPackages(modules))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(libraryPackage + "..")
        .check(CLASSES);
  }

  @Test
  void modulesHaveNoCycle() {
    slices().matching("io.loglake.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void servicesLogInsteadOfPrinting() {
    noClasses()
        .that()
        .resideOutsideOfPackages(getPackages("cli bench server"))
        .should()
        .accessField(System.class, "out")
        .orShould()
        .accessField(System.class, "err")
        .check(CLASSES);
  }
}
