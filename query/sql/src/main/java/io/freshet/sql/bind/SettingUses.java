package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.sql.rel.ColumnIds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A statement's calls of {@code current_setting} are made once, before its rows are read, and in the order written. So a SELECT is refused
 * if it reads a setting that it changes, where PostgreSQL would make those calls in another order, or by turns.
 */
final class SettingUses {
    /** @param name null unless it is a constant */
    private record Use(@Nullable String name, boolean changes, boolean takesColumns) {
        boolean isSeenBy(Use read) {
            return changes && !read.changes && (name == null || read.name == null || name.equalsIgnoreCase(read.name));
        }
    }

    private final List<Use> uses = new ArrayList<>();

    void note(String function, List<Expr> arguments) {
        if (function.equals("current_setting") || function.equals("set_config")) {
            uses.add(new Use(
                    arguments.getFirst() instanceof Expr.Literal(Datum.Bytes name, SqlType _) ? name.text() : null,
                    function.equals("set_config"),
                    !ColumnIds.usedBy(arguments).isEmpty()));
        }
    }

    /** A place among the calls. */
    int count() {
        return uses.size();
    }

    /** Checks the calls of one SELECT, from those in its results on. Those of WHERE follow them, but PostgreSQL makes them first. */
    void check(int results, int where, int rest, BooleanSupplier mayHaveRows) {
        for (int change = results; change < uses.size(); change++) {
            Use use = uses.get(change);
            for (int read = results; use.changes && read < uses.size(); read++) {
                boolean isTested = change < where && read >= where && read < rest;
                boolean byTurns = (read < change || use.takesColumns) && !uses.get(read).takesColumns;
                if (use.isSeenBy(uses.get(read)) && (isTested || (byTurns && mayHaveRows.getAsBoolean()))) {
                    throw SqlException.unsupported(
                            "current_setting() of what set_config() changes in the same SELECT, in its condition or from row to row,");
                }
            }
        }
    }
}
