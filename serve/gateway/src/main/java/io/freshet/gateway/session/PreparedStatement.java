package io.freshet.gateway.session;

import io.freshet.expr.SqlType;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.Shape;
import io.freshet.pgcatalog.EnumNamesakes;
import io.freshet.sql.ast.Command;
import io.freshet.sql.ast.Statement;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A statement as a client has prepared it. The catalog may change under it, but not its shape.
 *
 * @param statement null for an empty query
 * @param declared the types that its client gave. A shared statement may have those of another source that look the same.
 * @param declaredOids by which a Parse message gave them. Two of an enum's may come to one type.
 * @param bytes about the memory that it takes
 */
record PreparedStatement(
        @Nullable CachedStatement statement,
        List<SqlType> declared,
        List<Integer> declaredOids,
        Shape shape,
        long bytes) {
    PreparedStatement(@Nullable CachedStatement statement, List<SqlType> declared, Shape shape, long bytes) {
        this(statement, declared, List.of(), shape, bytes);
    }

    PreparedStatement declaredBy(List<Integer> oids) {
        return new PreparedStatement(statement, declared, oids, shape, bytes);
    }

    PreparedStatement with(CachedStatement other, Shape itsShape) {
        return new PreparedStatement(other, declared, declaredOids, itsShape, bytes);
    }

    /** As its client is told them. A driver fails if one is not what it has declared. */
    List<Integer> parameterOids(Cluster cluster) {
        List<SqlType> types = shape.parameters();
        return IntStream.range(0, types.size())
                .mapToObj(i -> i < declaredOids.size() && Shape.isEnum(declared.get(i))
                        ? declaredOids.get(i)
                        : EnumNamesakes.oidOf(types.get(i), cluster.catalog()))
                .toList();
    }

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
