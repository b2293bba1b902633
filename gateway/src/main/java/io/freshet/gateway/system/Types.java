package io.freshet.gateway.system;

import io.freshet.expr.Expr;
import io.freshet.expr.ExprText;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the catalogs say of types and of columns' defaults. */
final class Types {
    static final List<SqlType> ALL = Stream.of(TypeKind.values())
            .filter(kind -> kind.arrayOid() != 0)
            .map(SqlType::of)
            .flatMap(type -> Stream.of(type, type.array()))
            .toList();

    private Types() {}

    /** {@code typname}. */
    static String name(SqlType type) {
        return type.isArray() ? "_" + name(type.elementType()) : type.kind().catalogName();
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
