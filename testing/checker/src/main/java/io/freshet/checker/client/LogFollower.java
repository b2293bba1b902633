package io.freshet.checker.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Ledger;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Table;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Reads a source's whole log through {@code freshet.changes}, checks that it has no gaps, and feeds its ledger. */
public final class LogFollower extends Client {
    private static final int POSITIONS_AT_ONCE = 20_000;

    private final String source;
    private final Ledger ledger;
    private final @Nullable LumenLoad lumen;

    LogFollower(Context context, String source, int home, @Nullable LumenLoad lumen) {
        super(context, "log-" + source, home, Duration.ofSeconds(20));
        this.source = source;
        this.lumen = lumen;
        this.ledger = context.judge().ledger(source);
    }

    @Override
    void takeTurn() throws SQLException, IOException {
        long after = ledger.readUpTo();
        long upTo = Math.min(head(), after + POSITIONS_AT_ONCE);
        if (upTo > after) {
            read(after, upTo);
        }
        if (upTo < after + POSITIONS_AT_ONCE) {
            Pause.millis(250);
        }
    }

    /** The sources whose logs no longer hold the commit after a frontier. */
    public static List<String> lostAfter(Context context, Frontier frontier) {
        return View.SOURCES.stream()
                .filter(source -> isLost(context, source, frontier.at(source)))
                .toList();
    }

    private static boolean isLost(Context context, String source, long after) {
        try (Connection connection = context.gateways().pick(0).connect(Duration.ofSeconds(5))) {
            Reader.query(
                    connection,
                    "SELECT position FROM freshet.changes('%s', %d, %d)".formatted(source, after, after + 1));
            return false;
        } catch (SQLException e) {
            return stateOf(e).equals(TOO_OLD);
        }
    }

    private long head() throws SQLException {
        try (Statement sql = connection().createStatement();
                ResultSet row = sql.executeQuery("SELECT head FROM freshet.sources WHERE name = '" + source + "'")) {
            return row.next() ? row.getLong(1) : 0;
        }
    }

    private void read(long after, long upTo) throws SQLException, IOException {
        CopyOut copy = connection().unwrap(PGConnection.class).getCopyAPI().copyOut("""
                COPY (SELECT position, table_name,
                        CASE WHEN table_name LIKE 'audit%%' THEN old_row END,
                        CASE WHEN table_name LIKE 'audit%%' THEN new_row END
                      FROM freshet.changes('%s', %d, %d)) TO STDOUT""".formatted(source, after, upTo));
        long current = after;
        List<Ledger.Change> changes = new ArrayList<>();
        for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
            String[] fields = new String(line, UTF_8).strip().split("\t", -1);
            long position = Long.parseLong(fields[0]);
            if (position != current) {
                finish(current, changes);
                checkNext(current, position);
                current = position;
                tellLumen(position, fields[1]);
            }
            Optional<Table> table = Table.named(fields[1]);
            if (table.isPresent()) {
                changes.add(new Ledger.Change(table.get(), row(table.get(), fields[2]), row(table.get(), fields[3])));
            }
        }
        finish(current, changes);
        checkNext(current, upTo + 1);
        ledger.readUpTo(upTo);
    }

    private void tellLumen(long position, String table) {
        if (lumen != null && (table.startsWith("audit") || table.startsWith(BulkLoader.PREFIX))) {
            lumen.ignore(source, position);
        }
    }

    private void finish(long position, List<Ledger.Change> changes) {
        if (!changes.isEmpty()) {
            ledger.logged(position, List.copyOf(changes));
            changes.clear();
        }
    }

    private void checkNext(long position, long next) {
        context.verdict()
                .check(
                        Promise.POSITIONS,
                        next == position + 1,
                        () -> "%s found nothing between %d and %d".formatted(label(), position, next));
    }

    static @Nullable List<Long> row(Table table, String field) throws IOException {
        if (field.equals("\\N")) {
            return null;
        }
        JsonNode row = Http.JSON.readTree(field);
        return table.columns().stream()
                .map(column -> Long.parseLong(row.path(column).asText()))
                .toList();
    }
}
