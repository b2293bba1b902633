package io.freshet.gateway.statement;

import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.bound.ResultOrigin;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a client is told of a statement.
 *
 * @param columns null if it gives no rows
 * @param origins one for each column, or none
 */
public record Shape(List<SqlType> parameters, @Nullable List<ColumnDef> columns, List<ResultOrigin> origins) {
    public static final Shape NOTHING = new Shape(List.of(), null);

    public Shape(List<SqlType> parameters, @Nullable List<ColumnDef> columns) {
        this(parameters, columns, List.of());
    }

    /** Whether a client that was promised these columns can't tell this shape's from them. */
    public boolean gives(List<ColumnDef> promised) {
        if (columns == null || columns.size() != promised.size()) {
            return false;
        }
        for (int i = 0; i < columns.size(); i++) {
            ColumnDef own = columns.get(i);
            if (!areAlike(own.type(), promised.get(i).type())
                    || !own.name().equals(promised.get(i).name())) {
                return false;
            }
        }
        return true;
    }

    /** If this shape infers other types for parameters than these, what to declare so that their values keep their meaning. */
    public Optional<List<SqlType>> declarationFor(List<SqlType> types) {
        if (types.size() != parameters.size() || types.equals(parameters)) {
            return Optional.empty();
        }
        List<SqlType> declaration = IntStream.range(0, types.size())
                .mapToObj(i -> declarationFor(types.get(i), parameters.get(i)))
                .flatMap(Optional::stream)
                .toList();
        return declaration.size() == types.size() ? Optional.of(declaration) : Optional.empty();
    }

    /** Unless a type has stayed as it is, or its column has become of another kind, its OID must describe all of it. */
    private static Optional<SqlType> declarationFor(SqlType type, SqlType inferred) {
        return type.equals(inferred)
                        || type.scalar().kind() != inferred.scalar().kind()
                ? Optional.of(type)
                : SqlType.ofOid(type.oid()).filter(type::equals);
    }

    public boolean takesAnEnum() {
        for (SqlType parameter : parameters) {
            if (isEnum(parameter)) {
                return true;
            }
        }
        return false;
    }

    /** With the labels that the enums among its parameters have in a later shape. A declared one may have been renamed, too. */
    public Shape withLabelsOf(Shape later, List<SqlType> declared) {
        return parameters.size() != later.parameters.size()
                ? this
                : new Shape(
                        IntStream.range(0, parameters.size())
                                .mapToObj(i -> (i < declared.size() && isEnum(declared.get(i)))
                                                || areAlike(parameters.get(i), later.parameters.get(i))
                                        ? later.parameters.get(i)
                                        : parameters.get(i))
                                .toList(),
                        columns,
                        origins);
    }

    /** A client knows an enum by its OID, whatever its labels are. */
    private static boolean areAlike(SqlType one, SqlType other) {
        return one.equals(other) || (isEnum(one) && one.oid() == other.oid());
    }

    public static boolean isEnum(SqlType type) {
        return type.scalar().kind() == TypeKind.ENUM;
    }
}
