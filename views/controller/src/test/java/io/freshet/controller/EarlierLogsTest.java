package io.freshet.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogEntry;
import io.freshet.catalog.SchemaDef;
import io.freshet.core.Hashing;
import io.freshet.core.Versions;
import io.freshet.core.codec.Codec;
import io.freshet.migrate.EarlierCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A log of formats 2 to 4 must give, entry for entry, the catalog that the last release to read it had. */
class EarlierLogsTest {
    static List<Path> logs() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/resources/logs"))) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("logs")
    void eachCommandDoesWhatItDidInTheRelease(Path file) throws IOException {
        RecordedLog log = RecordedLog.read(file);
        boolean isConverted = log.format() < Versions.FIRST;
        ControllerState state = new ControllerState(RecordedLog.SOURCES, _ -> {});
        for (RecordedLog.Step step : log.steps()) {
            Command command = Command.CODEC.decode(
                    isConverted ? EarlierCommands.asReadIn(log.format(), step.command()) : step.command());
            state.apply(command);

            assertThat(state.catalog().version()).as(command::toString).isEqualTo(step.version());
            if (step.catalog() != null) {
                Catalog expected = isConverted
                        ? Codec.of(EarlierCatalog.class).decode(step.catalog()).convert(List.of())
                        : Catalog.of(Codec.of(Catalog.Snapshot.class).decode(step.catalog()));
                assertThat(digestsOf(state.catalog())).containsExactlyElementsOf(digestsOf(expected));
            }
        }
        assertThat(state.catalog().version()).isGreaterThan(50);
    }

    /** Otherwise the recorded logs would not tell the releases' rules apart. */
    @Test
    void theRulesOfTheNextReleaseGiveAnotherCatalog() throws IOException {
        List<Long> versions = new ArrayList<>();
        for (String reader : List.of("0.3.0", "0.4.0")) {
            Path file = Path.of("src/test/resources/logs/0.3.0-seed-1-read-by-" + reader + ".gz");
            versions.add(RecordedLog.read(file).steps().getLast().version());
        }
        assertThat(versions).doesNotHaveDuplicates();
    }

    /** Entries' own equality misses the ids of labels, and takes no two copies of a password for equal. */
    private static List<String> digestsOf(Catalog catalog) {
        Codec<CatalogEntry> codec = Codec.of(CatalogEntry.class);
        return catalog.entries().stream()
                .map(entry -> entry.key() + " " + Hashing.hash(codec.encode(entry)))
                .toList();
    }

    @Test
    void aChangeThatNoSuchReleaseKnewStopsTheVoter() {
        ControllerState state = new ControllerState(List.of("a"), _ -> {});
        Command later = new Command.ChangeCatalog(List.of(new CatalogChange.CreateSchema(new SchemaDef(5, "s"))));

        assertThatIllegalStateException().isThrownBy(() -> state.apply(later));
    }
}
