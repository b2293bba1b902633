package io.freshet.sql.bind;

import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Computed;

/**
 * Tells how much PostgreSQL has computed once it has given a query's first row. It goes by the sorts that the query asks for,
 * since a plan's order may only be the one in which PostgreSQL happens to give the rows.
 */
final class FirstRow {
    private final Context context;
    private final boolean inCursor;

    private FirstRow(Context context, boolean inCursor) {
        this.context = context;
        this.inCursor = inCursor;
    }

    /** The statement must have been bound in this context. */
    static Computed computed(Statement statement, Context context) {
        Statement rows = statement instanceof Statement.DeclareCursor cursor ? cursor.rows() : statement;
        return rows instanceof Statement.Select(Query query)
                ? new FirstRow(context, statement instanceof Statement.DeclareCursor).computed(query)
                : Computed.NONE;
    }

    private Computed computed(Query query) {
        if (!query.order().isEmpty()) {
            LastSort sort = context.lastSorts.get(query.body());
            if (sort == null) {
                return Computed.ALL;
            }
            if (!sort.isNeedless()) {
                return sort.settlesResults(context.subqueries, inCursor || query.limit() != null)
                        ? Computed.ALL
                        : Computed.UNKNOWN;
            }
            if (sort.windows().isEmpty()
                    && !computes(sort.select())
                    && sort.select().where() == null
                    && sort.select().from().size() == 1
                    && sort.select().from().getFirst() instanceof From.Derived sorted
                    && computed(sorted.query()) == Computed.ALL) {
                return Computed.ALL;
            }
        }
        return computesBelow(query, false) ? Computed.UNKNOWN : Computed.NONE;
    }

    /** @param gathered whether what reads the query may take all of its rows before it gives one */
    private boolean computesAhead(Query query, boolean gathered) {
        return computesBelow(query, gathered || !query.order().isEmpty());
    }

    private boolean computesBelow(Query query, boolean ahead) {
        return query.with().tables().stream().anyMatch(table -> computesAhead(table.query(), true))
                || switch (query.body()) {
                    case Query.Select select -> computesAhead(select, ahead);
                    case Query.Values _ -> ahead;
                    case Query.SetOperation set ->
                        set.operands().stream().anyMatch(operand -> computesAhead(operand, ahead || !set.all()));
                };
    }

    private boolean computesAhead(Query.Select select, boolean gathered) {
        boolean ahead = gathered || select.distinct() || !select.distinctOn().isEmpty();
        boolean gathers = ahead || select.from().size() > 1 || select.groupBy() != null;
        LastSort sort = context.lastSorts.get(select);
        return (ahead && computes(select))
                || (sort != null && sort.repeatsResult(context.subqueries))
                || select.from().stream().anyMatch(from -> computesAhead(from, gathers));
    }

    private static boolean computes(Query.Select select) {
        return select.items().stream()
                .map(Query.Item::value)
                .anyMatch(value -> !(value instanceof Expression.ColumnName || value instanceof Expression.Star));
    }

    private boolean computesAhead(From from, boolean gathered) {
        return switch (from) {
            case From.Derived derived -> computesAhead(derived.query(), gathered);
            case From.Joined joined -> computesAhead(joined.left(), true) || computesAhead(joined.right(), true);
            case From.Relation _, From.TableFunction _ -> false;
        };
    }
}
