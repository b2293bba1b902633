package io.freshet.catalog;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Works out the drafts that some requests need: their own, and one for every view that reads them at any depth. */
final class Drafts {
    private final ViewNames named;
    private final ViewNames earlier;
    private final long version;
    private final ViewNames drafts = new ViewNames(List.of());

    /** The definitions that have yet to get a draft, by relation. */
    private final Map<Long, ViewDef> waiting = new LinkedHashMap<>();

    private Drafts(ViewNames named, ViewNames earlier, long version) {
        this.named = named;
        this.earlier = earlier;
        this.version = version;
    }

    /**
     * The drafts for the requested definitions.
     *
     * @param earlier drafts to keep where they still suit, since they may be half filled
     * @param version the catalog's, which makes the ids of new drafts differ from all before
     * @throws SqlException if a view can't follow, or would read itself
     */
    static ViewNames derive(ViewNames named, ViewNames requested, ViewNames earlier, long version) {
        return new Drafts(named, earlier, version).derive(requested);
    }

    private ViewNames derive(ViewNames requested) {
        for (ViewDef view : named.all()) {
            ViewDef request = requested.ofRelation(view.relation());
            if (request != null || readsWaiting(view)) {
                waiting.put(view.relation(), request == null ? view : request);
            }
        }
        while (!waiting.isEmpty()) {
            ViewDef next = waiting.values().stream()
                    .filter(view -> !readsWaiting(view))
                    .findFirst()
                    .orElseThrow(this::cycle);
            drafts.put(draftOf(next));
            waiting.remove(next.relation());
        }
        return drafts;
    }

    private boolean readsWaiting(ViewDef view) {
        return !waiting.isEmpty()
                && view.plan().find(Plan.ViewScan.class).stream()
                        .anyMatch(scan -> waiting.containsKey(scan.relation()));
    }

    private ViewDef draftOf(ViewDef wanted) {
        Plan plan = Rebinding.of(wanted, this::resolve);
        ViewDef base = wanted.reading(this::resolve);
        ViewDef kept = earlier.ofRelation(base.relation());
        if (kept != null
                && kept.version() == base.version()
                && kept.hasLaxRules() == base.hasLaxRules()
                && kept.plan().equals(plan)
                && kept.columns().equals(base.columns())
                && kept.sql().equals(base.sql())
                && kept.words().equals(base.words())
                && (base.hasLaxRules() || labelIds(kept).equals(labelIds(base)))) {
            return kept;
        }
        return base.withPlan(base.derivedId(version), plan, Catalog.sourcesOf(plan, this::resolve));
    }

    private static List<Long> labelIds(ViewDef view) {
        return ColumnDef.labelIds(view.meanings().stream()
                .flatMap(known -> known.columns().stream())
                .map(Reference.Column::type)
                .toList());
    }

    private ViewDef resolve(Plan.ViewScan scan) {
        ViewDef draft = drafts.ofRelation(scan.relation());
        return draft == null ? named.require(scan) : draft;
    }

    private SqlException cycle() {
        return new SqlException(
                SqlState.INVALID_OBJECT_DEFINITION,
                "materialized view " + waiting.values().iterator().next().name() + " would depend on itself");
    }
}
