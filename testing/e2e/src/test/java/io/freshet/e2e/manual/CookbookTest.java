package io.freshet.e2e.manual;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.Poll;
import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresPrograms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Gives each {@code sql} block of the cookbook and the quickstart to {@code psql}, in order. It must print what the {@code text} block right
 * after it shows, or nothing if there is none.
 */
@Timeout(300)
class CookbookTest {
    private static final Pattern EXAMPLE =
            Pattern.compile("```sql\n(.*?)```\n(?:\n```text\n(.*?)```)?", Pattern.DOTALL);

    /** How a block begins whose result comes with time. It only reads, so it can be repeated. */
    private static final String LATER = "-- A few seconds later";

    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** Expiry takes as many commits as it likes, and a viewpoint is a hash, so the cookbook says that these may differ. */
    private static final Pattern VARYING_NUMBER = Pattern.compile("(fleet|freshet\\.viewpoint):\\d+");

    private static TestCluster cluster;

    private record Example(String sql, List<String> shown) {}

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(List.of("fleet", "orders", "stock"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"docs/start/quickstart.md", "docs/cookbook.md"})
    void everyExampleGivesWhatItsPageShows(String page, @TempDir Path scratch) throws IOException {
        String text = Files.readString(Program.ROOT.resolve(page));
        List<Example> examples = EXAMPLE.matcher(text)
                .results()
                .map(block -> new Example(block.group(1), rows(Objects.requireNonNullElse(block.group(2), ""))))
                .toList();
        assertThat(examples.stream().filter(example -> !example.shown().isEmpty()))
                .as("each result follows its example")
                .isNotEmpty()
                .hasSize((int) text.lines().filter("```text"::equals).count());

        for (Example example : examples) {
            Path script = Files.writeString(scratch.resolve("example.sql"), example.sql());
            if (example.sql().startsWith(LATER)) {
                Poll.until(() -> printedBy(script).equals(example.shown()), PATIENCE);
            }
            assertThat(printedBy(script)).as("%s", example.sql()).isEqualTo(example.shown());
        }
    }

    private static List<String> printedBy(Path script) {
        String psql = PostgresPrograms.find("psql").toString();
        return rows(Program.run(List.of(
                        psql, cluster.url(), "-Xq", "--set=ON_ERROR_STOP=1", "--pset=footer=off", "--file=" + script))
                .succeeded());
    }

    /** The lines of psql's tables, without their rules and padding. */
    private static List<String> rows(String tables) {
        return tables.lines()
                .filter(line -> !line.matches("[-+ ]*"))
                .map(line -> line.strip().replaceAll(" *\\| *", "|"))
                .map(line -> VARYING_NUMBER.matcher(line).replaceAll("$1:N"))
                .toList();
    }
}
