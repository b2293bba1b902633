package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.expr.SqlType;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.Plan;
import io.freshet.plan.ViewDef;
import io.freshet.sql.bind.OutdatedViews;
import io.freshet.sql.bind.Replanner;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Which of an earlier build's views are made again, and how. */
class RenewalTest {
    private static final String FIRST_TWO = "SELECT id FROM (SELECT id FROM s.t ORDER BY id DESC) s LIMIT 2";
    private static final String WITHOUT_THE_ORDER = "SELECT id FROM (SELECT id FROM s.t) s LIMIT 2";

    private static final Moment MOMENT = new Moment(1, 1, 1, Frontier.EMPTY);

    private final AtomicLong ids = new AtomicLong();
    private final Catalog tables = Catalog.empty(List.of("s"));
    private Catalog catalog = tables.apply(bind(tables, "CREATE TABLE s.t (id integer PRIMARY KEY, c text)"));

    @Test
    void aViewWhoseQueryNowMeansSomethingElseGetsANewPlanOnce() {
        ViewDef old = store(FIRST_TWO, WITHOUT_THE_ORDER);
        CatalogChange.Replanned renewed = renew(old).orElseThrow();
        assertThat(renewed.view().plan()).isEqualTo(view(FIRST_TWO).plan()).isNotEqualTo(old.plan());
        assertThat(renew(renewed.view())).isEmpty();

        Catalog asked = catalog.apply(List.of(new CatalogChange.RenewView(renewed)));
        assertThat(asked.replacements().draftOf(old)).isPresent();
        assertThatThrownBy(() -> asked.apply(
                        List.of(new CatalogChange.RenewView(renew(old).orElseThrow()))))
                .hasMessageContaining("changed meanwhile");
    }

    @Test
    void aViewWithAPatternIsComputedAgainThoughItsPlanIsTheSame() {
        String query = "SELECT id FROM s.t WHERE c ~ '\\s'";
        ViewDef old = store(query, query);
        assertThat(catalog.apply(List.of(new CatalogChange.RenewView(renew(old).orElseThrow())))
                        .replacements()
                        .draftOf(old))
                .isPresent();
    }

    @Test
    void aViewThatIsRefusedNowFails() {
        ViewDef old = store(
                "SELECT id FROM s.t WHERE ARRAY[id] = ARRAY[length(c)::bigint]",
                "SELECT id FROM s.t WHERE id = length(c)");

        ViewDef renewed = renew(old).orElseThrow().view();
        assertThat(renewed.failure()).contains("can't be planned by this release", "operator does not exist");
        assertThat(renewed.plan().find(Plan.TableScan.class)).isEmpty();
    }

    @Test
    void anyOtherViewIsComputedAgainAndIsNotShownMeanwhile() {
        String query = "SELECT c, sum(id + 1) FROM s.t GROUP BY c";
        ViewDef old = store(query, query);

        assertThat(old.isShownAt(MOMENT)).isFalse();
        assertThat(renew(old).orElseThrow().view().isShownAt(MOMENT)).isTrue();
    }

    @Test
    void viewsThatReadEachOtherAreRenewedTogetherEvenIfAColumnChangesItsType() {
        ViewDef input = store("SELECT id::bigint FROM s.t", "SELECT id FROM s.t");
        ViewDef apart = store(FIRST_TWO, FIRST_TWO);
        String query = "SELECT max(id) FROM " + input.name();
        ViewDef reader = store(query, query);
        assertThat(OutdatedViews.in(catalog)).containsExactly(List.of(input, reader), List.of(apart));

        catalog = catalog.apply(Replanner.renew(catalog, List.of(input, reader), _ -> {}, ids::incrementAndGet).stream()
                .<CatalogChange>map(CatalogChange.RenewView::new)
                .toList());

        assertThat(catalog.replacements().drafts())
                .hasSize(2)
                .allMatch(draft -> draft.isShownAt(MOMENT) && draft.types().equals(List.of(SqlType.INT8)));
        assertThat(OutdatedViews.in(catalog)).containsExactly(List.of(apart));
    }

    @Test
    void aNewDefinitionOverAnOutdatedViewIsNotShownEither() {
        ViewDef old = store(FIRST_TWO, WITHOUT_THE_ORDER);
        catalog = catalog.apply(bind(catalog, "CREATE MATERIALIZED VIEW made AS SELECT id FROM " + old.name()));
        catalog = catalog.apply(bind(catalog, "CREATE MATERIALIZED VIEW replaced AS SELECT id FROM s.t"));
        catalog = catalog.apply(
                bind(catalog, "CREATE OR REPLACE MATERIALIZED VIEW replaced AS SELECT id FROM " + old.name()));

        assertThat(catalog.view("made").orElseThrow().isShownAt(MOMENT)).isFalse();
        assertThat(catalog.replacements().drafts()).singleElement().matches(draft -> !draft.isShownAt(MOMENT));
    }

    /** Stores a query as release 0.1.0 did, with the plan that another has now. */
    private ViewDef store(String query, String plannedAs) {
        ViewDef v = view(plannedAs);
        ViewDef old = new ViewDef(
                v.id(),
                v.name(),
                query,
                v.columns(),
                v.plan(),
                v.sources(),
                v.id(),
                null,
                null,
                null,
                null,
                null,
                null);
        catalog = catalog.apply(List.of(new CatalogChange.CreateView(old)));
        return old;
    }

    private Optional<CatalogChange.Replanned> renew(ViewDef view) {
        return Replanner.renew(catalog, List.of(view), _ -> {}, ids::incrementAndGet).stream()
                .findFirst();
    }

    private ViewDef view(String query) {
        return ((CatalogChange.CreateView) bind(catalog, "CREATE MATERIALIZED VIEW v" + ids.get() + " AS " + query)
                        .getFirst())
                .view();
    }

    private List<CatalogChange> bind(Catalog in, String sql) {
        return ((Bound.Define) Sql.bind(
                                Sql.parse(sql).getFirst(),
                                new Environment(in, SystemObjects.NONE, ids::incrementAndGet),
                                List.of())
                        .statement())
                .changes();
    }
}
