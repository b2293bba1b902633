package io.freshet.migrate;

import io.freshet.catalog.Reference;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.Hashing;
import io.freshet.core.Tombstones;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.InheritedOrders;
import io.freshet.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How one definition of a view was made from another. {@code inputs} gives the definition that a scan is to read. */
final class EarlierDefinitions {
    private static final long DERIVED_ID_BIT = 1L << 62;

    private EarlierDefinitions() {}

    /** The plan whose columns were kept from being dropped or changed. */
    static Plan guardedPlan(ViewDef view) {
        return isOfV03(view) ? view.plan() : InheritedOrders.ignored(view.plan());
    }

    /** A new view, whose inputs may have been replaced since it was bound. */
    static ViewDef created(Release release, ViewDef view, Function<Plan.ViewScan, ViewDef> inputs) {
        Plan plan = rebound(view, inputs);
        boolean isAsBound = plan.equals(view.plan())
                && (!isOfV03(view)
                        || plan.find(Plan.ViewScan.class).isEmpty()
                        || sourcesOf(plan, inputs).equals(view.sources()));
        return reading(isAsBound ? view : withPlan(release, view, view.id(), plan, inputs), inputs);
    }

    /** The draft of a definition in this version of the catalog: the one that it has, if that still suits. */
    static ViewDef draft(
            Release release,
            ViewDef wanted,
            @Nullable ViewDef kept,
            long version,
            Function<Plan.ViewScan, ViewDef> inputs) {
        Plan plan = rebound(wanted, inputs);
        ViewDef base = reading(wanted, inputs);
        return kept != null
                        && isOfV03(kept) == isOfV03(base)
                        && kept.plan().equals(plan)
                        && kept.columns().equals(base.columns())
                        && kept.sql().equals(base.sql())
                        && (!isOfV03(base) || labelIds(kept).equals(labelIds(base)))
                ? kept
                : withPlan(release, base, (Hashing.combine(base.id(), version) >>> 2) | DERIVED_ID_BIT, plan, inputs);
    }

    /** A draft that has taken over from {@code old}. */
    static ViewDef succeeding(
            Release release, ViewDef draft, ViewDef old, long seq, Frontier frontier, boolean unambiguous) {
        ViewDef.Switch before = old.since();
        boolean wasAmbiguous = before != null && before.mayHaveEarlierRows(frontier);
        ViewDef.Switch since = new ViewDef.Switch(
                old.id(),
                seq,
                frontier,
                (before == null ? Tombstones.NONE : before.tombstones()).with(frontier),
                release.isAtLeast(Release.V0_3) ? Boolean.valueOf(unambiguous && !wasAmbiguous) : null);
        return copy(draft, draft.id(), draft.plan(), draft.sources(), since, draft.references(), draft.dialect());
    }

    private static boolean isOfV03(ViewDef view) {
        return view.dialect() != null && view.dialect().startsWith("3 ");
    }

    private static Plan rebound(ViewDef reader, Function<Plan.ViewScan, ViewDef> inputs) {
        return reader.plan().find(Plan.ViewScan.class).stream()
                        .allMatch(scan -> inputs.apply(scan).id() == scan.viewId())
                ? reader.plan()
                : rebound(reader.plan(), ColumnUse.ofScans(guardedPlan(reader)), inputs);
    }

    private static Plan rebound(Plan node, Map<Plan, BitSet> used, Function<Plan.ViewScan, ViewDef> inputs) {
        if (!(node instanceof Plan.ViewScan scan)) {
            return node.mapInputs(input -> rebound(input, used, inputs));
        }
        ViewDef view = inputs.apply(scan);
        if (view.columns().equals(scan.columns())) {
            return view.scan();
        }
        BitSet needed = used.getOrDefault(scan, new BitSet());
        List<Expr> outputs = new ArrayList<>();
        for (ColumnDef column : scan.columns()) {
            outputs.add(needed.get(outputs.size()) ? namesake(column, view) : Exprs.nullOf(column.type()));
        }
        return new Plan.Project(view.scan(), outputs);
    }

    private static Expr namesake(ColumnDef column, ViewDef view) {
        int place = ColumnDef.indexOf(view.columns(), column.name());
        Release.require(place >= 0 && view.types().get(place).equals(column.type()));
        return new Expr.Column(place, view.types().get(place));
    }

    /** A view of 0.3.0 took the dialect of an outdated input. */
    private static ViewDef reading(ViewDef view, Function<Plan.ViewScan, ViewDef> inputs) {
        return view.plan().find(Plan.ViewScan.class).stream()
                .map(inputs)
                .filter(input -> isOfV03(view) && !isOfV03(input))
                .findFirst()
                .map(input -> copy(
                        view, view.id(), view.plan(), view.sources(), view.since(), view.references(), input.dialect()))
                .orElse(view);
    }

    private static ViewDef withPlan(
            Release release, ViewDef view, long id, Plan plan, Function<Plan.ViewScan, ViewDef> inputs) {
        List<String> sources = sourcesOf(plan, inputs);
        return copy(
                view,
                id,
                plan,
                view.failure() == null ? sources : view.sources(),
                null,
                release == Release.V0_1 || plan.equals(view.plan()) ? view.references() : view.meanings(),
                view.dialect());
    }

    private static List<String> sourcesOf(Plan plan, Function<Plan.ViewScan, ViewDef> inputs) {
        SortedSet<String> read = new TreeSet<>();
        plan.find(Plan.TableScan.class).forEach(scan -> read.add(scan.table().source()));
        plan.find(Plan.ViewScan.class)
                .forEach(scan -> read.addAll(inputs.apply(scan).sources()));
        plan.mapExpressions(expression -> {
            if (Exprs.usesNow(expression)) {
                read.add(Frontier.TIME);
            }
            return expression;
        });
        return List.copyOf(read);
    }

    private static List<Long> labelIds(ViewDef view) {
        return ColumnDef.labelIds(view.meanings().stream()
                .flatMap(known -> known.columns().stream())
                .map(Reference.Column::type)
                .toList());
    }

    private static ViewDef copy(
            ViewDef view,
            long id,
            Plan plan,
            List<String> sources,
            ViewDef.@Nullable Switch since,
            @Nullable List<Reference> references,
            @Nullable String dialect) {
        return new ViewDef(
                id,
                view.name(),
                view.sql(),
                view.columns(),
                plan,
                sources,
                view.relation(),
                since,
                references,
                view.failure(),
                view.timeZone(),
                dialect,
                view.writtenAt());
    }
}
