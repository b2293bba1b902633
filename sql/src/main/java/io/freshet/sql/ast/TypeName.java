package io.freshet.sql.ast;

import io.freshet.expr.SqlType;
import java.util.List;

/** A type as written, such as ("character varying", [20]) or ("interval day to second", []). */
public record TypeName(String name, List<Integer> modifiers, boolean array) {
    public SqlType resolve() {
        SqlType type = SqlType.named(name, modifiers);
        return array ? type.array() : type;
    }
}
