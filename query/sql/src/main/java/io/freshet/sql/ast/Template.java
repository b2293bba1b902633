package io.freshet.sql.ast;

import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import java.util.List;

/**
 * A statement with parameters in place of its literals. The text and the types together identify its binding.
 *
 * @param types the parameters' types, to declare when binding
 * @param values each parameter's value, in the text form of the type that binding gives it
 */
public record Template(String text, List<SqlType> types, List<String> values) {
    /**
     * Whether it means what the statement does, now that binding has given its parameters these types. An interval's
     * literal is read by the fields of its column or cast, so '3 days 4' may end in hours. A parameter has no fields.
     */
    public boolean isFaithful(List<SqlType> bound) {
        return bound.stream().noneMatch(type -> type.scalar().kind() == TypeKind.INTERVAL);
    }
}
