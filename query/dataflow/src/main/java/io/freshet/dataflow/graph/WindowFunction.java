package io.freshet.dataflow.graph;

import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.plan.WindowCall.Edge;
import io.freshet.plan.WindowCall.Frame;
import io.freshet.plan.WindowCall.Ranking;
import java.util.List;
import java.util.stream.Stream;

/** One result of a {@link Op.Window}. Every value at an edge of its frame is a bare column. */
public sealed interface WindowFunction {
    SqlType type();

    /** The rows that it looks at. */
    Frame frame();

    /** The columns that it reads in those rows. */
    List<Integer> arguments();

    /** Its arguments, and the columns of its frame's edges. */
    default List<Integer> columns() {
        Stream<Integer> edges = Stream.of(frame().start(), frame().end())
                .flatMap(edge ->
                        edge instanceof Edge.AtValue(Expr.Column column) ? Stream.of(column.index()) : Stream.of());
        return Stream.concat(arguments().stream(), edges).toList();
    }

    record Rank(Ranking ranking) implements WindowFunction {
        @Override
        public SqlType type() {
            return SqlType.INT8;
        }

        /** A rank counts the rows before the first of its peers. */
        @Override
        public Frame frame() {
            return new Frame(new Edge.Unbounded(), ranking == Ranking.RANK ? new Edge.Peers(-1) : new Edge.Rows(0));
        }

        @Override
        public List<Integer> arguments() {
            return List.of();
        }
    }

    /** As {@link io.freshet.plan.WindowCall.Pick}. */
    record Pick(int column, long place, Frame frame, SqlType type) implements WindowFunction {
        @Override
        public List<Integer> arguments() {
            return List.of(column);
        }
    }

    record Folded(Fold fold, Frame frame) implements WindowFunction {
        @Override
        public SqlType type() {
            return fold.type();
        }

        @Override
        public List<Integer> arguments() {
            return fold.columns();
        }
    }
}
