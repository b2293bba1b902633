package io.freshet.gateway.session;

import io.freshet.core.SqlException;
import io.freshet.expr.Expr;
import io.freshet.gateway.settings.Settings;
import io.freshet.gateway.system.SystemFunctions;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Prepared;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The settings that a cursor WITH HOLD names, as its DECLARE found them. PostgreSQL reads them at the first fetch, or else at
 * the commit, where no call can be made.
 */
record ReadSettings(Map<String, Optional<String>> values) {
    static final ReadSettings NONE = new ReadSettings(Map.of());

    static ReadSettings of(Prepared prepared, Settings settings) {
        if (!(prepared.statement() instanceof Bound.DeclareCursor cursor && cursor.withHold())) {
            return NONE;
        }
        return new ReadSettings(prepared.sessionCalls().stream()
                .filter(call -> call.name().equals(SystemFunctions.CURRENT_SETTING))
                .map(call -> call.arguments().getFirst())
                .filter(name ->
                        name instanceof Expr.Literal literal && !literal.value().isNull())
                .map(name -> ((Expr.Literal) name).value().text())
                .distinct()
                .collect(Collectors.toMap(name -> name, settings::find)));
    }

    static SqlException changed() {
        return SqlException.unsupported(
                "changing a setting that a cursor reads, between its DECLARE and its first FETCH,");
    }

    boolean differFrom(Settings settings) {
        return values.entrySet().stream().anyMatch(read -> !read.getValue().equals(settings.find(read.getKey())));
    }
}
