package io.freshet.postgres.feed;

import io.freshet.catalog.ServerUrl;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.WalFiles;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A primary decodes past a commit before its catalog shows it, for as long as a synchronous standby keeps that waiting. DDL
 * that changes no row is not in the stream at all. Its locks show that it is under way, and the log whether it has committed.
 */
final class PendingDdl {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL = Duration.ofMillis(2);
    private static final Duration SLOW_POLL = Duration.ofMillis(50);

    /** Of other objects, only those count that a description is made from. A table's own types go with it. */
    @SuppressWarnings("InlineFormatString") // Long queries read better with names.
    private static final String ALTERING = """
            WITH held AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
            SELECT transactionid::text, convert_to(gid, getdatabaseencoding())
            FROM held LEFT JOIN pg_prepared_xacts ON transaction = transactionid
            WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND virtualtransaction IN (
              SELECT virtualtransaction FROM held
              WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
                AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')
                AND CASE WHEN locktype = 'relation' THEN relation = ANY (%s)
                         WHEN locktype <> 'object' THEN false
                         WHEN classid = 'pg_type'::regclass THEN (SELECT typtype <> 'c' AND typarray <> 0 FROM pg_type WHERE oid = objid)
                         ELSE classid = ANY ('{pg_namespace, pg_publication, pg_publication_rel, pg_publication_namespace}'::regclass[]) END)""";

    /** The log, read on from batch to batch for as long as DDL is under way. */
    private record Tail(Session session, WalFiles log) {}

    private final Sessions sessions;
    private final ServerUrl server;
    private final Session control;
    private @Nullable Tail tail;

    /** The caller closes the sessions. */
    PendingDdl(Sessions sessions, ServerUrl server, Session control) {
        this.sessions = sessions;
        this.server = server;
        this.control = control;
    }

    Sessions sessions() {
        return sessions;
    }

    ServerUrl server() {
        return server;
    }

    Session control() {
        return control;
    }

    /** Returns once the catalog shows all the DDL on these relations that committed between the two positions. */
    void await(Set<Long> relations, long after, long upto) throws SQLException, InterruptedException {
        if (upto <= after) {
            return;
        }
        List<WalFiles.Transaction> altering = altering(relations);
        if (altering.isEmpty()) {
            closeTail();
        } else {
            awaitEnd(relations, committed(altering, after, upto), POLL);
        }
    }

    /** Returns once the DDL that is now under way on these relations has ended, either way. */
    void outlast(Set<Long> relations) throws SQLException, InterruptedException {
        awaitEnd(relations, xidsOf(altering(relations)), SLOW_POLL);
    }

    private Set<Integer> committed(List<WalFiles.Transaction> altering, long after, long upto) throws SQLException {
        boolean isNew = tail == null;
        if (tail == null) {
            Session reading = sessions.openForReplication(server, TIMEOUT);
            // A server that shuts down would otherwise wait long for a reader that has gone silent.
            reading.execute("SET wal_sender_timeout = '8s'");
            tail = new Tail(reading, new WalFiles(reading, reading.timeline().number()));
        }
        try {
            return tail.log().committed(altering, after, upto);
        } catch (SQLException e) {
            closeTail();
            // Without the log there is no telling, so they are all waited for. An old session may only have timed out.
            return isNew ? xidsOf(altering) : committed(altering, after, upto);
        }
    }

    private void closeTail() {
        if (tail != null) {
            tail.session().close();
            tail = null;
        }
    }

    private void awaitEnd(Set<Long> relations, Set<Integer> xids, Duration poll)
            throws SQLException, InterruptedException {
        while (!xids.isEmpty() && !Collections.disjoint(xidsOf(altering(relations)), xids)) {
            Thread.sleep(poll);
        }
    }

    private static Set<Integer> xidsOf(List<WalFiles.Transaction> transactions) {
        return transactions.stream().map(WalFiles.Transaction::xid).collect(Collectors.toSet());
    }

    private List<WalFiles.Transaction> altering(Set<Long> relations) throws SQLException {
        return control.all(
                ALTERING.formatted(Session.oids(relations)),
                row -> new WalFiles.Transaction((int) row.getLong(1), row.getBytes(2)));
    }
}
