package io.freshet.expr.function;

import io.freshet.expr.CatalogTypes;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Ascii;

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

    /** A parameter of one of PostgreSQL's own overloads that is polymorphic, or of a type that Freshet lacks. */
    record Declared(String name, char category) implements TypePattern {
        @Override
        public boolean accepts(SqlType type) {
            TypeKind kind = type.kind();
            return switch (name.replace("compatible", "")) {
                case "any", "anyelement" -> true;
                case "anyarray" -> type.isArray();
                case "anynonarray" -> !type.isArray();
                case "anyenum" -> kind == TypeKind.ENUM;
                case "anyrange" -> kind.boundKind() != null;
                case "timetz" -> kind == TypeKind.TIME;
                case "regclass" ->
                    kind.isInteger() || kind == TypeKind.OID || kind == TypeKind.TEXT || kind == TypeKind.VARCHAR;
                default ->
                    name.equals(kind.catalogName())
                            || (name.startsWith("reg") && (kind.isInteger() || kind == TypeKind.OID));
            };
        }
    }

    /** Reads a catalog name such as {@code int4}, {@code text[]} or {@code anyarray}. */
    static TypePattern parse(String name) {
        if (name.startsWith("any")) {
            return Family.valueOf(Ascii.upper(name));
        }
        return new Exact(CatalogTypes.parse(name));
    }
}
