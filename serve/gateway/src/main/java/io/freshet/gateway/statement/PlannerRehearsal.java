package io.freshet.gateway.statement;

import io.freshet.catalog.Catalog;
import io.freshet.gateway.query.Stored;
import io.freshet.sql.Sql;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Plans some made-up statements. The first that a JVM plans takes a third of a second to load the types and functions,
 * during which every loop that needs them stands still. It shares nothing, and may run on any thread.
 */
public final class PlannerRehearsal {
    /** Enough for the first compiler. */
    private static final int ROUNDS = 20;

    private static final String SCRIPT = """
            CREATE TABLE s.t (id bigint PRIMARY KEY, name text NOT NULL, amount numeric(12, 2), at timestamptz);
            CREATE MATERIALIZED VIEW v AS SELECT name, count(*) AS n, sum(amount) AS total FROM s.t GROUP BY name;
            INSERT INTO s.t VALUES ($1, $2, 1.5, '2026-01-01 12:00') ON CONFLICT (id) DO NOTHING;
            UPDATE s.t SET amount = amount + 1, at = now() + interval '1 hour' WHERE id = $1 RETURNING name;
            DELETE FROM s.t WHERE id IN (1, 2) AND lower(name) LIKE 'a%';
            SELECT * FROM v WHERE name = 'a' ORDER BY total DESC LIMIT 10;
            COPY (SUBSCRIBE v WHERE n = 1) TO STDOUT""";

    private PlannerRehearsal() {}

    public static void run(SystemObjects system) {
        AtomicLong ids = new AtomicLong(Integer.MAX_VALUE);
        for (int round = 0; round < ROUNDS; round++) {
            Catalog catalog = Catalog.empty(List.of("s"));
            for (var parsed : Sql.parse(SCRIPT)) {
                Environment environment = new Environment(catalog, system, ids::incrementAndGet);
                Planned planned = Planned.of(catalog, null, null, Sql.bind(parsed, environment, List.of()), Stored.ALL);
                if (planned.prepared().statement() instanceof Bound.Define define) {
                    catalog = catalog.apply(define.changes());
                }
            }
        }
    }
}
