package io.freshet.checker.client;

import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Books;
import io.freshet.checker.model.Step;
import io.freshet.checker.model.View;
import java.time.Duration;
import java.util.List;

/** Rows that expire into a rollup, whose own rows expire into a second. One writer adds some with each of its commits. */
final class Pings extends Tally {
    private static final Duration LIFE = Duration.ofSeconds(5);
    private static final Duration LONGEST_OVERDUE = Duration.ofMinutes(2);

    private static final View VIEW = new View("audit_pinged", """
            SELECT w.commits, every.pings, coalesce(gone.last, 0) AS last_gone,
                   coalesce(kept.first, gone.last, 0) AS first_kept, coalesce(kept.last, gone.last, 0) AS last_kept
            FROM shipments.audit_writers w,
                 (SELECT coalesce(sum(pings), 0) AS pings FROM (SELECT 1 AS pings FROM shipments.audit_pings
                    UNION ALL SELECT pings FROM shipments.audit_seconds UNION ALL SELECT pings FROM shipments.audit_ages) p) every,
                 (SELECT floor(1000 * extract(epoch FROM max(last)))::bigint AS last FROM (SELECT last FROM shipments.audit_seconds
                    UNION ALL SELECT last FROM shipments.audit_ages) l) gone,
                 (SELECT floor(1000 * extract(epoch FROM min(at)))::bigint AS first,
                         floor(1000 * extract(epoch FROM max(at)))::bigint AS last FROM shipments.audit_pings) kept
            WHERE w.id =\s""" + Books.PINGER, List.of(Step.Ping.SOURCE));

    static final List<String> DEFINITIONS = List.of("""
            CREATE TABLE shipments.audit_pings (ticket bigint, part int, at timestamptz, PRIMARY KEY (ticket, part))
            WITH (expire_by = at, expire_after = '%d seconds')""".formatted(LIFE.toSeconds()), """
            CREATE TABLE shipments.audit_seconds WITH (expire_by = second, expire_after = '20 seconds') ON EXPIRY AS
            SELECT date_trunc('second', at) AS second, nullif(part % 2, 0) AS odd, count(*) AS pings, max(at) AS last
            FROM shipments.audit_pings GROUP BY 1, 2""", """
            CREATE TABLE shipments.audit_ages ON EXPIRY AS
            SELECT odd, sum(pings) AS pings, max(last) AS last FROM shipments.audit_seconds GROUP BY 1""", VIEW.create());

    Pings(Context context) {
        super(context, VIEW, Promise.EXPIRED_ONCE);
    }

    /** Each row counts once. None goes early, or before an older one, and none stays for long. */
    @Override
    boolean holds(long[] row) {
        long lastGone = row[2];
        long firstKept = row[3];
        return row[1] == row[0] * Step.Ping.ROWS
                && lastGone + LIFE.toMillis() <= System.currentTimeMillis()
                && lastGone <= firstKept
                && row[4] - firstKept <= LONGEST_OVERDUE.toMillis();
    }
}
