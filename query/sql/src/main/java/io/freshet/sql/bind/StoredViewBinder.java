package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.Reference;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.expr.SqlType;
import io.freshet.migrate.LostMeanings;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/** Binds one stored view's query again, by what its names meant, or else gives it a definition that only fails. */
final class StoredViewBinder {
    private final Catalog catalog;
    private final String trouble;
    private final Consumer<ViewDef> check;
    private final LongSupplier newIds;
    private final UnaryOperator<ViewDef> inputs;

    /** The new definitions that would order by a column that is gone. That must not decide between the readings of a view. */
    private final Map<Long, SqlException> lostOrders = new HashMap<>();

    Set<Long> lost = Set.of();

    BiPredicate<Long, String> shows = (_, _) -> true;

    StoredViewBinder(
            Catalog catalog,
            String trouble,
            Consumer<ViewDef> check,
            LongSupplier newIds,
            UnaryOperator<ViewDef> inputs) {
        this.catalog = catalog;
        this.trouble = trouble;
        this.check = check;
        this.newIds = newIds;
        this.inputs = inputs;
    }

    ViewDef plan(ViewDef view) {
        try {
            view.meanings().forEach(reference -> References.checkKnown(view.without(reference, lost)));
            ViewDef chosen = LostMeanings.choose(view, definitionsOf(view));
            SqlException lostOrder = lostOrders.get(chosen.id());
            if (lostOrder != null) {
                throw lostOrder;
            }
            return chosen;
        } catch (RuntimeException e) {
            // Whatever is wrong with one view must not stop its source.
            String reason = "materialized view " + view.name() + " " + trouble + ": "
                    + (e instanceof SqlException ? e.getMessage() : e);
            return reason.equals(view.failure()) && view.isOfThisDialect()
                    ? view
                    : view.withMeanings(Lists.map(
                                    KnownEnums.withLastNames(view),
                                    reference -> LostMeanings.withoutPlan(view, view.without(reference, lost))))
                            .failed(newIds.getAsLong(), reason);
        }
    }

    /** As a last resort, the subqueries that can't be bound are guessed at. That counts only if it gives the very plan that is stored. */
    private List<ViewDef> definitionsOf(ViewDef view) {
        try {
            return byEachReading(view, _ -> {});
        } catch (SqlException refusal) {
            for (SqlType type : DeadBranches.guessesFor(view)) {
                try {
                    return byEachReading(view, branches -> branches.guess(type));
                } catch (RuntimeException _) {
                    // The next type may be the one that it had.
                }
            }
            throw refusal;
        }
    }

    /** Fails only if no reading of its names will do. */
    private List<ViewDef> byEachReading(ViewDef view, Consumer<DeadBranches> leniency) {
        Environment environment = new Environment(catalog, SystemObjects.NONE, newIds)
                .inZone(view.timeZone())
                .at(Objects.requireNonNullElse(view.writtenAt(), 0L));
        List<ViewDef> bound = new ArrayList<>();
        List<SqlException> refusals = new ArrayList<>();
        for (List<Reference> reading : LostMeanings.readings(view)) {
            try {
                List<Reference> meanings = new KnownEnums(catalog)
                        .withPresentIds(
                                References.toldApart(reading, view.plan(), catalog),
                                view.plan(),
                                view.sources(),
                                inputs);
                Databases databases = new Databases(catalog, KnownEnums.in(meanings));
                Inlining inlining = new Inlining(environment.role(), false);
                inlining.shows = shows;
                bound.add(Context.bind(environment, List.of(), 0, databases, inlining, context -> {
                    leniency.accept(context.deadBranches);
                    return bind(view, meanings, context, leniency);
                }));
            } catch (SqlException e) {
                refusals.add(e);
            }
        }
        if (bound.isEmpty()) {
            throw refusals.getFirst();
        }
        return bound;
    }

    private ViewDef bind(ViewDef view, List<Reference> meanings, Context context, Consumer<DeadBranches> leniency) {
        References references = new References(context, meanings, inputs, References.Purpose.REPLANNING);
        ViewDef bound = define(view, references, context);
        context.deadBranches.requireNoneMissedBy(bound.plan(), view.plan());
        references.requireNoneMissedBy(bound.plan());
        check.accept(bound);
        if (references.lacksColumns() && !bound.plan().find(Plan.Window.class).isEmpty()) {
            Databases databases = new Databases(catalog, KnownEnums.in(meanings));
            Context.bind(context.environment, List.of(), 0, databases, context.inlining, again -> {
                        leniency.accept(again.deadBranches);
                        References trial = new References(again, meanings, inputs, References.Purpose.TRIAL);
                        return trial.orderedByAbsent(define(view, trial, again).plan());
                    })
                    .ifPresent(error -> lostOrders.put(bound.id(), error));
        }
        return view.replanned(bound, KnownEnums.withCasts(references.current(), context.databases.namedEnums()));
    }

    private static ViewDef define(ViewDef view, References references, Context context) {
        context.references = references;
        context.text = new BoundText(view.words());
        return new DefinitionBinder(context)
                .query(
                        context.inlining.parsed(view.sql()).query(),
                        view.sql(),
                        Lists.map(view.columns(), ColumnDef::name),
                        context.catalog().rights().ownerOf(view.relation()))
                .of(view.relation(), view.storedName(), view.qualifiedName());
    }
}
