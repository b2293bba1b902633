package io.freshet.postgres.feed;

import io.freshet.catalog.ServerUrl;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.decode.Outbox;
import io.freshet.postgres.server.History;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.postgres.server.WalFiles;
import io.freshet.postgres.server.WalPages;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a table's new file came of a {@code TRUNCATE}, where the catalog can't. The stream must truncate the table, and
 * the server's log must name the file before that record. Any rewrite that came later would have left another.
 */
final class Truncations {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** How far before its record a file is looked for, in turn. It is made just before, but other sessions write meanwhile. */
    private static final List<Long> REACHES = List.of(64L << 10, 1L << 20, 8L << 20, 64L << 20);

    /** To read through this much log between two stretches takes about as long as a new connection. */
    private static final long BRIDGED_BYTES = 1 << 20;

    /** More than a file's name and a page's header, so that no name is lost between two stretches. */
    private static final int OVERLAP_BYTES = 64;

    /** The sender of the last stretch takes a moment to end. */
    private static final Duration SENDER_WAIT = Duration.ofMillis(20);

    private static final int MOST_SENDER_WAITS = 5;

    /** A table's present file, and where the record starts that last truncated it. */
    private record Claim(long tableId, WalFiles.DataFile file, long record) {}

    private record Stretch(long from, long upto, List<Claim> claims) {}

    private final Sessions sessions;
    private final ServerUrl server;
    private final Session control;
    private final Slot slot;

    /** By table id, the position by which its truncation must have come. */
    private final Map<Long, Long> dueBy = new HashMap<>();

    /** For those tables, where the record of the latest starts. */
    private final Map<Long, Long> records = new HashMap<>();

    Truncations(Sessions sessions, ServerUrl server, Session control, Slot slot) {
        this.sessions = sessions;
        this.server = server;
        this.control = control;
        this.slot = slot;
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
            throws SQLException, InterruptedException {
        if (dueBy.isEmpty()) {
            return List.of();
        }
        dueBy.keySet().retainAll(Set.copyOf(tables.stream().map(Followed::id).toList()));
        latest.forEach(truncation -> records.put(truncation.tableId(), truncation.record()));
        records.keySet().retainAll(dueBy.keySet());
        List<Followed> due = tables.stream()
                .filter(table -> dueBy.getOrDefault(table.id(), Long.MAX_VALUE) <= upto)
                .toList();
        Set<Long> unproven = due.stream().map(Followed::id).collect(Collectors.toCollection(LinkedHashSet::new));
        if (unproven.stream().anyMatch(records::containsKey)) {
            prove(claimsOf(due), unproven, history);
        }
        due.forEach(table -> dueBy.remove(table.id()));
        return List.copyOf(unproven);
    }

    /** In the order of their records. */
    private List<Claim> claimsOf(List<Followed> tables) throws SQLException {
        WalFiles.DataFile usual = control.one(
                "SELECT dattablespace, oid FROM pg_database WHERE datname = current_database()",
                row -> new WalFiles.DataFile((int) row.getLong(1), (int) row.getLong(2), 0));
        List<Claim> claims = new ArrayList<>();
        for (Followed table : tables) {
            Layout.Storage storage = table.published().leaves().getFirst().storage();
            Long own = storage.tablespace();
            int tablespace = own == null || own == 0 ? usual.tablespace() : own.intValue();
            Long record = records.get(table.id());
            if (record != null) {
                claims.add(new Claim(
                        table.id(), new WalFiles.DataFile(tablespace, usual.database(), (int) storage.file()), record));
            }
        }
        claims.sort(Comparator.comparingLong(Claim::record));
        return claims;
    }

    /** Removes the ids that it finds a proof for. The log may be gone before the slot's part, which has each whole transaction. */
    private void prove(List<Claim> claims, Set<Long> unproven, History history)
            throws SQLException, InterruptedException {
        long kept = Math.min(slot.restartPoint(control), claims.getFirst().record());
        long earliest = WalPages.of(control).startOfFileBefore(kept + 1);
        long searched = 0;
        for (long reach : REACHES) {
            List<Claim> left = claims.stream()
                    .filter(claim -> unproven.contains(claim.tableId()))
                    .toList();
            for (Stretch stretch : stretchesFor(left, reach, searched, earliest)) {
                Map<WalFiles.DataFile, Long> named = search(stretch, history);
                if (named == null) {
                    return;
                }
                stretch.claims().stream()
                        .filter(claim -> named.getOrDefault(claim.file(), Long.MAX_VALUE) < claim.record())
                        .forEach(claim -> unproven.remove(claim.tableId()));
            }
            searched = reach - OVERLAP_BYTES;
        }
    }

    /** The log between two distances before each record. Parts that are close are joined, since each takes a connection. */
    private static List<Stretch> stretchesFor(List<Claim> claims, long far, long near, long earliest) {
        List<Stretch> stretches = new ArrayList<>();
        for (Claim claim : claims) {
            long from = Math.max(earliest, claim.record() - far);
            long upto = claim.record() - near;
            if (from < upto) {
                Stretch joined =
                        !stretches.isEmpty() && from - stretches.getLast().upto() <= BRIDGED_BYTES
                                ? stretches.removeLast()
                                : new Stretch(from, upto, new ArrayList<>());
                joined.claims().add(claim);
                stretches.add(new Stretch(joined.from(), upto, joined.claims()));
            }
        }
        return stretches;
    }

    /** Null if the server has no sender to spare, or won't send that. To try again would hold every other table up. */
    private @Nullable Map<WalFiles.DataFile, Long> search(Stretch stretch, History history)
            throws SQLException, InterruptedException {
        Set<WalFiles.DataFile> files =
                stretch.claims().stream().map(Claim::file).collect(Collectors.toSet());
        for (int waits = 0; ; waits++) {
            Session reading = null;
            try {
                reading = sessions.openForReplication(server, TIMEOUT);
                return new WalFiles(reading, history.numberAt(stretch.upto() - 1))
                        .firstNamed(files, stretch.from(), stretch.upto());
            } catch (SQLException e) {
                if (Sessions.isOutage(e)) {
                    throw e;
                }
                if (reading != null || waits == MOST_SENDER_WAITS) {
                    return null;
                }
                Thread.sleep(SENDER_WAIT);
            } finally {
                if (reading != null) {
                    reading.abort();
                }
            }
        }
    }
}
