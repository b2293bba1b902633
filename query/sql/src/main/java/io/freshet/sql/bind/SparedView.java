package io.freshet.sql.bind;

import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.CatalogObject;
import io.freshet.plan.Dependents;
import io.freshet.plan.InlinedDef;
import io.freshet.plan.Premise;
import io.freshet.plan.QualifiedName;
import io.freshet.plan.Sparing;
import io.freshet.plan.Twins;
import io.freshet.plan.ViewDef;
import io.freshet.sql.rel.Lists;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A view that a {@code CASCADE} has {@link Sparing spared}, because its input had been swapped for a {@link Twins twin}. Tools take it for dropped, so it
 * gives way to whatever its owner gives its name. If that is the same view again, it stays.
 */
final class SparedView {
    private final Context context;
    private final Twins twins;
    private final CatalogObject view;

    private SparedView(Context context, CatalogObject view) {
        this.context = context;
        this.twins = new Twins(context.catalog());
        this.view = view;
    }

    static Optional<SparedView> named(QualifiedName name, Context context) {
        Catalog catalog = context.catalog();
        return catalog.relationNamed(name)
                .filter(id ->
                        catalog.rights().owns(context.environment.role(), id) && new Sparing(catalog).isSpared(id))
                .flatMap(catalog::object)
                .map(view -> new SparedView(context, view));
    }

    List<CatalogChange> giveWay(ViewDef made, List<CatalogChange> creation) {
        return twins.isAlike(view.id(), made) ? asNew() : Lists.concat(dropping(), creation);
    }

    List<CatalogChange> giveWay(InlinedDef made, List<CatalogChange> creation) {
        return twins.isAlike(view.id(), made) ? asNew() : Lists.concat(dropping(), creation);
    }

    List<CatalogChange> giveWay(CatalogObject renamed, CatalogChange.Rename rename) {
        if (renamed.equals(view) || Dependents.of(view.id(), context.catalog()).contains(renamed.id())) {
            return List.of(rename);
        }
        if (!twins.canStandFor(view.id(), renamed.id())) {
            return Lists.concat(dropping(), List.of(rename));
        }
        Cascade twin = new Cascade(context);
        twin.drop(renamed);
        return Stream.of(
                        keeping(),
                        twins.strip(renamed.id()),
                        twins.pass(renamed.id(), view.id()),
                        twin.changes().stream())
                .flatMap(changes -> changes)
                .toList();
    }

    private List<CatalogChange> asNew() {
        return new Names(context)
                .creation(keeping().toList(), view.id(), view.qualifiedName().schema());
    }

    /** Finding the view ends its mark. Its dependents keep theirs. */
    private Stream<CatalogChange> keeping() {
        new Names(context).requireOwner(view);
        context.readDefinition(view.id(), view.toString());
        context.premises.add(new Premise.NameMeans(view.qualifiedName(), view.id()));
        return twins.strip(view.id());
    }

    /** The marks stand in for the cascade's own premises, which would fail if another model's build dropped a shared dependent first. */
    private List<CatalogChange> dropping() {
        context.premises.addAll(new Sparing(context.catalog()).stillSpared(view.id()));
        context.premises.add(new Premise.KnowsDependents());
        Cascade cascade = new Cascade(new Context(context));
        cascade.drop(view);
        cascade.reachDependents();
        return cascade.changes();
    }
}
