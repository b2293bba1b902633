package io.freshet.gateway.session;

import io.freshet.expr.SqlType;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.Shape;
import io.freshet.sql.ast.Command;
import io.freshet.sql.ast.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement as a client has prepared it. The catalog may change under it, but not its shape.
 *
 * @param statement null for an empty query
 * @param declared the types that its client gave. A shared statement may have those of another source that look the same.
 * @param bytes about the memory that it takes
 */
record PreparedStatement(@Nullable CachedStatement statement, List<SqlType> declared, Shape shape, long bytes) {
    boolean mayWrite() {
        return statement != null && mayWrite(statement);
    }

    static boolean mayWrite(CachedStatement statement) {
        return switch (statement.syntax()) {
            case Statement.Insert _, Statement.Update _, Statement.Delete _, Statement.Truncate _, Command.Execute _ ->
                true;
            default -> false;
        };
    }
}
