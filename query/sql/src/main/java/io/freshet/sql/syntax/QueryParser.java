package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.OrderItem;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.Query.SetOperator;
import io.freshet.sql.ast.WindowSpec;
import io.freshet.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** WITH, SELECT, VALUES, set operations, ORDER BY and LIMIT. */
final class QueryParser {
    private static final int QUERY_DEPTH = 3;

    private final Tokens in;
    private final ExpressionParser expressions;
    private final FromParser from;

    QueryParser(Tokens in) {
        this.in = in;
        this.expressions = new ExpressionParser(in, this);
        this.from = new FromParser(in, expressions, this);
    }

    ExpressionParser expressions() {
        return expressions;
    }

    FromParser from() {
        return from;
    }

    Query parenthesized() {
        return in.parenthesized(this::query);
    }

    Query query() {
        return queryAfter(with());
    }

    Query queryAfter(Query.With with) {
        int outer = in.enter(QUERY_DEPTH);
        Query query = withClauses(with, setOperations(false));
        if (in.sees("for") && !in.accept("for", "read", "only")) {
            throw SqlException.unsupported("a locking clause (FOR UPDATE, FOR SHARE)");
        }
        in.leave(outer);
        return query;
    }

    Query.With with() {
        if (!in.accept("with")) {
            return Query.With.NONE;
        }
        int outer = in.enter(QUERY_DEPTH);
        Query.With with =
                new Query.With(in.accept("recursive"), in.commaList(() -> in.placed(in.peek(), commonTable())));
        in.leave(outer);
        return with;
    }

    private Query.CommonTable commonTable() {
        String name = in.name();
        List<String> columns = in.optionalNames();
        in.expect("as");
        Query.Materialized materialized = in.accept("materialized")
                ? Query.Materialized.ALWAYS
                : in.accept("not", "materialized") ? Query.Materialized.NEVER : Query.Materialized.IF_READ_TWICE;
        if (in.sees("(", "insert") || in.sees("(", "update") || in.sees("(", "delete")) {
            throw SqlException.unsupported("a data-modifying statement in WITH");
        }
        Query query = parenthesized();
        in.refuse("search");
        in.refuse("cycle");
        return new Query.CommonTable(name, columns, query, materialized);
    }

    /** INTERSECT binds more tightly than UNION and EXCEPT. A run of one operator stays flat, however long it is. */
    private Query setOperations(boolean intersections) {
        int outer = in.enter(0);
        Supplier<Query> operand = intersections ? this::primary : () -> setOperations(true);
        Query left = operand.get();
        Query.SetOperation run = null;
        while (intersections ? in.sees("intersect") : in.sees("union") || in.sees("except")) {
            SetOperator operator = SetOperator.valueOf(in.label().toUpperCase(Locale.ROOT));
            boolean all = !in.accept("distinct") && in.accept("all");
            if (run == null || run.operator() != operator || run.all() != all) {
                in.enter(QUERY_DEPTH);
                run = new Query.SetOperation(operator, all, new ArrayList<>(List.of(left)));
                left = Query.of(run);
            }
            run.operands().add(operand.get());
        }
        in.leave(outer);
        return left;
    }

    private Query primary() {
        if (in.sees("(")) {
            return parenthesized();
        } else if (in.accept("values")) {
            return Query.of(new Query.Values(in.commaList(() -> in.parenthesized(expressions::list))));
        } else if (in.sees("table")) {
            Query.Item all = new Query.Item(in.placed(in.next(), new Expression.Star(List.of())), null);
            return select(
                    List.of(all), in.placed(in.peek(), new From.Relation(in.qualifiedName(), null, From.Heirs.ALL)));
        }
        in.expect("select");
        return Query.of(select());
    }

    /** A query for these columns of a relation, or with none for all of them. */
    static Query selectFrom(Name relation, List<String> columns, From.Heirs heirs) {
        List<Query.Item> items = new ArrayList<>();
        for (String column : columns) {
            items.add(new Query.Item(new Expression.ColumnName(List.of(), column), null));
        }
        if (items.isEmpty()) {
            items.add(new Query.Item(new Expression.Star(List.of()), null));
        }
        return select(items, new From.Relation(relation, null, heirs));
    }

    private static Query select(List<Query.Item> items, From from) {
        return Query.of(new Query.Select(false, List.of(), items, List.of(from), null, null, null, Map.of()));
    }

    static Query selectValue(Expression value, @Nullable String name) {
        return Query.of(new Query.Select(
                false, List.of(), List.of(new Query.Item(value, name)), List.of(), null, null, null, Map.of()));
    }

