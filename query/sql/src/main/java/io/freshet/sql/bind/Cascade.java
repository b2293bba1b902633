package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.DeclaredTables;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.ObjectKind;
import io.freshet.catalog.Premise;
import io.freshet.catalog.Property;
import io.freshet.catalog.Reference;
import io.freshet.catalog.SinkDef;
import io.freshet.catalog.Trades;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.Declaration;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Works out what a statement drops: the objects that it names and, with CASCADE, all that depends on them. */
final class Cascade {
    final List<String> notices = new ArrayList<>();

    private final Context context;
    private final Catalog catalog;
    private final Set<CatalogObject> dropped = new LinkedHashSet<>();

    /** The ids of those, and of their definitions. */
    private final Set<Long> ids = new HashSet<>();

    /** The same for the views that stay in place of a dropped twin. Their dependents were made on that. */
    private final Set<Long> heirs = new HashSet<>();

    /** What the statement doesn't name. */
    private final Set<Long> dependents = new HashSet<>();

    private final List<Predicate<ViewDef>> reached = new ArrayList<>();

    Cascade(Context context) {
        this.context = context;
        this.catalog = context.catalog();
    }

    /** Drops an object that the statement names. */
    void drop(CatalogObject object) {
        dropped.add(object);
        ids.add(object.id());
        catalog.viewOfRelation(object.id()).ifPresent(view -> ids.add(view.id()));
        catalog.tableOfRelation(object.id()).ifPresent(table -> ids.add(table.id()));
        DeclaredTables.ofRelation(catalog, object.id())
                .map(TableDef::declaration)
                .filter(declared -> declared.kind() == Declaration.Kind.RECORDS)
                .flatMap(declared -> catalog.object(declared.partner()))
                .ifPresent(this::drop);
    }

    /** Drops the views that pass a test, and the plain views and functions with a reference that does. */
    void reach(Predicate<ViewDef> views, Predicate<Reference> inputs) {
        context.premises.add(new Premise.KnowsDependents());
        reached.add(views);
        catalog.views().forEach(view -> {
            if (views.test(view)) {
                reach(view.relation());
            }
        });
        for (InlinedDef each : catalog.inlined()) {
            if (each.query().references().stream()
                    .filter(inputs)
                    .anyMatch(each.query().wording()::names)) {
                reach(each.id());
            }
        }
    }

    /** It is dropped for what its definition says, so that must not change meanwhile. */
    void reach(long id) {
        if (!ids.contains(id)) {
            CatalogObject object = catalog.object(id).orElseThrow();
            context.readDefinition(id, object.toString());
            notices.add("drop cascades to " + object);
            drop(object);
            dependents.add(id);
        }
    }

    /** Drops all that depends on what has been dropped so far. */
    void reachDependents() {
        Mentions mentions = new Mentions(context);
        for (int known = -1; known < ids.size(); ) {
            known = ids.size();
            for (long heir : new Trades(catalog).heirsOf(ids)) {
                heirs.add(heir);
                catalog.viewOfRelation(heir).ifPresent(view -> heirs.add(view.id()));
            }
            Set<Long> inputs = new HashSet<>(ids);
            inputs.addAll(heirs);
            reach(
                    view -> view.plan().readsAny(inputs)
                            || view.words().inlined().anyMatch(inputs::contains)
                            || mentions.relationIn(view, inputs::contains).isPresent(),
                    input -> inputs.contains(input.relation()));
            catalog.properties(Property.Rollup.class)
                    .filter(rollup -> inputs.contains(rollup.from()))
                    .forEach(rollup -> reach(rollup.object()));
            catalog.inlined().forEach(each -> {
                if (each.query().wording().held().anyMatch(inputs::contains)) {
                    reach(each.id());
                }
            });
        }
        for (SinkDef sink : catalog.sinks()) {
            if (ids.contains(sink.relation()) || heirs.contains(sink.relation())) {
                reach(sink.id());
            }
        }
    }

    boolean drops(long object) {
        return ids.contains(object);
    }

    List<CatalogChange> changes() {
        List<CatalogChange> changes = new ArrayList<>();
        // Another session's new definition has not taken effect, so a cascade that reaches only that leaves its view as
        // it is.
        for (ViewDef request : catalog.replacements().requested()) {
            if (!ids.contains(request.relation()) && reached.stream().anyMatch(test -> test.test(request))) {
                notices.add("drop cascades to the new definition of materialized view " + request.name());
                changes.add(new CatalogChange.AbandonDrafts(
                        request.id(),
                        new SqlError(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "what the new definition of materialized view " + request.name()
                                        + " reads was dropped before the switch")));
            }
        }
        // Views come after what they read, so the reverse order drops dependents first.
        List.copyOf(catalog.views()).reversed().stream()
                .filter(view -> ids.contains(view.id()))
                .forEach(
                        view -> changes.addAll(dropping(view.relation(), new CatalogChange.DropView(view.relation()))));
        for (CatalogObject object : dropped.stream()
                .sorted(Comparator.comparing(each -> each.kind() == ObjectKind.SCHEMA))
                .toList()) {
            switch (object.kind()) {
                case VIEW -> changes.addAll(dropping(object.id(), new CatalogChange.DropInlined(object.id())));
                case FUNCTION -> changes.add(new CatalogChange.DropInlined(object.id()));
                case SINK -> changes.add(new CatalogChange.DropSink(object.id()));
                case INDEX -> changes.add(new CatalogChange.DropIndex(object.id()));
                case TABLE ->
                    changes.add(dropping(catalog.tableOfRelation(object.id()).orElseThrow()));
                case SCHEMA -> changes.add(new CatalogChange.DropSchema(object.id()));
                case MATERIALIZED_VIEW, SOURCE, ROLE, DATABASE -> {}
            }
        }
        return changes;
    }

    /** A declared table may have another copy by the time of the commit. */
    private CatalogChange dropping(TableDef table) {
        Declaration declared = table.declaration();
        if (declared != null && declared.kind() != Declaration.Kind.ROLLUP && !ids.contains(declared.partner())) {
            throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop table " + table.qualifiedName() + " because "
                            + catalog.object(declared.partner()).orElseThrow() + " keeps its bad records there");
        }
        return new CatalogChange.DropTable(declared == null ? table.id() : table.relation());
    }

    /** The catalog finds out which of these still have all their inputs. */
    private List<CatalogChange> dropping(long view, CatalogChange drop) {
        return !heirs.isEmpty() && dependents.contains(view)
                ? List.of(new CatalogChange.KeepDropped(view), drop)
                : List.of(drop);
    }
}
