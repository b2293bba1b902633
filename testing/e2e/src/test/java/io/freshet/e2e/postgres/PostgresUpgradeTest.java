package io.freshet.e2e.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Opens what {@code scripts/keep-postgres-folder} kept of release 0.1.0, which followed enums, money, ranges and collated
 * text as {@code C} text. Its server is made again here, with the same tables and the same system identifier.
 */
class PostgresUpgradeTest {
    private static final Path FOLDERS =
            Path.of(System.getProperty("freshet.root"), "testing/e2e/src/test/resources/folders");

    /** The views that must fail, each with a query that mends it. */
    private static final Map<String, String> AS_TEXT = Map.of(
            "shouted", "SELECT id, upper(status::text) AS status FROM public.orders",
            "last_device", "SELECT max(device::text) AS device FROM public.orders");

    @Test
    void oldViewsGetTheirRightMeaningOrFailWithTheRemedy() throws IOException, SQLException {
        try (TestCluster freshet = TestCluster.unpack(FOLDERS.resolve("postgres-2.tar.gz"));
                PostgresCluster servers = PostgresCluster.withSystemId(Long.parseLong(
                        Files.readString(freshet.dir().resolve("system-id")).strip()));
                Connection client = freshet.connect(1)) {
            servers.createDatabase("shop", "TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'");
            Following source = new Following("shop", servers);
            source.write(Files.readString(FOLDERS.resolve("postgres-tables.sql")));
            Following.rows(
                    client,
                    "SET statement_timeout = '2min'",
                    "ALTER SOURCE shop SET (primary '" + servers.url(servers.primary(), "shop") + "')",
                    "SET freshet.min_frontier = '" + source.positionAfterCommits() + "'");

            // The server's tables have other oids than those that the views were made for.
            assertThatThrownBy(() -> Following.rows(client, "TABLE plain")).hasMessageContaining("REATTACH");
            Following.rows(client, "ALTER SOURCE shop REATTACH");

            List<String> views = Files.readAllLines(FOLDERS.resolve("postgres-views.sql"));
            List<String> shown = Files.readAllLines(freshet.dir().resolve("shown"));
            for (String statement : views) {
                String[] words = statement.split(" ", 6);
                String view = words[3];
                String query = words[5].replace("shop.", "public.");
                if (AS_TEXT.containsKey(view)) {
                    assertThatThrownBy(() -> Following.rows(client, "TABLE " + view))
                            .hasMessageContainingAll(view, "CREATE OR REPLACE")
                            .isInstanceOfSatisfying(
                                    SQLException.class,
                                    e -> assertThat(e.getSQLState()).isEqualTo("55000"));
                    query = AS_TEXT.get(view);
                    Following.rows(
                            client,
                            "CREATE OR REPLACE MATERIALIZED VIEW " + view + " AS " + query.replace("public.", "shop."));
                }
                source.write("CREATE VIEW " + view + " AS " + query);
                List<String> right = source.query(servers.primary(), "TABLE " + view);
                assertThat(Following.rows(client, "TABLE " + view)).as(view).isEqualTo(right);
                if (view.startsWith("wrong_")) {
                    assertThat(shown).as("what 0.1.0 showed").anyMatch(line -> line.startsWith(view + "|"));
                    assertThat(shown).doesNotContain(view + "|" + right.getFirst());
                }
            }
        }
    }
}
