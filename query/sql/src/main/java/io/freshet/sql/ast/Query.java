package io.freshet.sql.ast;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A whole query: its WITH list, its body, and the clauses that order and cut the body's rows. */
public record Query(
        With with,
        Body body,
        List<OrderItem> order,
        @Nullable Expression limit,
        @Nullable Expression offset,
        boolean withTies) {

    public static Query of(Body body) {
        return new Query(With.NONE, body, List.of(), null, null, false);
    }

    /** Whether the body is all there is. */
    public boolean isBare() {
        return with.tables().isEmpty() && order.isEmpty() && limit == null && offset == null;
    }

    public record With(boolean recursive, List<CommonTable> tables) {
        public static final With NONE = new With(false, List.of());
    }

    public record CommonTable(String name, List<String> columns, Query query, Materialized materialized) {}

    /** Whether a WITH query is computed apart from the queries that read it. */
    public enum Materialized {
        ALWAYS,
        NEVER,
        IF_READ_TWICE
    }

    public sealed interface Body {}

    /** One SELECT. DISTINCT ON leaves {@code distinct} false. */
    public record Select(
            boolean distinct,
            List<Expression> distinctOn,
            List<Item> items,
            List<From> from,
            @Nullable Expression where,
            @Nullable GroupBy groupBy,
            @Nullable Expression having,
            Map<String, WindowSpec> windows)
            implements Body {}

    public record Values(List<List<Expression>> rows) implements Body {}

    /** A run of two or more queries, joined from left to right by the same operator. */
    public record SetOperation(SetOperator operator, boolean all, List<Query> operands) implements Body {}

    public enum SetOperator {
        UNION,
        INTERSECT,
        EXCEPT
    }

    public record Item(Expression value, @Nullable String alias) {}

    /**
     * GROUP BY with ROLLUP, CUBE and GROUPING SETS written out. A plain GROUP BY has one set.
     *
     * @param distinct whether repeated sets count once
     */
    public record GroupBy(List<List<Expression>> sets, boolean distinct) {}
}
