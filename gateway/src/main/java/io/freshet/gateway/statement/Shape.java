package io.freshet.gateway.statement;

import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.plan.ColumnDef;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a client is told of a statement.
 *
 * @param columns null if it gives no rows
 */
public record Shape(List<SqlType> parameters, @Nullable List<ColumnDef> columns) {
    public static final Shape NOTHING = new Shape(List.of(), null);

    /** Whether a client that was promised these columns can't tell this shape's from them. */
    public boolean gives(List<ColumnDef> promised) {
        return columns != null
                && areAlike(ColumnDef.types(columns), ColumnDef.types(promised))
                && IntStream.range(0, columns.size())
                        .allMatch(i ->
                                columns.get(i).name().equals(promised.get(i).name()));
    }

    /** Whether this shape infers other types for parameters than these, which a client could declare by their OIDs. */
    public boolean hasDriftedFrom(List<SqlType> types) {
        return types.size() == parameters.size()
                && !types.equals(parameters)
                && types.stream().allMatch(type -> SqlType.ofOid(type.oid()).equals(Optional.of(type)));
    }

    public boolean takesAnEnum() {
        return parameters.stream().anyMatch(Shape::isEnum);
    }

    /** With the labels that the enums among its parameters have in a later shape, unless more than that has changed. */
    public Shape withLabelsOf(Shape later) {
        return areAlike(parameters, later.parameters) ? new Shape(later.parameters, columns) : this;
    }

    /** A client knows an enum by its OID, whatever its labels are. */
    private static boolean areAlike(List<SqlType> these, List<SqlType> those) {
        return these.size() == those.size()
                && IntStream.range(0, these.size())
                        .allMatch(i -> these.get(i).equals(those.get(i))
                                || (isEnum(these.get(i))
                                        && these.get(i).oid() == those.get(i).oid()));
    }

    private static boolean isEnum(SqlType type) {
        return type.scalar().kind() == TypeKind.ENUM;
    }
}
