package io.freshet.gateway.session;

import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.Shape;
import io.freshet.sql.ast.Command;
import io.freshet.sql.ast.Statement;
import org.jspecify.annotations.Nullable;

/**
 * A statement as a client has prepared it. The catalog may change under it, but not its shape.
 *
 * @param statement null for an empty query
 * @param bytes about the memory that it takes
 */
record PreparedStatement(@Nullable CachedStatement statement, Shape shape, long bytes) {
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
