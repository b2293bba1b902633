package io.freshet.checker.trial;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Verdict;
import io.freshet.checker.model.Rows;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One client, whose every request and answer is recorded. After a broken connection it makes a new one. */
final class Session implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(60);

    /** Makes a connection. */
    interface Dialer {
        Connection dial() throws SQLException;
    }

    private final String name;
    private final Dialer dialer;
    private final Verdict verdict;
    private volatile @Nullable Connection connection;

    Session(String name, Dialer dialer, Verdict verdict) {
        this.name = name;
        this.dialer = dialer;
        this.verdict = verdict;
    }

    /** Sends a text once, as one query string. */
    Answer attempt(String text) {
        verdict.note(name + " sent " + abridge(text, 300));
        Answer answer;
        try {
            answer = Answer.of(rowsOf(text));
        } catch (SQLException e) {
            answer = Answer.of(e);
        }
        verdict.note(name + " got " + answer);
        if (answer.isConnectionLost()) {
            close();
        }
        return answer;
    }

    /** Sends texts in turn until one fails, and gives the last answer. */
    Answer attemptAll(String... texts) {
        Answer answer = Answer.of(List.of());
        for (int i = 0; i < texts.length && answer.isOk(); i++) {
            answer = attempt(texts[i]);
        }
        return answer;
    }

    /** Sends texts that the trial can't go on without, and gives the last one's rows. */
    List<String> require(String... texts) {
        Answer answer = attemptAll(texts);
        if (!answer.isOk()) {
            throw new Unreached(name + " got " + answer + " in " + abridge(String.join("; ", texts), 300));
        }
        return answer.rows();
    }

    /** Sends a text that may be repeated until it succeeds, or patience ends. */
    Answer retry(String text) {
        Instant end = Instant.now().plus(PATIENCE);
        Answer answer = attempt(text);
        while (!answer.isOk() && Instant.now().isBefore(end)) {
            Pause.millis(200);
            answer = attempt(text);
        }
        return answer;
    }

    /** The same for a text that the trial can't go on without. */
    List<String> persist(String text) {
        Answer answer = retry(text);
        if (!answer.isOk()) {
            throw new Unreached(name + " still gets " + answer + " for " + abridge(text, 300));
        }
        return answer.rows();
    }

    /** Makes its later reads wait for its last commit, whose position it gives. */
    String readOwnWrites() {
        String lastCommit = require("SHOW freshet.last_commit").getFirst();
        require("SET freshet.min_frontier = '" + lastCommit + "'");
        return lastCommit;
    }

    /** Hangs up. */
    @Override
    public void close() {
        Connection open = connection;
        connection = null;
        try {
            if (open != null) {
                open.abort(Runnable::run);
            }
        } catch (SQLException e) {
            verdict.note(name + " could not close its connection: " + e);
        }
    }

    @Override
    public String toString() {
        return name;
    }

    static String abridge(String text, int length) {
        String line = text.replaceAll("\\s+", " ");
        return line.length() <= length ? line : line.substring(0, length) + "...";
    }

    private List<String> rowsOf(String text) throws SQLException {
        Connection open = connection;
        if (open == null) {
            open = dialer.dial();
            connection = open;
        }
        List<String> rows = new ArrayList<>();
        try (Statement sql = open.createStatement()) {
            for (boolean hasRows = sql.execute(text);
                    hasRows || sql.getUpdateCount() >= 0;
                    hasRows = sql.getMoreResults()) {
                if (hasRows) {
                    rows.clear();
                    try (ResultSet result = sql.getResultSet()) {
                        while (result.next()) {
                            rows.add(Rows.text(result, 1));
                        }
                    }
                }
            }
        }
        return rows;
    }
}
