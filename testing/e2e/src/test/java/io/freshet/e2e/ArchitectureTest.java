package io.freshet.e2e;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** The rules of the layout that Maven's modules can't enforce. */
class ArchitectureTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.freshet");

    private static final List<String> GROUPS =
            List.of("base", "query", "connect", "views", "bench", "serve", "testing");

    private static final String[] SIMULATED = {
        "io.freshet.consensus..",
        "io.freshet.source..",
        "io.freshet.connect..",
        "io.freshet.capture..",
        "io.freshet.sinks.run..",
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
                        "io.freshet.source..",
                        "io.freshet.connect..",
                        "io.freshet.capture..",
                        "io.freshet.mysql..",
                        "io.freshet.postgres..")
                .check(PRODUCT);
    }

    @Test
    void captureKnowsNoUpstreamAndAConnectorOnlyItsInterface() {
        noClasses()
                .that()
                .resideInAnyPackage("io.freshet.connect..", "io.freshet.capture..", "io.freshet.sinks.run..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.freshet.postgres..", "io.freshet.mysql..", "org.postgresql..", "java.sql..")
                .check(PRODUCT);
        noClasses()
                .that()
                .resideInAnyPackage("io.freshet.connect.api..", "io.freshet.postgres..", "io.freshet.mysql..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.freshet.capture..", "io.freshet.controller..", "io.freshet.sql..")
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
    void aModuleDependsOnlyOnThoseListedBeforeIt() throws IOException {
        List<String> modules = matches("<module>(.*)</module>", Files.readString(Program.ROOT.resolve("pom.xml")));
        List<String> before = new ArrayList<>();
        for (String module : modules) {
            String pom = Files.readString(Program.ROOT.resolve(module).resolve("pom.xml"));
            List<String> named = matches(
                    "<artifactId>(freshet-.*)</artifactId>(?!\\s*<version>.*\\s*(<type>.*\\s*)?<scope>test)", pom);
            assertThat(named.stream().skip(1)).as(module).isSubsetOf(before);
            before.add(named.getFirst());
        }
        assertThat(modules.stream().map(module -> module.substring(0, module.indexOf('/'))))
                .isSortedAccordingTo(Comparator.comparingInt(GROUPS::indexOf));
        assertThat(matches("\\| `(\\w+/\\w+)` \\|", Files.readString(Program.ROOT.resolve("docs/architecture.md"))))
                .startsWith(modules.stream()
                        .filter(module -> !module.startsWith("testing/"))
                        .toArray(String[]::new));
    }

    private static List<String> matches(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    @Test
    void oldCatalogsAreConvertedOnlyWhereTheyComeIn() {
        classes()
                .that()
                .resideInAPackage("io.freshet.migrate")
                .should()
                .onlyHaveDependentClassesThat(
                        resideInAPackage("io.freshet.migrate")
                                .or(
                                        nameMatching(
                                                ".*\\.(ControllerState|EarlierCommands|Leadership|StoredViewBinder|BackupFolder|NewHistory)(\\$.*)?")))
                .check(PRODUCT);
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
