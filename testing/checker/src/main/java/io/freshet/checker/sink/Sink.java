package io.freshet.checker.sink;

import io.freshet.checker.model.View;
import java.util.List;

/**
 * A sink, whose table or topic has its name.
 *
 * @param isTimed whether nearly every commit changes its rows. Only then does its target show how far behind it is.
 */
record Sink(String name, View view, List<String> columns, List<String> key, boolean isTimed) {
    /** Has branch 0 twice, about a third of the time. */
    private static final View CLASHING = new View("audit_clashing", """
            SELECT branch, sum(balance) AS total FROM orders.audit_accounts o GROUP BY branch
            UNION ALL SELECT min(branch), max(balance) FROM shipments.audit_accounts s HAVING sum(balance) % 3 = 0""", View.PAIRS.sources());

    /** The views that only sinks read. */
    static final List<View> OWN_VIEWS = List.of(View.GRID, CLASHING);

    static List<Sink> all(String prefix) {
        return List.of(
                new Sink(
                        prefix + "_pairs",
                        View.PAIRS,
                        List.of("branch", "pairs", "difference"),
                        List.of("branch"),
                        true),
                new Sink(
                        prefix + "_grid",
                        View.GRID,
                        List.of("branch", "id", "other", "balance"),
                        List.of("id", "other"),
                        true),
                new Sink(prefix + "_totals", View.TOTALS, List.of("branch", "total"), List.of("branch"), true),
                new Sink(prefix + "_clashing", CLASHING, List.of("branch", "total"), List.of("branch"), false));
    }
}
