package io.freshet.source;

import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import java.util.List;

/** About how many bytes statements take, in memory or in a message. Their literals can be of any length. */
public final class Weights {
    private static final int BYTES_PER_NODE = 16;

    private Weights() {}

    public static long of(Write write) {
        return of(write.table()) + ofExpressions(write);
    }

    public static long of(Operation.Scan scan) {
        return of(scan.table()) + of(scan.where()) + ofAll(scan.outputs());
    }

    public static long of(TableDef table) {
        long bytes = ofValues(table.backfill());
        for (ColumnDef column : table.columns()) {
            Expr value = column.defaultValue();
            bytes += BYTES_PER_NODE + (value == null ? 0 : of(value));
        }
        return bytes;
    }

    public static long of(Expr expression) {
        return BYTES_PER_NODE
                + (expression instanceof Expr.Literal literal ? of(literal.value()) : ofAll(expression.children()));
    }

    public static long ofValues(List<Datum> values) {
        long bytes = 0;
        for (Datum value : values) {
            bytes += of(value);
        }
        return bytes;
    }

    private static long of(Datum value) {
        return value instanceof Datum.Bytes text ? text.bytes().length : 0;
    }

    private static long ofExpressions(Write write) {
        return switch (write) {
            case Write.Insert insert -> {
                long bytes = 0;
                for (List<Expr> row : insert.rows()) {
                    bytes += ofAll(row);
                }
                yield bytes;
            }
            case Write.Upsert upsert -> ofExpressions(upsert.insert()) + of(upsert.assignments(), upsert.where());
            case Write.Returning returning -> ofExpressions(returning.write()) + ofAll(returning.outputs());
            case Write.Update update -> of(update.assignments(), update.where());
            case Write.Delete delete -> of(delete.where());
            case Write.Truncate _ -> 0;
        };
    }

    private static long of(List<Write.Assignment> assignments, Expr where) {
        long bytes = of(where);
        for (Write.Assignment assignment : assignments) {
            bytes += of(assignment.value());
        }
        return bytes;
    }

    private static long ofAll(List<Expr> expressions) {
        long bytes = 0;
        for (Expr expression : expressions) {
            bytes += of(expression);
        }
        return bytes;
    }
}
