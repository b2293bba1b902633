package io.freshet.e2e;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceRule;
import java.io.IOException;
import java.nio.file.Files;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** The rules of the layout that Maven's modules can't enforce. */
class ArchitectureTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.freshet");

    private static final String[] SIMULATED = {
        "io.freshet.consensus..",
        "io.freshet.source..",
        "io.freshet.connect..",
        "io.freshet.store..",
        "io.freshet.controller..",
        "io.freshet.worker..",
        "io.freshet.mirror..",
        "io.freshet.dataflow.."
    };

    @Test
    void simulatedCodeGetsTheOutsideWorldOnlyFromItsEnv() {
        noClasses()
                .that()
                .resideInAnyPackage(SIMULATED)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.file..", "io.netty..", "io.freshet.runtime.real..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .check(PRODUCT);
    }

    @Test
    void theEngineSeesASourceOnlyThroughItsInterfaces() {
        classes()
                .that()
                .resideInAPackage("io.freshet.source.*..")
                .should()
                .onlyHaveDependentClassesThat()
                .resideInAnyPackage(
                        "io.freshet.source..", "io.freshet.connect..", "io.freshet.mysql..", "io.freshet.postgres..")
                .check(PRODUCT);
    }

    @Test
    void captureKnowsNoUpstreamAndAConnectorOnlyItsInterface() {
        noClasses()
                .that()
                .resideInAPackage("io.freshet.connect..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.freshet.postgres..", "io.freshet.mysql..", "org.postgresql..", "java.sql..")
                .check(PRODUCT);
        noClasses()
                .that()
                .resideInAnyPackage("io.freshet.connect.api..", "io.freshet.postgres..", "io.freshet.mysql..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.freshet.connect.capture..", "io.freshet.controller..", "io.freshet.sql..")
                .check(PRODUCT);
    }

    @Test
    void packagesFormNoNewCycle() throws IOException {
        SliceRule rule = slices().matching("io.freshet.(**)").should().beFreeOfCycles();
        for (String known :
                Files.readAllLines(Program.ROOT.resolve("testing/e2e/src/test/resources/package-cycles.txt"))) {
            if (!known.startsWith("#")) {
                String[] ends = known.split(" -> ", 2);
                rule = rule.ignoreDependency(
                        resideInAPackage("io.freshet." + ends[0]), resideInAPackage("io.freshet." + ends[1]));
            }
        }
        rule.check(PRODUCT);
    }

    @Test
    void theCommandNeedsNoTestCode() {
        noClasses()
                .that()
                .resideOutsideOfPackages("io.freshet.testkit..", "io.freshet.sim..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.freshet.testkit..", "io.freshet.sim..")
                .check(PRODUCT);
    }

    @Test
    void everyPackageIsMarkedForTheNullChecker() {
        assertThat(PRODUCT.stream().map(JavaClass::getPackage).distinct())
                .filteredOn(each -> !each.isAnnotatedWith(NullMarked.class))
                .isEmpty();
    }
}
