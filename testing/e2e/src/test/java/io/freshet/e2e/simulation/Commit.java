package io.freshet.e2e.simulation;

import io.freshet.core.row.RowBuilder;
import io.freshet.e2e.simulation.ViewKind.Row;
import io.freshet.source.Operation;
import java.util.ArrayList;
import java.util.List;

/**
 * One transaction: what it does, in SQL and again in Java, and what its client was told. It also appends its id to the
 * source's ledger, which settles afterwards whether and where it committed. Times are places in the order of events.
 */
final class Commit {
    private static final int KEYS = 12;
    private static final int KEPT = 20;

    final String source;
    final long id;
    final long sent;
    long acknowledged = Long.MAX_VALUE;
    long position;
    boolean refused;

    Commit(String source, long id, long sent) {
        this.source = source;
        this.id = id;
        this.sent = sent;
    }

    List<Operation> operations(Scenario scenario) {
        return List.of(
                scenario.change("DELETE FROM " + source + ".t WHERE k = $1 AND id < $2", row(key(1), id - KEPT)),
                scenario.change("UPDATE " + source + ".t SET v = v + 1 WHERE k = $1", row(key(5))),
                scenario.change("INSERT INTO " + source + ".t VALUES ($1, $2, 0)", row(id, key(7))),
                scenario.change("UPDATE " + source + ".ledger SET ids = ids || ' ' || $1::bigint", row(id)));
    }

    List<Row> applyTo(List<Row> table) {
        List<Row> next = new ArrayList<>();
        for (Row row : table) {
            if (row.k() != key(1) || row.id() >= id - KEPT) {
                next.add(row.k() == key(5) ? new Row(row.id(), row.k(), row.v() + 1) : row);
            }
        }
        next.add(new Row(id, key(7), 0));
        return next;
    }

    private long key(int stride) {
        return id * stride % KEYS;
    }

    private static byte[] row(long... words) {
        RowBuilder row = new RowBuilder();
        for (long word : words) {
            row.addWord(word);
        }
        return row.toBytes();
    }
}
