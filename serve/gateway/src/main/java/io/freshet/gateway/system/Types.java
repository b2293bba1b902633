package io.freshet.gateway.system;

import io.freshet.expr.Expr;
import io.freshet.expr.ExprText;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the catalogs say of types and of columns' defaults. */
final class Types {
    private static final List<SqlType> BUILT_IN = Stream.of(TypeKind.values())
            .filter(kind -> kind.isComplete() && kind.arrayOid() != 0)
            .map(SqlType::of)
            .flatMap(type -> Stream.of(type, type.array()))
            .toList();

    private Types() {}

    /** With the enums of the columns that the caller may see. Those of one name in several sources have one OID, and one row. */
    static List<SqlType> all(Caller caller) {
        Map<Integer, SqlType> enums = new TreeMap<>();
        ofColumns(caller)
                .filter(type -> type.kind() == TypeKind.ENUM)
                .flatMap(type -> Stream.of(type, type.array()))
                .forEach(type -> enums.putIfAbsent(type.oid(), type));
        return Stream.concat(BUILT_IN.stream(), enums.values().stream()).toList();
    }

    static Stream<SqlType> ofColumns(Caller caller) {
        return Relation.attributes(caller).stream()
                .map(attribute -> attribute.column().type().scalar());
    }

    /** {@code typname}. */
    static String name(SqlType type) {
        if (type.isArray()) {
            return "_" + name(type.elementType());
        }
        return type.detail() instanceof TypeDetail.Enumeration named
                ? named.name()
                : type.kind().catalogName();
    }

    /** Whether PostgreSQL has it only once a user has made it. */
    static boolean isUsers(SqlType type) {
        return type.scalar().kind() == TypeKind.ENUM || type.scalar().kind() == TypeKind.CITEXT;
    }

    /** {@code typstorage}. */
    static char storage(SqlType type) {
        return type.kind().length() > 0 ? 'p' : type.kind() == TypeKind.NUMERIC ? 'm' : 'x';
    }

    /** A default for people to read. */
    static @Nullable String describe(@Nullable Expr expr) {
        return expr == null ? null : ExprText.of(expr, List.of());
    }
}
