package io.freshet.gateway.session;

import io.freshet.core.SqlState;
import io.freshet.gateway.activity.Activity;
import io.freshet.gateway.activity.SessionDirectory;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.system.Caller;
import io.freshet.gateway.wire.Formats;
import io.freshet.pgcatalog.EnumNamesakes;
import io.freshet.pgcatalog.Sheet;
import io.freshet.sql.rel.Lists;
import java.util.Optional;

/** What the system's relations and functions need of a session's insides. */
record OwnObjects(Session session, Activity activity) implements Caller.Own {
    @Override
    public SessionDirectory directory() {
        return session.server.directory();
    }

    @Override
    public void warn(String message) {
        session.warn(SqlState.WARNING, message);
    }

    @Override
    public void listPreparedStatements(Sheet sheet) {
        session.prepared
                .named()
                .forEach((name, prepared) -> sheet.row()
                        .set("name", name)
                        .set("statement", textOf(prepared))
                        .set("parameter_types", prepared.parameterOids(session.cluster))
                        .set(
                                "result_types",
                                Optional.ofNullable(prepared.shape().columns())
                                        .map(columns -> Lists.map(
                                                columns,
                                                column -> EnumNamesakes.oidOf(
                                                        column.type(), session.cluster.catalog())))));
    }

    @Override
    public void listCursors(Sheet sheet) {
        session.portals
                .named()
                .forEach((name, portal) -> sheet.row()
                        .set("name", name)
                        .set("statement", textOf(portal.statement))
                        .set("is_holdable", portal.life != Portal.Life.TRANSACTION)
                        .set("is_binary", portal.formats.equals(Formats.BINARY))
                        .set("is_scrollable", false));
    }

    private static Optional<String> textOf(PreparedStatement prepared) {
        return Optional.ofNullable(prepared.statement()).map(CachedStatement::text);
    }
}
