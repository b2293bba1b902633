package io.freshet.gateway.statement;

import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.Statement;

/** How much of a query's remaining results PostgreSQL has computed. */
public enum Computed {
    NONE,
    /** Some or all, depending on its plan. */
    UNKNOWN,
    ALL;

    /** It goes by the text, since a plan's order may only be the one in which PostgreSQL happens to give the rows. */
    public static Computed afterFirstRow(Statement syntax) {
        Statement rows = syntax instanceof Statement.DeclareCursor cursor ? cursor.rows() : syntax;
        if (!(rows instanceof Statement.Select(Query written))) {
            return NONE;
        }
        if (!written.order().isEmpty()) {
            return ALL;
        }
        return computesAhead(written, false) ? UNKNOWN : NONE;
    }

    /** @param gathered whether what reads the query may take all of its rows before it gives one */
    private static boolean computesAhead(Query query, boolean gathered) {
        boolean ahead = gathered || !query.order().isEmpty();
        return query.with().tables().stream().anyMatch(table -> computesAhead(table.query(), true))
                || switch (query.body()) {
                    case Query.Select select -> computesAhead(select, ahead);
                    case Query.Values _ -> ahead;
                    case Query.SetOperation set ->
                        set.operands().stream().anyMatch(operand -> computesAhead(operand, ahead || !set.all()));
                };
    }

    private static boolean computesAhead(Query.Select select, boolean gathered) {
        boolean ahead = gathered || select.distinct() || !select.distinctOn().isEmpty();
        boolean computes = select.items().stream()
                .map(Query.Item::value)
                .anyMatch(value -> !(value instanceof Expression.ColumnName || value instanceof Expression.Star));
        boolean gathers = ahead || select.from().size() > 1 || select.groupBy() != null;
        return (ahead && computes) || select.from().stream().anyMatch(from -> computesAhead(from, gathers));
    }

    private static boolean computesAhead(From from, boolean gathered) {
        return switch (from) {
            case From.Derived derived -> computesAhead(derived.query(), gathered);
            case From.Joined joined -> computesAhead(joined.left(), true) || computesAhead(joined.right(), true);
            case From.Relation _, From.TableFunction _ -> false;
        };
    }
}
