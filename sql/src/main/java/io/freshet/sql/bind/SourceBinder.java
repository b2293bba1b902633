package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.SourceDef;
import io.freshet.plan.ViewDef;
import io.freshet.sql.ast.SourceStatement;
import io.freshet.sql.bound.Bound;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks a statement about a source against the catalog. What it needs of the servers is the gateway's to ask. */
final class SourceBinder {
    private final Context context;
    private final Catalog catalog;

    SourceBinder(Context context) {
        this.context = context;
        this.catalog = context.catalog();
    }

    Bound bind(SourceStatement statement) {
        String name = statement.name();
        if (statement.action() instanceof SourceStatement.Create create) {
            return create(statement, create.ifNotExists());
        }
        SourceDef source = catalog.followed(name).orElse(null);
        if (source == null) {
            String missing = "source \"" + name + "\" does not exist";
            if (catalog.sources().contains(name)) {
                throw new SqlException(
                        SqlState.WRONG_OBJECT_TYPE, "source \"" + name + "\" is built in, not a PostgreSQL source");
            }
            if (statement.action() instanceof SourceStatement.Drop drop && drop.ifExists()) {
                return DefinitionBinder.skip(statement.tag(), missing);
            }
            throw new SqlException(SqlState.UNDEFINED_OBJECT, missing);
        }
        List<CatalogChange> changes = new ArrayList<>();
        List<String> notices = new ArrayList<>();
        if (statement.action() instanceof SourceStatement.Drop drop) {
            List<ViewDef> readers = catalog.views().stream()
                    .filter(view -> drop.cascade() && view.sources().contains(name))
                    .toList();
            readers.forEach(view -> notices.add(DefinitionBinder.cascadesTo(view)));
            changes.addAll(new DefinitionBinder(context)
                    .giveUpReplacements(
                            view -> drop.cascade() && view.sources().contains(name),
                            readers.stream().map(ViewDef::id).collect(Collectors.toSet()),
                            notices));
            readers.reversed().forEach(view -> changes.add(new CatalogChange.DropView(view.relation())));
            changes.add(new CatalogChange.DropSource(source.id()));
            catalog.apply(changes);
        }
        return new Bound.ManageSource(
                statement, source.id(), Preconditions.before(changes, Set.of(), catalog), notices);
    }

    private Bound create(SourceStatement statement, boolean ifNotExists) {
        String objection = SourceDef.objectionTo(statement.name());
        if (objection != null) {
            throw new SqlException(SqlState.INVALID_SCHEMA_NAME, objection);
        }
        if (ifNotExists && catalog.sources().contains(statement.name())) {
            return DefinitionBinder.skip(statement.tag(), "source \"" + statement.name() + "\" already exists");
        }
        catalog.requireNoSource(statement.name());
        return new Bound.ManageSource(statement, context.environment.newIds().getAsLong(), List.of(), List.of());
    }
}
