package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.SinkDef;
import io.freshet.catalog.Trades;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.ast.SinkStatement;
import io.freshet.sql.bound.Bound;
import java.util.List;

/** Checks a statement about a sink against the catalog. What it needs of the target is the gateway's to ask. */
final class SinkBinder {
    /** As many as PostgreSQL can index. */
    private static final int MAX_KEY_COLUMNS = 32;

    private final Context context;
    private final Catalog catalog;

    SinkBinder(Context context) {
        this.context = context;
        this.catalog = context.catalog();
    }

    Bound bind(SinkStatement statement) {
        // A sink has the gateways connect to any address, and read any file that its options name.
        new Names(context).requireSuperuser("change a sink");
        if (statement.action() instanceof SinkStatement.Create create) {
            return create(statement, create);
        }
        SinkDef sink = catalog.sink(statement.name())
                .orElseThrow(() -> new SqlException(
                        SqlState.UNDEFINED_OBJECT, "sink \"" + statement.name() + "\" does not exist"));
        context.readDefinition(sink.id(), "sink " + sink.name());
        return statement.action() instanceof SinkStatement.Stop
                ? new DefinitionBinder(context)
                        .define(
                                statement.tag(),
                                List.of(new CatalogChange.AlterSink(sink.with(sink.destination(), SinkDef.STOPPED))),
                                List.of())
                : new Bound.StartSink(
                        sink,
                        catalog.viewOfRelation(sink.relation()).orElseThrow(),
                        statement.action() instanceof SinkStatement.Start(boolean adopts) && adopts,
                        context.afterPremises(List.of()));
    }

    private Bound create(SinkStatement statement, SinkStatement.Create create) {
        if (catalog.sink(statement.name()).isPresent()) {
            String taken = "sink \"" + statement.name() + "\" already exists";
            if (create.ifNotExists()) {
                return DefinitionBinder.skip(statement.tag(), taken);
            }
            throw new SqlException(SqlState.DUPLICATE_OBJECT, taken);
        }
        ViewDef view = new Relations(context).view(create.view());
        List<CatalogChange> first = new Trades(catalog).beforeBuilding(List.copyOf(context.premises));
        if (!first.isEmpty()) {
            return Bound.Define.preliminary(statement.tag(), first);
        }
        context.readDefinition(view.relation(), "materialized view " + view.name());
        Relations.requireDistinct(create.key());
        if (create.key().size() > MAX_KEY_COLUMNS) {
            throw new SqlException(
                    SqlState.TOO_MANY_COLUMNS, "cannot use more than " + MAX_KEY_COLUMNS + " columns in a key");
        }
        for (String column : create.key()) {
            int place = ColumnDef.indexOf(view.columns(), column);
            if (place < 0) {
                throw new SqlException(
                        SqlState.UNDEFINED_COLUMN, "column \"" + column + "\" named in key does not exist");
            }
            SqlType type = view.types().get(place);
            if (!type.isComparable()) {
                throw new SqlException(
                        SqlState.UNDEFINED_OBJECT,
                        "data type " + type + " has no equality, and cannot be part of a key");
            }
        }
        return new Bound.CreateSink(
                context.environment.newIds().getAsLong(),
                statement.name(),
                view,
                create,
                context.afterPremises(List.of()));
    }
}
