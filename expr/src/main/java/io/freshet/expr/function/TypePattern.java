package io.freshet.expr.function;

import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Ascii;
import java.util.List;

/** What a function takes or gives at one place: a type, or a family of them. */
public sealed interface TypePattern {
    /** Whether an argument of this type needs no cast. */
    boolean accepts(SqlType type);

    record Exact(SqlType type) implements TypePattern {
        @Override
        public boolean accepts(SqlType given) {
            return given.kind() == type.kind()
                    && given.scalar().kind() == type.scalar().kind();
        }
    }

    /** The ANYELEMENT, ANYENUM and ANYARRAY places of one call share one element type. */
    enum Family implements TypePattern {
        ANY,
        ANYNONARRAY,
        ANYELEMENT,
        ANYENUM,
        ANYARRAY;

        @Override
        public boolean accepts(SqlType type) {
            return switch (this) {
                case ANY, ANYELEMENT -> true;
                case ANYNONARRAY -> !type.isArray();
                case ANYENUM -> type.kind() == TypeKind.ENUM;
                case ANYARRAY -> type.isArray();
            };
        }
    }

    /** Reads a catalog name such as {@code int4}, {@code text[]} or {@code anyarray}. */
    static TypePattern parse(String name) {
        if (name.startsWith("any")) {
            return Family.valueOf(Ascii.upper(name));
        }
        SqlType type = SqlType.named(name.replace("[]", ""), List.of());
        return new Exact(name.endsWith("[]") ? type.array() : type);
    }
}
