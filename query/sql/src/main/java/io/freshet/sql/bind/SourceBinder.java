package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.InlinedQuery;
import io.freshet.catalog.Premise;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleChange;
import io.freshet.catalog.access.RoleDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.sql.ast.SourceStatement;
import io.freshet.sql.bound.Bound;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Checks a statement about a source against the catalog. What it needs of the servers is the gateway's to ask. */
final class SourceBinder {
    private final Context context;
    private final Catalog catalog;

    SourceBinder(Context context) {
        this.context = context;
        this.catalog = context.catalog();
    }

    Bound bind(SourceStatement statement) {
        new Names(context).requireSuperuser("change a source");
        String name = statement.name();
        if (statement.action() instanceof SourceStatement.Create create) {
            return create(statement, create.ifNotExists());
        }
        if (statement.action() instanceof SourceStatement.CreateBuiltIn create) {
            return create(statement, create.ifNotExists());
        }
        SourceDef source = catalog.followed(name).orElse(null);
        if (source == null) {
            String missing = "source \"" + name + "\" does not exist";
            if (catalog.sources().contains(name)) {
                throw new SqlException(
                        SqlState.WRONG_OBJECT_TYPE, "source \"" + name + "\" is built in, and follows no server");
            }
            if (statement.action() instanceof SourceStatement.Drop drop && drop.ifExists()) {
                return DefinitionBinder.skip(statement.tag(), missing);
            }
            throw new SqlException(SqlState.UNDEFINED_OBJECT, missing);
        }
        context.readDefinition(source.id(), "source " + name);
        if (statement.action() instanceof SourceStatement.Reattach) {
            return reattach(statement);
        }
        List<CatalogChange> changes = new ArrayList<>();
        List<String> notices = new ArrayList<>();
        if (statement.action() instanceof SourceStatement.Drop drop) {
            if (drop.cascade()) {
                Cascade cascade = new Cascade(context);
                cascade.reach(
                        view -> view.sources().contains(name),
                        input -> input.schema().equals(name));
                cascade.reachDependents();
                changes.addAll(cascade.changes());
                notices.addAll(cascade.notices);
            }
            changes.add(new CatalogChange.DropSource(source.id()));
            catalog.apply(changes);
        }
        return new Bound.ManageSource(statement, source.id(), context.afterPremises(changes), notices);
    }

    /** Gives the source's tables the views and grants of the earlier ones whose names they have. */
    private Bound reattach(SourceStatement statement) {
        List<CatalogChange> changes = new ArrayList<>();
        List<String> notices = new ArrayList<>();
        for (InlinedDef each : catalog.inlined()) {
            InlinedQuery query = each.query()
                    .mapReferences(input -> input.tableIn(catalog)
                            .filter(table ->
                                    input.lost() != null && table.source().equals(statement.name()))
                            .map(table -> input.reattachedTo(table, catalog))
                            .orElse(input));
            if (!query.equals(each.query())) {
                context.readDefinition(each.id(), each.name().toString());
                changes.add(new CatalogChange.DefineInlined(each.with(each.name(), query)));
                notices.add(catalog.object(each.id()).orElseThrow() + " is reattached");
            }
        }
        for (ViewDef view :
                Replanner.reattach(catalog.apply(changes), statement.name(), context.environment.newIds())) {
            changes.add(new DefinitionBinder(context).replanning(view));
            notices.add(
                    Objects.requireNonNullElse(view.failure(), "materialized view " + view.name() + " is reattached"));
        }
        for (TableDef table : catalog.tablesOf(statement.name())) {
            Upstream upstream = table.upstream();
            if (upstream == null) {
                continue;
            }
            List<Long> gone = upstream.namesakes().stream()
                    .filter(earlier -> catalog.tableOfRelation(earlier).isEmpty())
                    .toList();
            for (RoleDef role : catalog.roles().all()) {
                List<Privilege> held = gone.stream()
                        .flatMap(earlier -> role.grants().getOrDefault(earlier, List.of()).stream())
                        .distinct()
                        .toList();
                if (!held.isEmpty()) {
                    changes.add(new CatalogChange.ChangeRole(
                            new RoleChange.SetPrivileges(role.id(), List.of(catalog.relationOf(table)), held, true)));
                    notices.add("role " + role.name() + " has its grants on " + table.qualifiedName() + " again");
                }
            }
        }
        return changes.isEmpty()
                ? DefinitionBinder.skip(statement.tag(), "source \"" + statement.name() + "\" has nothing to reattach")
                : new DefinitionBinder(context).define(statement.tag(), changes, notices);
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
        if (ifNotExists) {
            context.premises.add(new Premise.SchemaMeans(statement.name(), null));
        }
        return new Bound.ManageSource(
                statement, context.environment.newIds().getAsLong(), context.afterPremises(List.of()), List.of());
    }
}
