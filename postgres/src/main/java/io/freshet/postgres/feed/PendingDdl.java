package io.freshet.postgres.feed;

import io.freshet.plan.SourceDef;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.WalFiles;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A primary decodes past a commit before its catalog shows it, for as long as a synchronous standby keeps that waiting. DDL
 * that changes no row is not in the stream at all. Its locks show that it is under way, and the log whether it has committed.
 */
record PendingDdl(Sessions sessions, SourceDef.Server server, Session control) {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL = Duration.ofMillis(2);
    private static final Duration SLOW_POLL = Duration.ofMillis(50);

    @SuppressWarnings("InlineFormatString") // Long queries read better with names.
    private static final String ALTERING = """
            WITH held AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
            SELECT transactionid::text, convert_to(gid, getdatabaseencoding())
            FROM held LEFT JOIN pg_prepared_xacts ON transaction = transactionid
            WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND virtualtransaction IN (
              SELECT virtualtransaction FROM held
              WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
                AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')
                AND (locktype = 'object' OR (locktype = 'relation' AND relation = ANY (%s))))""";

    /** Returns once the catalog shows all the DDL on these relations that committed between the two positions. */
    void await(Set<Long> relations, long after, long upto) throws SQLException, InterruptedException {
        List<WalFiles.Transaction> altering = upto > after ? altering(relations) : List.of();
        if (altering.isEmpty()) {
            return;
        }
        Set<Integer> committed;
        Session reading = sessions.openForReplication(server, TIMEOUT);
        try {
            committed = new WalFiles(reading, reading.timeline().number()).committed(altering, after, upto);
        } catch (SQLException e) {
            // Without the log there is no telling, so they are all waited for.
            committed = xidsOf(altering);
        } finally {
            reading.abort();
        }
        awaitEnd(relations, committed, POLL);
    }

    /** Returns once the DDL that is now under way on these relations has ended, either way. */
    void outlast(Set<Long> relations) throws SQLException, InterruptedException {
        awaitEnd(relations, xidsOf(altering(relations)), SLOW_POLL);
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
