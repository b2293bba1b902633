package io.freshet.mirror;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Hashing;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Views whose contents are a known function of one source's position. */
final class Oracle {
    static final String SOURCE = "orders";
    static final int KEYS = 4;

    /** How a view behaves; its name stands in for the view's SQL. */
    enum Kind {
        /** A few rows change at every position. */
        BUSY(24, 6, 0),
        /** Hundreds do. */
        MANY(500, 2, 0),
        /** Most steps leave it alone. */
        QUIET(3, 200, 0),
        /** All its rows change together now and then, by more than fits in one message. */
        BULKY(60, 90, 16_000),
        /** Its query fails at some positions. */
        FAILING(8, 10, 0);

        final int rows;
        final int period;
        final int padding;

        Kind(int rows, int period, int padding) {
            this.rows = rows;
            this.period = period;
            this.padding = padding;
        }
    }

    record Row(long key, long id, long value) {}

    /** A filter, both as the mirror and as the test applies it. */
    record Where(Expr expr, Predicate<Row> test) {
        static final Where ALL = new Where(Exprs.TRUE, _ -> true);

        static Where key(long key) {
            return new Where(compare(Comparison.EQUAL, 0, key), row -> row.key == key);
        }

        static Where id(long id) {
            return new Where(compare(Comparison.EQUAL, 1, id), row -> row.id == id);
        }

        static Where idBetween(long from, long to) {
            return new Where(
                    Exprs.and(compare(Comparison.GREATER_OR_EQUAL, 1, from), compare(Comparison.LESS_OR_EQUAL, 1, to)),
                    row -> row.id >= from && row.id <= to);
        }

        static Where valueAbove(long value) {
            return new Where(compare(Comparison.GREATER, 2, value), row -> row.value > value);
        }

        Where and(Where other) {
            return new Where(Exprs.and(expr, other.expr), test.and(other.test));
        }

        private static Expr compare(Comparison operator, int column, long value) {
            return new Expr.Compare(operator, new Expr.Column(column, SqlType.INT8), Exprs.int8(value));
        }
    }

    private Oracle() {}

    static ViewDef view(String name, int incarnation, Kind kind) {
        List<ColumnDef> columns = List.of(
                ColumnDef.of("key", SqlType.INT8),
                ColumnDef.of("id", SqlType.INT8),
                ColumnDef.of("value", SqlType.INT8),
                ColumnDef.of("padding", SqlType.BYTEA));
        long id = Hashing.combine(name.hashCode(), incarnation) >>> 1;
        return new ViewDef(
                id, name, kind.name(), columns, new Plan.Values(ColumnDef.types(columns), List.of()), List.of(SOURCE));
    }

    static boolean fails(ViewDef view, long position) {
        return kindOf(view) == Kind.FAILING && position % 50 >= 40;
    }

    static Map<Row, Long> contents(ViewDef view, long position, Where where) {
        Kind kind = kindOf(view);
        Map<Row, Long> rows = new LinkedHashMap<>();
        for (int id = 0; id < kind.rows; id++) {
            long epoch = (position + (kind == Kind.BULKY ? 0 : id * 7L)) / kind.period;
            long hash = Hashing.combine(Hashing.combine(view.id(), id), epoch) >>> 1;
            Row row = new Row(hash % KEYS, id, (hash >>> 8) % 100);
            long copies = (hash >>> 24) % 3;
            if (copies > 0 && where.test.test(row)) {
                rows.put(row, copies);
            }
        }
        return rows;
    }

    static RowBuilder encode(ViewDef view, Row row) {
        return new RowBuilder()
                .addWord(row.key)
                .addWord(row.id)
                .addWord(row.value)
                .addBytes(new byte[kindOf(view).padding]);
    }

    /** Adds up batches that must give each row once. */
    static Map<Row, Long> decode(List<RowBatch> batches) {
        Map<Row, Long> rows = new LinkedHashMap<>();
        RowReader reader = new RowReader();
        for (RowBatch batch : batches) {
            for (RowBatch.Cursor entry = batch.cursor(); entry.next(); ) {
                reader.wrap(entry);
                Row row = new Row(reader.word(0), reader.word(1), reader.word(2));
                if (rows.put(row, entry.diff()) != null || entry.diff() == 0) {
                    throw new AssertionError(row + " is not consolidated");
                }
            }
        }
        return rows;
    }

    static void add(Map<Row, Long> sum, Row row, long diff) {
        sum.merge(row, diff, (a, b) -> a + b == 0 ? null : a + b);
    }

    private static Kind kindOf(ViewDef view) {
        return Kind.valueOf(view.sql());
    }
}
