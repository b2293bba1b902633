package io.freshet.checker.client;

import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Books;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.Table;
import java.time.Duration;
import java.util.Map;

/** Adds a built-in source, writes to it, and reads that through a join with an older one. */
public final class Founder extends Errand {
    private final String source;

    public Founder(Context context, String source) {
        super(context, "founder", Duration.ofMinutes(3));
        this.source = source;
    }

    @Override
    void takeTurn() {
        stop();
        reachedMidway();
        persistIn("CREATE SOURCE IF NOT EXISTS " + source);
        persistIn("CREATE TABLE IF NOT EXISTS " + source + ".first (id bigint PRIMARY KEY)");
        persistIn(
                "CREATE MATERIALIZED VIEW IF NOT EXISTS first_of_%s AS SELECT count(*) FROM %1$s.first JOIN %s USING (id)"
                        .formatted(source, Table.WRITERS.in("orders")));
        persistIn("INSERT INTO " + source + ".first SELECT generate_series(0, 99) ON CONFLICT DO NOTHING");
        persistIn("REFRESH MATERIALIZED VIEW first_of_" + source);
        Rows joined = persist(() -> Reader.query(connection(), "TABLE first_of_" + source));
        Rows right = new Rows(Map.of(Integer.toString(Books.opening().writers().size()), 1L));
        context.verdict().check(Promise.MEMBERSHIP, joined.equals(right), () -> "a new source's view has " + joined);
    }
}
