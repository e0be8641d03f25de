package org.wuhollow.system;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LayeringTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("org.wuhollow");

  @ParameterizedTest
  @CsvSource({
    "protocol, ''",
    "core, protocol",
    "storage, protocol core",
    "transport, protocol core",
    "node, protocol core storage transport",
    "orderer, protocol core storage transport node",
    "consensus.raft, protocol core storage orderer",
    "consensus.bft, protocol core storage orderer",
    "contract, ''",
    "grain, contract",
    "peer, protocol core storage transport node contract client",
    "client, protocol core transport contract",
    "gateway, protocol core transport client contract governance csv",
    "governance, protocol core storage transport node contract peer.contract client",
    "csv, protocol core client contract grain",
    "replica, protocol core client contract",
    "audit, protocol",
    "bench, protocol core storage transport node client contract grain"
  })
  void moduleUsesOnlyTheModulesBelowIt(String module, String allowedModules) {
    String forbiddenPackages =
        "org\\.wuhollow\\.(?!(%s)\\.).*"
            .formatted((module + " " + allowedModules).strip().replace(' ', '|'));

    noClasses()
        .that()
        .resideInAPackage("org.wuhollow." + module + "..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(forbiddenPackages)
        .check(CLASSES);
  }

  /** Each of these modules needs the other one in a single package. */
  @ParameterizedTest
  @CsvSource({"client, reader, contract", "gateway, api, csv", "peer, collect, client"})
  void onlyOnePackageUses(String module, String allowedPackage, String usedModule) {
    noClasses()
        .that()
        .resideInAPackage("org.wuhollow." + module + "..")
        .and()
        .resideOutsideOfPackage("org.wuhollow." + module + "." + allowedPackage + "..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.wuhollow." + usedModule + "..")
        .check(CLASSES);
  }

  /** Maven orders the peer's modules. These are the boundaries that it would let code cross. */
  @ParameterizedTest
  @CsvSource({
    "validate, commit",
    "commit, snapshot",
    "contract, ledger",
    "endorse, commit",
    "endorse, session",
    "report, session",
    "sync, recovery"
  })
  void peerPackageDoesNotUse(String peerPackage, String forbiddenPackage) {
    noClasses()
        .that()
        .resideInAPackage("org.wuhollow.peer." + peerPackage + "..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.wuhollow.peer." + forbiddenPackage + "..")
        .check(CLASSES);
  }

  @Test
  void genericAuditKnowsNothingOfGrain() {
    noClasses()
        .that()
        .resideOutsideOfPackage("org.wuhollow.audit.grain..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.wuhollow.audit.grain..")
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices()
        .matching("org.wuhollow.(**)")
        .should()
        .beFreeOfCycles()
        // The static factories of the SDK's public types create internal ones.
        .ignoreDependency(
            "org.wuhollow.client.LedgerClient", "org.wuhollow.client.internal.grpc.ClientFactory")

        // Installed contract JARs are linked against these package names.
        .ignoreDependency(
            name("org.wuhollow.contract.Contract"),
            resideInAPackage("org.wuhollow.contract.report"))
        .check(CLASSES);
  }

  @Test
  void onlyTestToolsUseTestTools() {
    String[] testTools = {
      "org.wuhollow.chaos..",
      "org.wuhollow.simulation..",
      "org.wuhollow.testsupport..",
      "org.wuhollow.microbenchmarks.."
    };

    noClasses()
        .that()
        .resideOutsideOfPackages(testTools)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(testTools)
        .check(CLASSES);
  }

  @Test
  void coreDoesNoInputOrOutput() {
    noClasses()
        .that()
        .resideInAPackage("org.wuhollow.core..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.nio.file..", "java.nio.channels..", "java.net..", "io.grpc..")
        .check(CLASSES);
  }
}
