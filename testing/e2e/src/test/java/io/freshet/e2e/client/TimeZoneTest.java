package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresPrograms;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.copy.CopyManager;

/** A session's time zone applies to all that it reads and writes, and to nothing of another session's. */
class TimeZoneTest {
    @Test
    void everySettingMeansWhatItMeansInPostgres() throws SQLException {
        List<String> settings = List.of(
                "'europe/paris'",
                "'EST5EDT'",
                "'CET'",
                "'Etc/GMT+3'",
                "'GMT-02:00'",
                "'utc+3'",
                "'+05:30'",
                "-7",
                "5.5",
                "'8'",
                "INTERVAL '-08:00' HOUR TO MINUTE",
                "'Asia/Shanghai'",
                "'Asia/Kolkata'",
                "'Europe/Dublin'",
                "'Asia/Dubai'",
                "'Asia/Kathmandu'",
                "'UTC'",
                "'Mars/Olympus'",
                "'PDT'");
        try (Client ours = Client.of(1);
                Client theirs = new Client(PostgresServer.shared().connect())) {
            for (String setting : settings) {
                for (String statement : List.of(
                        "SET TIME ZONE " + setting,
                        "SHOW TIME ZONE",
                        "SELECT t, t::date, to_json(t), to_char(t, 'HH24 TZ OF'), extract(epoch FROM t) FROM unnest('{2027-03-28 02:30, 2027-10-31 02:30,"
                                + " 2027-07-01 12:00Z, 2027-01-01 12:00 CST, 2027-07-01 12:00 IST, 1980-01-01, epoch, infinity}'::timestamptz[]) t")) {
                    assertThat(ours.outcome(statement))
                            .as("%s under %s", statement, setting)
                            .isEqualTo(theirs.outcome(statement));
                }
            }
        }
    }

    @Test
    void writesCopiesAndCachedPlansFollowTheirOwnSession() throws IOException, SQLException {
        try (Client tokyo = Client.of(1);
                Client utc = Client.of(1)) {
            utc.run(
                    "CREATE TABLE orders.zoned (id int PRIMARY KEY, at timestamptz, hour numeric DEFAULT extract(timezone_hour FROM now()))");
            tokyo.run(
                    "SET TIME ZONE 'Asia/Tokyo'",
                    "CREATE MATERIALIZED VIEW tokyo_days AS SELECT id, at, at::date AS day FROM orders.zoned",
                    "INSERT INTO orders.zoned (id, at) VALUES (1, '2027-01-02 03:00')");
            CopyManager copies = tokyo.driver().getCopyAPI();
            copies.copyIn("COPY orders.zoned (id, at) FROM STDIN", new StringReader("2\t2027-01-02 04:00\n"));
            try (PreparedStatement insert =
                    tokyo.jdbc().prepareStatement("INSERT INTO orders.zoned (id, at) VALUES (3, ?)")) {
                insert.setObject(1, "2027-01-02 05:00", Types.OTHER);
                insert.execute();
            }
            tokyo.write("UPDATE orders.zoned SET hour = hour + extract(hour FROM at) WHERE at::date = '2027-01-02'");
            utc.write("INSERT INTO orders.zoned (id, at) VALUES (4, '2027-01-02 03:00')");
            assertThat(utc.rows(
                            "SELECT id, at, hour, day FROM orders.zoned JOIN tokyo_days USING (id, at) ORDER BY id"))
                    .containsExactly(
                            "1|2027-01-01 18:00:00+00|12|2027-01-02",
                            "2|2027-01-01 19:00:00+00|13|2027-01-02",
                            "3|2027-01-01 20:00:00+00|14|2027-01-02",
                            "4|2027-01-02 03:00:00+00|0|2027-01-02");

            StringWriter copied = new StringWriter();
            copies.copyOut("COPY (SELECT at FROM tokyo_days WHERE id = 1) TO STDOUT", copied);
            assertThat(copied).hasToString("2027-01-02 03:00:00+09\n");

            String early = "SELECT count(*) FROM tokyo_days WHERE at < '2027-01-02'";
            assertThat(List.of(utc.value(early), tokyo.value(early), utc.value(early)))
                    .containsExactly("3", "0", "3");
            assertThat(TestCluster.shared()
                            .psql(early, "BEGIN", "SET LOCAL timezone = 'Asia/Tokyo'", early, "COMMIT", early)
                            .succeeded()
                            .lines()
                            .filter(line -> line.matches("\\d")))
                    .containsExactly("3", "0", "3");
            utc.run("PREPARE days AS SELECT min(at::date) FROM tokyo_days", "EXECUTE days", "SET timezone = 9");
            assertThat(utc.value("EXECUTE days")).isEqualTo("2027-01-02");
        }
    }

    @Test
    void theZoneOfAStartUpMessageHolds() {
        String psql = PostgresPrograms.find("psql").toString();
        assertThat(Program.run(List.of(
                                "env",
                                "PGTZ=America/Denver",
                                psql,
                                TestCluster.shared().url(),
                                "-XAtqc",
                                "SET timezone = 'UTC'",
                                "-c",
                                "RESET timezone",
                                "-c",
                                "SELECT timestamptz 'epoch'"))
                        .succeeded())
                .isEqualTo("1969-12-31 17:00:00-07");
    }
}
