package io.freshet.plan;

import io.freshet.core.codec.Tag;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One function of a {@link Plan.Window}, over its input row. The binder writes the other window functions in terms of
 * these: {@code lag(x, 2)} is the first value of the frame from two rows back to two rows back.
 */
public sealed interface WindowCall {
    SqlType type();

    /** What its result is made from. */
    default List<Expr> arguments() {
        return switch (this) {
            case Rank _ -> List.of();
            case Pick pick -> List.of(pick.value());
            case Aggregated aggregated -> aggregated.call().arguments();
        };
    }

    @Tag(1)
    record Rank(Ranking ranking) implements WindowCall {
        @Override
        public SqlType type() {
            return SqlType.INT8;
        }
    }

    enum Ranking {
        @Tag(1)
        ROW_NUMBER,
        @Tag(2)
        RANK,
        @Tag(3)
        DENSE_RANK
    }

    /**
     * The value at one row of the frame, or NULL if there is no such row.
     *
     * @param place from 1, or {@link #LAST}
     */
    @Tag(2)
    record Pick(Expr value, long place, Frame frame) implements WindowCall {
        public static final long LAST = -1;

        @Override
        public SqlType type() {
            return value.type();
        }
    }

    /** An aggregate of the frame's rows, taken in the window's order. It has no DISTINCT and no order of its own. */
    @Tag(3)
    record Aggregated(AggregateCall call, Frame frame) implements WindowCall {
        @Override
        public SqlType type() {
            return call.type();
        }
    }

    /** The rows of the partition from one edge to the other, both included. It may be empty. */
    record Frame(Edge start, Edge end, Exclusion exclusion) {
        public Frame(Edge start, Edge end) {
            this(start, end, Exclusion.NO_OTHERS);
        }

        Frame mapExpressions(UnaryOperator<Expr> rewrite) {
            return mapEdges(edge -> edge instanceof Edge.AtValue(Expr v) ? new Edge.AtValue(rewrite.apply(v)) : edge);
        }

        Frame mapEdges(UnaryOperator<Edge> rewrite) {
            return new Frame(rewrite.apply(start), rewrite.apply(end), exclusion);
        }
    }

    /** The rows that a frame leaves out: none, the current one, it and its peers, or its peers alone. */
    enum Exclusion {
        @Tag(1)
        NO_OTHERS,
        @Tag(2)
        CURRENT_ROW,
        @Tag(3)
        GROUP,
        @Tag(4)
        TIES
    }

    /** An edge of a frame. A negative offset lies before the current row. */
    sealed interface Edge {
        @Tag(1)
        record Unbounded() implements Edge {}

        @Tag(2)
        record Rows(long offset) implements Edge {}

        /** A whole group of rows that tie in the order. Offset 0 is RANGE's CURRENT ROW. */
        @Tag(3)
        record Peers(long offset) implements Edge {}

        /**
         * The place where this value, computed from the current row, would sort in the window's one order column, ties
         * included. It has that column's type, and is NULL only where the column is.
         */
        @Tag(4)
        record AtValue(Expr value) implements Edge {}
    }

    default WindowCall mapExpressions(UnaryOperator<Expr> rewrite) {
        return switch (this) {
            case Rank _ -> this;
            case Pick pick -> new Pick(rewrite.apply(pick.value), pick.place, pick.frame.mapExpressions(rewrite));
            case Aggregated a -> new Aggregated(a.call.mapExpressions(rewrite), a.frame.mapExpressions(rewrite));
        };
    }

    default WindowCall mapEdges(UnaryOperator<Edge> rewrite) {
        return switch (this) {
            case Rank _ -> this;
            case Pick pick -> new Pick(pick.value, pick.place, pick.frame.mapEdges(rewrite));
            case Aggregated a -> new Aggregated(a.call, a.frame.mapEdges(rewrite));
        };
    }
}
