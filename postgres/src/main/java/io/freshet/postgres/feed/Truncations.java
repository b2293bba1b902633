package io.freshet.postgres.feed;

import io.freshet.plan.SourceDef;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.decode.Outbox;
import io.freshet.postgres.log.History;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.WalFiles;
import io.freshet.postgres.server.WalPages;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Proves that a table's new file came of a {@code TRUNCATE}, where the catalog can't. The stream must truncate the table, and
 * the server's log must name the file before that record. Any rewrite that came later would have left another.
 */
final class Truncations {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final long FIRST_STRETCH_BYTES = 64 << 10;
    private static final int STRETCH_GROWTH = 8;

    /** A file is made just before the record, but other sessions write to the log meanwhile. */
    private static final long MOST_SEARCHED_BYTES = 64 << 20;

    /** More than a file's name and a page's header, so that no name is lost between two stretches. */
    private static final int OVERLAP_BYTES = 64;

    private final Sessions sessions;
    private final SourceDef.Server server;
    private final Session control;

    /** By table id, the position by which its truncation must have come. */
    private final Map<Long, Long> dueBy = new HashMap<>();

    /** For those tables, where the record of the latest starts. */
    private final Map<Long, Long> records = new HashMap<>();

    Truncations(Sessions sessions, SourceDef.Server server, Session control) {
        this.sessions = sessions;
        this.server = server;
        this.control = control;
    }

    void expect(long tableId, long position) {
        dueBy.put(tableId, position);
    }

    /**
     * The ids of the tables that are due in a stream which has come this far, and have no proof.
     *
     * @param latest those of its latest batch
     */
    List<Long> unproven(List<Outbox.Truncation> latest, long upto, List<Followed> tables, History history)
            throws SQLException {
        if (dueBy.isEmpty()) {
            return List.of();
        }
        dueBy.keySet().retainAll(Set.copyOf(tables.stream().map(Followed::id).toList()));
        latest.forEach(truncation -> records.put(truncation.tableId(), truncation.record()));
        records.keySet().retainAll(dueBy.keySet());
        List<Long> unproven = new ArrayList<>();
        Map<Long, Map<WalFiles.DataFile, Long>> byRecord = new HashMap<>();
        for (Followed table : tables) {
            if (dueBy.getOrDefault(table.id(), Long.MAX_VALUE) <= upto) {
                dueBy.remove(table.id());
                Long record = records.remove(table.id());
                if (record == null) {
                    unproven.add(table.id());
                } else {
                    byRecord.computeIfAbsent(record, _ -> new HashMap<>()).put(fileOf(table.published()), table.id());
                }
            }
        }
        for (Map.Entry<Long, Map<WalFiles.DataFile, Long>> each : byRecord.entrySet()) {
            removeNamedBefore(each.getKey(), each.getValue().keySet(), history);
            unproven.addAll(each.getValue().values());
        }
        return List.copyOf(unproven);
    }

    private WalFiles.DataFile fileOf(Layout.Table table) throws SQLException {
        Layout.Storage storage = table.leaves().getFirst().storage();
        Long tablespace = storage.tablespace();
        return control.one(
                "SELECT dattablespace, oid FROM pg_database WHERE datname = current_database()",
                row -> new WalFiles.DataFile(
                        (int) (tablespace == null || tablespace == 0 ? row.getLong(1) : tablespace),
                        (int) row.getLong(2),
                        (int) storage.file()));
    }

    /** Each stretch stays in one file of the log, since the one before may be gone. */
    private void removeNamedBefore(long record, Set<WalFiles.DataFile> files, History history) throws SQLException {
        WalPages pages = WalPages.of(control);
        long earliest = Math.max(0, record - MOST_SEARCHED_BYTES);
        for (long end = record, bytes = FIRST_STRETCH_BYTES; !files.isEmpty() && end > earliest; ) {
            long start = Math.max(end - bytes, Math.max(earliest, pages.startOfFileBefore(end)));
            Session reading = sessions.openForReplication(server, TIMEOUT);
            try {
                files.removeAll(new WalFiles(reading, history.numberAt(end - 1))
                        .named(files, start, Math.min(record, end + OVERLAP_BYTES)));
            } catch (SQLException e) {
                if (Sessions.isOutage(e)) {
                    throw e;
                }
                return;
            } finally {
                reading.abort();
            }
            end = start;
            bytes = Math.min(bytes * STRETCH_GROWTH, MOST_SEARCHED_BYTES);
        }
    }
}
