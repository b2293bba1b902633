package io.freshet.e2e.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.Frontier;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.postgresql.copy.CopyOut;

class SubscriptionsTest {
    private Client writer;
    private Client reader;
    private String table;
    private String view;
    private String loaded;

    @BeforeEach
    void createView(TestInfo test) throws SQLException {
        writer = Client.of(1);
        reader = Client.of(2);
        view = "sub_" + Integer.toHexString(test.getDisplayName().hashCode());
        table = "orders." + view;
        writer.run("CREATE TABLE " + table + " (id integer PRIMARY KEY, region text, n integer)");
        loaded = writer.write("INSERT INTO " + table + " VALUES (1, 'north', 1), (2, 'north', 1), (3, 'so\tuth', 2)");
        writer.run("CREATE MATERIALIZED VIEW " + view + " AS SELECT region, 6 / n AS share FROM " + table);
        reader.run("SELECT * FROM " + view);
    }

    @AfterEach
    void disconnect() throws SQLException {
        writer.close();
        reader.close();
    }

    private CopyOut subscribe(Client client, String clauses) throws SQLException {
        return client.driver().getCopyAPI().copyOut("COPY (SUBSCRIBE " + view + " " + clauses + ") TO STDOUT");
    }

    /** The changes up to the first closed frontier that holds the position, without their frontiers. */
    private static List<String> readThrough(CopyOut stream, String position) throws SQLException {
        List<String> changes = new ArrayList<>();
        while (true) {
            String[] line =
                    new String(stream.readFromCopy(), UTF_8).stripTrailing().split("\t", 2);
            if (!line[1].equals("0\t\\N\t\\N")) {
                changes.add(line[1].replace('\t', '|'));
            } else if (Frontier.parse(line[0]).covers(Frontier.parse(position))) {
                return changes;
            }
        }
    }

    private static void assertFails(CopyOut stream, String code) {
        assertThatThrownBy(() -> readThrough(stream, "orders:999999999"))
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(code));
    }

    @Test
    void aFilterThatIsTooCostlyForTheMirrorsLoopGivesTheSameChanges() throws SQLException {
        CopyOut stream = subscribe(reader, "WHERE repeat('a', 1000) || region ~ '(a{1,200}){1,20}north'");
        assertThat(readThrough(stream, loaded)).containsExactly("2|north|6");
        writer.write("UPDATE " + table + " SET n = 3 WHERE id = 3");
        String position = writer.write("UPDATE " + table + " SET n = 2 WHERE id <> 2");
        assertThat(readThrough(stream, position)).containsExactlyInAnyOrder("-1|north|6", "1|north|3");
    }

    @Test
    void givesTheContentsAndThenEachChange() throws SQLException {
        CopyOut stream = subscribe(reader, "");
        assertThat(readThrough(stream, loaded)).containsExactlyInAnyOrder("2|north|6", "1|so\\tuth|3");
        String position = writer.write("UPDATE " + table + " SET n = 3 WHERE id = 1");
        assertThat(readThrough(stream, position)).containsExactlyInAnyOrder("-1|north|6", "1|north|2");

        reader.driver().cancelQuery();
        assertFails(stream, "57014");
        assertThat(reader.value("SELECT 1")).isEqualTo("1");
    }

    @Test
    void aFilteredSubscriberHearsOfFrontiersThatChangeNothing() throws SQLException {
        reader.run("SET freshet.progress_interval = 0");
        CopyOut stream = subscribe(reader, "WHERE region = 'north'");
        assertThat(readThrough(stream, loaded)).containsExactly("2|north|6");
        assertThat(readThrough(stream, writer.write("DELETE FROM " + table + " WHERE id = 3")))
                .isEmpty();
    }

    @Test
    void resumesThroughTheOtherGateway() throws SQLException {
        String seen = reader.reported("freshet.frontier");
        String position = writer.write("INSERT INTO " + table + " VALUES (4, 'west', 6)");
        assertThat(readThrough(subscribe(writer, "AFTER '" + seen + "'"), position))
                .containsExactly("1|west|1");
    }

    @Test
    void aViewThatWasMadeAgainCannotBeResumed() throws SQLException {
        String seen = reader.reported("freshet.frontier");
        CopyOut stream = subscribe(reader, "");
        writer.run("DROP MATERIALIZED VIEW " + view);
        assertFails(stream, "42P01");

        writer.run("CREATE MATERIALIZED VIEW " + view + " AS SELECT region, n FROM " + table, "TABLE " + view);
        assertThat(reader.error("DECLARE c CURSOR FOR SUBSCRIBE " + view + " AFTER '" + seen + "'; FETCH c"))
                .isEqualTo("72000");
    }

    @Test
    void aViewThatFailsSaysSoUntilItIsMended() throws SQLException {
        CopyOut stream = subscribe(reader, "");
        writer.write("UPDATE " + table + " SET n = 0 WHERE id = 3");
        assertFails(stream, "22012");
        assertThat(writer.error("SELECT * FROM " + view)).isEqualTo("22012");
        writer.write("UPDATE " + table + " SET n = 6 WHERE id = 3");
        assertThat(writer.rows("SELECT share FROM " + view + " ORDER BY 1")).containsExactly("1", "6", "6");
    }

    @Test
    void aCursorGivesTheSameLinesAsRows() throws SQLException {
        String seen = reader.reported("freshet.frontier");
        reader.run("SET freshet.progress_interval = '1h'");
        reader.run("DECLARE c CURSOR FOR SUBSCRIBE " + view + " WHERE region = 'north'");
        assertThat(reader.rows("FETCH 1 FROM c")).containsExactly(seen + "|2|north|6");
        assertThat(reader.rows("FETCH 100 FROM c")).containsExactly(seen + "|0|null|null");

        reader.run("SET statement_timeout = 100");
        assertThat(reader.error("FETCH 100 FROM c")).isEqualTo("57014");
        reader.run("SET statement_timeout = '2min'");

        String position = writer.write("DELETE FROM " + table);
        assertThat(reader.rows("FETCH ALL FROM c"))
                .containsExactly(position + "|-2|north|6", position + "|0|null|null");
    }

    @Test
    void aReaderThatStopsReadingMissesNothingAndDelaysNobody() throws SQLException {
        CopyOut stream = subscribe(reader, "");
        for (int round = 0; round < 20; round++) {
            writer.write("UPDATE " + table + " SET region = repeat('" + round + "', 300000) || id");
            assertThat(writer.value("SELECT count(*) FROM " + view)).isEqualTo("3");
        }
        String position = writer.write("DELETE FROM " + table);
        assertThat(readThrough(stream, position).stream()
                        .mapToLong(change -> Long.parseLong(change.substring(0, change.indexOf('|')))
                                * change.substring(change.indexOf('|')).hashCode())
                        .sum())
                .isZero();
    }
}
