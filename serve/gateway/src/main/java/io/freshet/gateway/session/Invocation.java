package io.freshet.gateway.session;

import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.wire.Formats;
import io.freshet.plan.ColumnDef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a statement.
 *
 * @param types the types that the parameters were read as
 * @param promised the columns that the client expects; null if it has been told of none
 * @param formats the formats in which it wants them
 * @param last whether the end of the query, or a Sync, is known to come next
 * @param prepared whether its client has fixed the types. Otherwise the parameters stand for a query's literals.
 * @param written the query with those literals, if it has any
 */
record Invocation(
        CachedStatement statement,
        List<SqlType> types,
        List<Datum> parameters,
        @Nullable List<ColumnDef> promised,
        Formats formats,
        boolean last,
        boolean prepared,
        @Nullable String written) {
    Invocation(
            CachedStatement statement,
            List<SqlType> types,
            List<Datum> parameters,
            @Nullable List<ColumnDef> promised,
            Formats formats,
            boolean last,
            boolean prepared) {
        this(statement, types, parameters, promised, formats, last, prepared, null);
    }

    Invocation of(CachedStatement other, List<SqlType> declared) {
        return new Invocation(other, declared, parameters, promised, formats, last, prepared);
    }
}
