package io.freshet.mysql.feed;

import io.freshet.connect.api.Observation.Refused.Cause;
import io.freshet.mysql.server.Packets;
import io.freshet.mysql.server.Session;
import io.freshet.mysql.table.Column;
import io.freshet.mysql.table.Followed;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a stretch's keys from the index itself, with {@code HANDLER}, which compares as the engine does. That gives no exact floats and
 * no invisible columns, so the rows are then looked up by those keys. Both happen in one snapshot, and must come to the same count.
 */
final class KeyWalk implements KeyOrder {
    private static final Duration LONGEST = Duration.ofSeconds(5);

    /** So much fits in a socket's buffer. The server would also scan the whole table for a query whose ranges take over 8 MB. */
    private static final int LOOKUP_CHARS = 16 << 10;

    private final Session session;
    private final Followed table;
    private final String name;
    private final boolean hasPrefix;
    private final int mostBytes;
    private final List<Column> key;
    private final long deadline = System.nanoTime() + LONGEST.toNanos();
    private final List<List<String>> keys = new ArrayList<>();
    private long bytes;
    private long found;

    KeyWalk(Session session, Followed table, String name, boolean hasPrefix, int mostBytes) {
        this.hasPrefix = hasPrefix;
        this.session = session;
        this.table = table;
        this.name = name;
        this.mostBytes = mostBytes;
        this.key = table.keyColumns();
    }

    @Override
    public void read(
            @Nullable List<String> after, long size, Consumer<@Nullable List<String>> onBound, Session.RowReader rows)
            throws IOException {
        // It keeps the table's lock between its statements, so a node that is paused there must lose its session.
        session.rows("SET @usual = @@wait_timeout, wait_timeout = " + LONGEST.toSeconds());
        session.rows("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
        session.rows("START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY");
        session.rows("HANDLER " + name + " OPEN AS walk");
        session.eachNamed(
                "HANDLER walk READ `PRIMARY` " + (after == null ? "FIRST" : "> (" + String.join(", ", after) + ")")
                        + " LIMIT " + size,
                this::keysOf);
        session.rows("HANDLER walk CLOSE");
        onBound.accept(keys.size() < size ? null : keys.getLast());
        for (int next = 0; next < keys.size(); ) {
            next = lookUp(next, rows);
        }
        session.rows("COMMIT");
        session.rows("SET wait_timeout = @usual");
        if (found != keys.size()) {
            throw new IOException("the server finds " + found + " rows for " + keys.size() + " keys of its index");
        }
    }

    private Session.RowReader keysOf(List<String> names) {
        int[] parts = names.stream()
                .mapToInt(key.stream().map(Column::name).toList()::indexOf)
                .toArray();
        return row -> {
            requireRoom();
            bytes += row.remaining();
            String[] literals = new String[key.size()];
            for (int part : parts) {
                if (part < 0) {
                    Packets.skip(row);
                } else {
                    literals[part] = key.get(part).literalOfShown(Packets.value(row));
                }
            }
            keys.add(List.copyOf(Arrays.asList(literals)));
        };
    }

    /** Reads the rows of some keys from this one on, and gives the place of the next. */
    private int lookUp(int first, Session.RowReader rows) throws IOException {
        String select =
                SELECT + KeyOrder.expressions(table.keptColumns()) + " FROM " + name + " FORCE INDEX (PRIMARY) WHERE ";
        List<String> conditions = new ArrayList<>();
        int next = first;
        for (int chars = 0; next < keys.size() && chars < LOOKUP_CHARS; next++) {
            StringJoiner all = new StringJoiner(" AND ");
            for (int part = 0; part < key.size(); part++) {
                all.add(Session.identifier(key.get(part).name()) + " = "
                        + keys.get(next).get(part));
            }
            conditions.add(all.toString());
            chars += all.length() + (hasPrefix ? select.length() : 0);
        }
        if (first > 0 && System.nanoTime() - deadline > 0) {
            throw new Chunks.Refusal(Cause.TOO_BIG, "its rows take too long");
        }
        // It also scans the table for several keys at once, if one is longer than its prefix.
        session.eachOfAll(
                hasPrefix
                        ? conditions.stream().map(select::concat).toList()
                        : List.of(select + String.join(" OR ", conditions)),
                row -> {
                    found++;
                    rows.read(row);
                });
        return next;
    }

    private void requireRoom() throws IOException {
        if (!keys.isEmpty() && (bytes > mostBytes || System.nanoTime() - deadline > 0)) {
            throw new Chunks.Refusal(Cause.TOO_BIG, "its rows take too much room or time");
        }
    }
}
