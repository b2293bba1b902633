package io.freshet.sql.ast;

import io.freshet.expr.SqlType;
import java.util.List;

/** A type as written, such as ("character varying", [20]) or ("interval day to second", []). */
public record TypeName(String name, List<Integer> modifiers, boolean array) {
    /** Whether it is one of the types, such as {@code regclass}, whose values are things in the catalog. */
    public boolean namesObjects() {
        return !array
                && List.of("regclass", "regtype", "regproc", "regnamespace").contains(bareName());
    }

    public String bareName() {
        return name.replace("pg_catalog.", "");
    }

    /** Without any schema. */
    public String lastName() {
        return name.substring(name.indexOf('.') + 1);
    }

    /** As one of the types that are built in. */
    public SqlType resolve() {
        SqlType type = SqlType.named(name, modifiers);
        return array ? type.array() : type;
    }
}
