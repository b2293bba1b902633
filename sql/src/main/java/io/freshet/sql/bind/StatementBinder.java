package io.freshet.sql.bind;

import io.freshet.expr.SqlType;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.Prepared;
import java.util.List;

/** Binds one statement. */
public final class StatementBinder {
    private StatementBinder() {}

    public static Prepared bind(Parsed parsed, Environment environment, List<SqlType> declared) {
        throw new UnsupportedOperationException();
    }
}
