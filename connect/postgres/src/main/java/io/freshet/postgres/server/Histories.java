package io.freshet.postgres.server;

import io.freshet.catalog.ServerUrl;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks a server how it came to its timeline. */
public record Histories(Sessions sessions, ServerUrl server) {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** Each digest takes a connection, and the log of older promotions is seldom kept. */
    private static final int MOST_DIGESTS = 3;

    /** The session must have been opened for replication. */
    public History read(Session session, Timeline timeline) throws SQLException {
        String file = timeline.number() == 1
                ? ""
                : session.one("TIMELINE_HISTORY " + timeline.number(), row -> row.getString(2));
        List<String[]> lines = file.lines()
                .map(line -> line.strip().split("\\s+", -1))
                .filter(words -> words.length > 1 && !words[0].startsWith("#"))
                .toList();
        List<History.Promotion> promotions = new ArrayList<>();
        for (int i = 0; i < lines.size(); i++) {
            int entered = i + 1 < lines.size() ? Integer.parseInt(lines.get(i + 1)[0]) : timeline.number();
            long position = Session.parseLsn(lines.get(i)[1]);
            promotions.add(new History.Promotion(
                    Integer.parseInt(lines.get(i)[0]),
                    entered,
                    position,
                    lines.size() - i <= MOST_DIGESTS ? digestAt(session, entered, position) : null));
        }
        return new History(timeline, promotions);
    }

    private @Nullable Long digestAt(Session asked, int timeline, long position) throws SQLException {
        Session reading = sessions.openForReplication(server, TIMEOUT);
        try {
            reading.requireRun(asked.startedAt());
            return new WalFiles(reading, timeline).digestAt(position);
        } finally {
            reading.abort();
        }
    }
}
