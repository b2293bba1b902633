package io.freshet.expr.value;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.servers.PostgresServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.joda.time.DateTimeZone;
import org.junit.jupiter.api.Test;

class ZoneAbbreviationsTest {
    private static final List<Instant> TIMES =
            List.of(Instant.parse("2025-01-15T12:00:00Z"), Instant.parse("2025-06-15T12:00:00Z"));

    @Test
    void everyAbbreviationOfTheSessionsZoneMeansWhatItDoesInPostgresOrIsRefused() throws SQLException {
        List<String> differences = new ArrayList<>();
        int answered = 0;
        try (Connection connection = PostgresServer.shared().connect();
                Statement postgres = connection.createStatement()) {
            for (String zone : column(postgres, "SELECT name FROM pg_timezone_names")) {
                if (ZoneDatabase.find(Ascii.lower(zone)) == null) {
                    continue;
                }
                postgres.execute("SET TIME ZONE '" + zone + "'");
                for (String word : wordsOf(zone)) {
                    for (Instant time : TIMES) {
                        String ours = ours(zone, word, time);
                        if (!ours.equals(SqlState.FEATURE_NOT_SUPPORTED.code())) {
                            answered++;
                            String theirs = theirs(postgres, word, time);
                            if (!ours.equals(theirs)) {
                                differences.add("%s in %s at %s: %s, not %s".formatted(word, zone, time, ours, theirs));
                            }
                        }
                    }
                }
            }
        }
        assertThat(differences).isEmpty();
        assertThat(answered).isGreaterThan(3000);
    }

    private static Set<String> wordsOf(String zone) {
        Set<String> words = new TreeSet<>(Set.of("GMT", "WET", "WEST", "EST", "MDT", "BMT"));
        DateTimeZone rules = DateTimeZone.getProvider().getZone(zone);
        for (long at = TIMES.getLast().toEpochMilli(), last = 0; rules != null && at != last; ) {
            words.add(rules.getNameKey(at));
            last = at;
            at = rules.previousTransition(at);
        }
        words.removeIf(word -> !word.matches("[A-Za-z]+"));
        return words;
    }

    private static String ours(String zone, String word, Instant time) {
        try {
            ZoneId calendar = TimeZones.calendarNamed(word, zone);
            return TimeZones.named(word, zone).getRules().getOffset(time).getTotalSeconds() + " "
                    + time.atZone(calendar).truncatedTo(ChronoUnit.DAYS).toEpochSecond();
        } catch (SqlException e) {
            return e.state().code();
        }
    }

    private static String theirs(Statement postgres, String word, Instant time) {
        String query = """
                SELECT extract(epoch FROM (t AT TIME ZONE w) - (t AT TIME ZONE INTERVAL '0'))::bigint
                  || ' ' || extract(epoch FROM date_trunc('day', t, w))::bigint
                FROM (VALUES (timestamptz '%s', '%s')) given (t, w)""".formatted(time, word);
        try {
            return column(postgres, query).getFirst();
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    private static List<String> column(Statement postgres, String query) throws SQLException {
        List<String> values = new ArrayList<>();
        try (ResultSet rows = postgres.executeQuery(query)) {
            while (rows.next()) {
                values.add(rows.getString(1));
            }
        }
        return values;
    }
}
