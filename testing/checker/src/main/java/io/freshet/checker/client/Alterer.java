package io.freshet.checker.client;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Table;
import io.freshet.checker.model.View;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * Adds a column to the accounts that everybody writes and watches, makes a view of it, and drops both, again and again.
 * The standing views and their clients must notice nothing.
 */
public final class Alterer extends Errand {
    private static final String IN_USE = "2BP01";
    private static final String NO_SUCH_COLUMN = "42703";

    private final String source;
    private final String table;
    private long value;

    public Alterer(Context context, String source) {
        super(context, "alterer", Duration.ofSeconds(10));
        this.source = source;
        this.table = Table.ACCOUNTS.in(source);
    }

    @Override
    void takeTurn() {
        String column = uniqueName("extra");
        String query = "SELECT branch, sum(balance + %s) AS total FROM " + table + " a GROUP BY branch";
        View view = new View(uniqueName("altered"), query.formatted(++value), List.of(source));
        reachedMidway();
        persistIn("ALTER TABLE %s ADD COLUMN IF NOT EXISTS %s bigint NOT NULL DEFAULT %d"
                .formatted(table, column, value));
        moveOn();
        Frontier acknowledged = context.judge().acknowledged();
        persistIn("CREATE MATERIALIZED VIEW IF NOT EXISTS " + view.name() + " AS " + query.formatted(column));
        context.judge().saw(persist(() -> Reader.read(this, view, null)), Promise.ALTERED, acknowledged);
        expect(IN_USE, "ALTER TABLE " + table + " DROP COLUMN " + column);
        persistIn("DROP MATERIALIZED VIEW IF EXISTS " + view.name());
        persistIn("ALTER TABLE " + table + " DROP COLUMN IF EXISTS " + column);
        expect(NO_SUCH_COLUMN, "SELECT " + column + " FROM " + table);
        Pause.millis(200);
    }

    private void expect(String state, String statement) {
        boolean isRefused = persist(() -> {
            try {
                execute(statement);
                return false;
            } catch (SQLException e) {
                if (stateOf(e).equals(state)) {
                    return true;
                }
                throw e;
            }
        });
        context.verdict()
                .check(Promise.ALTERED, isRefused, () -> label() + " did not get " + state + " for " + statement);
    }
}