    private Query.Select select() {
        List<Expression> distinctOn = in.accept("distinct", "on") ? in.parenthesized(expressions::list) : List.of();
        boolean distinct = distinctOn.isEmpty() && !in.accept("all") && in.accept("distinct");
        List<Query.Item> items = !distinct && distinctOn.isEmpty() && seesEndOfItems() ? List.of() : items();
        if (in.sees("into")) {
            throw SqlException.unsupported("SELECT INTO");
        }
        List<From> tables = from.listAfter("from");
        Expression where = expressions.after("where");
        Query.GroupBy groupBy = in.accept("group", "by") ? new GroupByParser(in, expressions).groupBy() : null;
        Expression having = expressions.after("having");
        Map<String, WindowSpec> windows = new WindowParser(in, expressions, this).windowClause();
        return new Query.Select(distinct, distinctOn, items, tables, where, groupBy, having, windows);
    }

    private boolean seesEndOfItems() {
        return switch (in.peek().syntax()) {
            case ")", ";", "from", "where", "group", "having", "order", "limit", "offset" -> true;
            case "union", "intersect", "except" -> true;
            default -> in.sees(Kind.END);
        };
    }

    List<Query.Item> items() {
        return in.commaList(() -> in.placed(in.peek(), item()));
    }

    private Query.Item item() {
        if (in.sees("*")) {
            return new Query.Item(in.placed(in.next(), new Expression.Star(List.of())), null);
        }
        Expression value = expressions.expression();
        boolean labelled = in.accept("as")
                || (in.peek().isLabel() && Keywords.canBeBareLabel(in.peek().syntax()));
        return new Query.Item(value, labelled ? in.label() : null);
    }

    /** The items of the ORDER BY that comes next, or none. */
    List<OrderItem> orderBy() {
        List<OrderItem> items = in.accept("order", "by") ? in.commaList(this::orderItem) : List.of();
        if (items.size() > Parser.MAX_COLUMNS) {
            throw Parser.tooManyColumns("ORDER BY");
        }
        return items;
    }

    private OrderItem orderItem() {
        Expression value = expressions.expression();
        boolean descending =
                !in.accept("asc") && !in.accept("using", "<") && (in.accept("desc") || in.accept("using", ">"));
        if (in.sees("using")) {
            throw SqlException.unsupported("ORDER BY with an operator other than < and >");
        }
        boolean nullsFirst = in.accept("nulls", "first") || (!in.accept("nulls", "last") && descending);
        return new OrderItem(value, descending, nullsFirst);
    }

    /** Clauses after a query in parentheses are that query's own, as if they stood inside. */
    private Query withClauses(Query.With with, Query inner) {
        if (!with.tables().isEmpty() && !inner.with().tables().isEmpty()) {
            throw repeated("WITH");
        }
        List<OrderItem> order = orderBy();
        if (!order.isEmpty() && !inner.order().isEmpty()) {
            throw repeated("ORDER BY");
        }
        Expression limit = inner.limit();
        Expression offset = inner.offset();
        boolean withTies = inner.withTies();
        while (true) {
            if (in.accept("limit")) {
                limit = once("LIMIT", limit, in.accept("all") ? new Expression.Null() : expressions.expression());
            } else if (in.accept("fetch", "first") || in.accept("fetch", "next")) {
                boolean counted = !in.sees("row") && !in.sees("rows");
                limit = once("LIMIT", limit, counted ? expressions.expression() : new Expression.Numeral("1"));
                withTies = fetchEnding();
            } else if (in.accept("offset")) {
                offset = once("OFFSET", offset, expressions.expression());
                in.acceptAny("row", "rows");
            } else {
                return new Query(
                        with.tables().isEmpty() ? inner.with() : with,
                        inner.body(),
                        order.isEmpty() ? inner.order() : order,
                        limit,
                        offset,
                        withTies);
            }
        }
    }

    private boolean fetchEnding() {
        if (!in.acceptAny("row", "rows")) {
            throw in.syntaxError();
        }
        boolean withTies = in.accept("with", "ties");
        if (!withTies) {
            in.expect("only");
        }
        return withTies;
    }

    private static Expression once(String clause, @Nullable Expression earlier, Expression value) {
        if (earlier != null) {
            throw repeated(clause);
        }
        return value;
    }

    private static SqlException repeated(String clause) {
        return new SqlException(SqlState.SYNTAX_ERROR, "multiple " + clause + " clauses not allowed");
    }
}
