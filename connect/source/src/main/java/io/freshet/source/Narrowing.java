package io.freshet.source;

import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.TableDef;
import io.freshet.plan.read.Access;
import io.freshet.plan.read.AccessPath;
import io.freshet.plan.read.Conditions;
import io.freshet.plan.read.Indexes;
import io.freshet.plan.read.Wanted;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which rows of a snapshot of one table a reader may want. A replica may send others too, so the reader still tests its condition.
 *
 * @param filter over the selected columns. Rows for which it is false or NULL are left out.
 * @param keys if not null, those under which the rows are stored, without any partition's tag
 * @param partitioned whether the stored keys may have such tags
 * @param fillsViews if not, the read gives way to those that do
 */
public record Narrowing(Expr filter, @Nullable List<byte[]> keys, boolean partitioned, boolean fillsViews) {
    /** Leaves no row out, and so suits any number of tables. */
    public static final Narrowing ALL_IN_BULK = new Narrowing(Exprs.TRUE, null, false, false);

    /** A replica looks them up in one turn of its loop. */
    private static final int MOST_KEYS = 1024;

    /** Those of which PostgreSQL writes equal values in one way, and as Freshet does. */
    private static final Set<TypeKind> WRITTEN_ALIKE = Set.of(
            TypeKind.BOOLEAN,
            TypeKind.INT2,
            TypeKind.INT4,
            TypeKind.INT8,
            TypeKind.UUID,
            TypeKind.TEXT,
            TypeKind.VARCHAR,
            TypeKind.DATE,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ);

    /**
     * For a read of these columns, which ascend.
     *
     * @param condition over the table's columns, with literals for its constants
     */
    public static Narrowing of(TableDef table, int[] columns, Expr condition) {

        List<byte[]> keys = switch (pathTo(table, condition)) {
            case AccessPath.ByKey byKey ->
                byKey.keys().stream().map(key -> storedKey(table, key)).toList();
            case AccessPath.Nothing _ -> List.of();
            default -> null;
        };
        return new Narrowing(safePart(columns, condition), keys, table.heirs().partitioned(), false);
    }

    /** The same for the first fill of some views. */
    public static Narrowing ofFill(int[] columns, Expr condition) {
        return new Narrowing(safePart(columns, condition), null, false, true);
    }

    private static Expr safePart(int[] columns, Expr condition) {
        Expr safe = Exprs.and(Exprs.conjuncts(condition).stream()
                .filter(test -> !Conditions.canFail(test))
                .toList());
        return Exprs.remapColumns(safe, column -> Arrays.binarySearch(columns, column));
    }

    /** How a replica finds the rows. */
    public static AccessPath pathTo(TableDef table, Expr condition) {
        AccessPath path =
                Access.choose(condition, Wanted.ALL, new PrimaryKey(table)).path();
        return path instanceof AccessPath.ByKey byKey && byKey.keys().size() > MOST_KEYS ? AccessPath.SCAN : path;
    }

    /** A followed table's rows are stored under the text that its server writes for their key. */
    private static byte[] storedKey(TableDef table, List<Datum> values) {
        RowBuilder key = new RowBuilder();
        for (int part = 0; part < values.size(); part++) {
            SqlType type = table.columns().get(table.primaryKey().get(part)).type();
            if (table.upstream() == null || table.isDeclared()) {
                ValueType.of(type.withoutModifier()).key(values.get(part)).addTo(key);
            } else {
                key.addBytes(textOf(type, values.get(part)));
            }
        }
        return key.toBytes();
    }

    /** A value that the column can't hold equals none of its rows', so any text will do for it. */
    private static byte[] textOf(SqlType type, Datum value) {
        Datum stored = isShapedByModifier(type)
                        && Evaluator.foldNode(
                                        new Expr.Cast(new Expr.Literal(value, type.withoutModifier()), type, true))
                                instanceof Expr.Literal shaped
                ? shaped.value()
                : value;
        return ValueType.of(type.kind().isInteger() ? SqlType.INT8 : SqlType.of(type.kind()))
                .formatUtf8(stored);
    }

    /** A scale or a length leaves equal values only one way to be written. */
    private static boolean isShapedByModifier(SqlType type) {
        return (type.kind() == TypeKind.NUMERIC || type.kind() == TypeKind.BPCHAR)
                && type.hasModifier()
                && type.collation().deterministic();
    }

    private record PrimaryKey(TableDef table) implements Indexes {
        @Override
        public List<SqlType> types() {
            return table.types();
        }

        @Override
        public List<List<Integer>> hashed() {
            boolean isKnown = table.upstream() == null
                    || table.isDeclared()
                    || table.primaryKey().stream()
                            .map(column -> table.columns().get(column).type())
                            .allMatch(type -> isShapedByModifier(type)
                                    || (WRITTEN_ALIKE.contains(type.kind()) && type.hasUniqueEncoding()));
            return isKnown && !table.primaryKey().isEmpty() ? List.of(table.primaryKey()) : List.of();
        }

        @Override
        public boolean mayAddHashed() {
            return false;
        }

        @Override
        public List<Ordered> ordered() {
            return List.of();
        }

        @Override
        public boolean knowsTotal() {
            return false;
        }

        @Override
        public long count(AccessPath path) {
            return path instanceof AccessPath.ByKey byKey ? byKey.keys().size() : Long.MAX_VALUE;
        }
    }
}
