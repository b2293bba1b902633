package io.freshet.sql.bind;

import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.CatalogObject;
import io.freshet.plan.InlinedDef;
import io.freshet.plan.Premise;
import io.freshet.plan.QualifiedName;
import io.freshet.plan.Trades;
import io.freshet.plan.Twins;
import io.freshet.plan.ViewDef;
import io.freshet.sql.rel.Lists;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A view that a {@code CASCADE} has {@link Trades spared}, because its input had been swapped for a {@link Twins twin}. Tools take it for dropped, so it
 * gives way to whatever its owner gives its name. If that is the same view again, it stays.
 */
final class SparedView {
    private final Context context;
    private final Twins twins;
    private final CatalogObject view;

    private SparedView(Context context, CatalogObject view, List<Premise> spared) {
        this.context = context;
        this.twins = new Twins(context.catalog());
        this.view = view;
        new Names(context).requireOwner(view);
        context.readDefinition(view.id(), view.toString());
        context.premises.addAll(spared);
        context.premises.add(new Premise.NameMeans(view.qualifiedName(), view.id()));
    }

    static Optional<SparedView> named(QualifiedName name, Context context) {
        Catalog catalog = context.catalog();
        return catalog.relationNamed(name)
                .filter(id -> catalog.rights().owns(context.environment.role(), id))
                .flatMap(catalog::object)
                .flatMap(view -> new Trades(catalog).spared(view.id()).map(why -> new SparedView(context, view, why)));
    }

    List<CatalogChange> giveWay(ViewDef made, List<CatalogChange> creation) {
        return twins.isAlike(view.id(), made)
                ? asNew()
                : Lists.concat(dropping().changes(), creation);
    }

    List<CatalogChange> giveWay(InlinedDef made, List<CatalogChange> creation) {
        return twins.isAlike(view.id(), made)
                ? asNew()
                : Lists.concat(dropping().changes(), creation);
    }

    List<CatalogChange> giveWay(CatalogObject renamed, CatalogChange.Rename rename) {
        Cascade dropping = dropping();
        if (dropping.drops(renamed)) {
            return List.of(rename);
        }
        if (!twins.canStandFor(view.id(), renamed.id())) {
            return Lists.concat(dropping.changes(), List.of(rename));
        }
        Cascade twin = new Cascade(context);
        twin.drop(renamed);
        return Stream.of(
                        twins.strip(view.id()),
                        twins.strip(renamed.id()),
                        twins.pass(renamed.id(), view.id()),
                        twin.changes().stream())
                .flatMap(changes -> changes)
                .toList();
    }

    private List<CatalogChange> asNew() {
        return new Names(context)
                .creation(
                        twins.strip(view.id()).toList(),
                        view.id(),
                        view.qualifiedName().schema());
    }

    private Cascade dropping() {
        Cascade cascade = new Cascade(context);
        cascade.drop(view);
        cascade.reachDependents();
        return cascade;
    }
}
