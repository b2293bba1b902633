package io.freshet.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.Frontier;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.Tombstones;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stages of a replacement in the catalog, with the retries and races that a real one meets. */
class ReplacementsTest {
    private static final List<ColumnDef> COLUMNS = List.of(ColumnDef.of("n", SqlType.INT4));
    private static final ViewDef BASE = new ViewDef(1, "base", "1", COLUMNS, constant(1), List.of());
    private static final ViewDef ABOVE = reader(2, "above", BASE);
    private static final ViewDef OTHER = new ViewDef(3, "other", "1", COLUMNS, constant(1), List.of());

    private final Catalog start = Catalog.empty(List.of())
            .apply(Stream.of(BASE, ABOVE, OTHER)
                    .<CatalogChange>map(CatalogChange.CreateView::new)
                    .toList());
    private final Catalog building = start.apply(replace(10, BASE));

    private static Plan constant(int value) {
        return new Plan.Values(List.of(SqlType.INT4), List.of(List.of(Exprs.int4(value))));
    }

    private static ViewDef reader(long id, String name, ViewDef input) {
        return new ViewDef(id, name, name, COLUMNS, input.scan(), List.of());
    }

    private static CatalogChange replace(int request, ViewDef view) {
        return new CatalogChange.ReplaceView(new ViewDef(
                request, view.name(), "" + request, COLUMNS, constant(request), List.of(), view.relation(), null));
    }

    private static List<List<String>> switches(Catalog catalog) {
        return catalog.replacements().switches().stream()
                .map(drafts -> drafts.stream().map(ViewDef::name).toList())
                .toList();
    }

    private static List<Long> draftIds(Catalog catalog) {
        return catalog.replacements().drafts().stream().map(ViewDef::id).toList();
    }

    private static Catalog close(Catalog catalog) {
        return catalog.apply(new CatalogChange.CloseViews(draftIds(catalog)));
    }

    private static Catalog switchAfter(long seq, Catalog catalog) {
        return close(catalog)
                .apply(new CatalogChange.SwitchViews(
                        seq, draftIds(catalog).stream().collect(Collectors.toMap(id -> id, _ -> Frontier.EMPTY))));
    }

    @Test
    void viewsSwitchTogetherIfTheyReadEachOtherOrWereAskedForTogether() {
        assertThat(switches(building.apply(replace(11, OTHER))))
                .containsExactly(List.of("base", "above"), List.of("other"));
        assertThat(switches(start.apply(List.of(replace(10, BASE), replace(11, OTHER)))))
                .hasSize(1);
    }

    @Test
    void aViewThatWillNoLongerReadItsInputStillSwitchesWithIt() {
        assertThat(switches(building.apply(replace(11, ABOVE)))).containsExactly(List.of("base", "above"));
        assertThat(switches(start.apply(replace(11, ABOVE)).apply(replace(10, BASE))))
                .containsExactly(List.of("base", "above"));
    }

    @Test
    void ifOneOfATransactionsRequestsIsOvertakenAllAreGivenUp() {
        Catalog both =
                start.apply(List.of(replace(10, BASE), replace(11, OTHER), new CatalogChange.ReplaceAllOrNone()));

        for (CatalogChange change : List.of(replace(12, OTHER), new CatalogChange.DropView(OTHER.id()))) {
            Replacements after = Catalog.of(both.snapshot()).apply(change).replacements();

            assertThat(after.draftOf(BASE)).isEmpty();
            assertThat(after.ending(10).orElseThrow().error()).isNotNull();
            assertThatThrownBy(() -> close(both).apply(change)).hasMessageContaining("being replaced just now");
        }
    }

    /** Renewals share switches, and so may what a leader of cluster version 6 has let in. */
    @ParameterizedTest
    @CsvSource({"true, 10, 11", "true, 11, 10", "false, 10, 11", "false, 11, 10"})
    void aDefinitionThatPassesALimitFailsAloneInASharedSwitch(boolean areRenewals, long failing, long innocent) {
        Catalog shared = areRenewals
                ? start.apply(List.of(renew(10, BASE), renew(11, ABOVE)))
                : building.apply(replace(11, ABOVE));
        SqlError reason = new SqlError(SqlState.PROGRAM_LIMIT_EXCEEDED, "too big");
        long draft = shared.replacements()
                .draftOf(failing == 10 ? BASE : ABOVE)
                .orElseThrow()
                .id();
        assertThat(switches(shared)).hasSize(1);

        Replacements after =
                shared.apply(new CatalogChange.AbandonDrafts(draft, reason)).replacements();

        assertThat(after.ending(failing).orElseThrow().error()).isEqualTo(reason);
        assertThat(after.isPending(innocent)).isTrue();
    }

    private static CatalogChange renew(int request, ViewDef view) {
        return new CatalogChange.RenewView(
                new CatalogChange.Replanned(view.id(), ((CatalogChange.ReplaceView) replace(request, view)).view()));
    }

    @Test
    void aRequestLocksItsViewsReadersAndInputsAgainstOtherTransactions() {
        CatalogChange prepare = new CatalogChange.PrepareViews();
        Catalog preparing = start.apply(List.of(replace(10, BASE), prepare));

        assertThat(mustWait(building, replace(11, ABOVE))).isTrue();
        assertThat(mustWait(start.apply(replace(11, ABOVE)), replace(10, BASE))).isTrue();
        assertThat(mustWait(preparing, replace(11, BASE), prepare)).isTrue();

        assertThat(mustWait(building, replace(11, OTHER)))
                .as("an unrelated view")
                .isFalse();
        assertThat(mustWait(building, replace(11, BASE))).as("the very view").isFalse();
        assertThat(mustWait(preparing, replace(11, BASE))).as("a commit").isFalse();
        assertThat(mustWait(start.apply(renew(10, BASE)), replace(11, ABOVE)))
                .as("beside a renewal")
                .isFalse();
    }

    private static boolean mustWait(Catalog catalog, CatalogChange... changes) {
        try {
            ViewLocks.require(catalog, List.of(changes));
            return false;
        } catch (SqlException e) {
            return ViewLocks.isRefusal(e.error());
        }
    }

    @Test
    void aDependentThatIsCreatedMeanwhileFollowsWithoutRestartingTheOthers() {
        Catalog next = building.apply(new CatalogChange.CreateView(reader(4, "late", ABOVE)));

        assertThat(switches(next)).containsExactly(List.of("base", "above", "late"));
        assertThat(draftIds(next)).containsAll(draftIds(building));
        assertThat(next.apply(new CatalogChange.CloseViews(draftIds(building)))
                        .replacements()
                        .closed())
                .isEmpty();
    }

    @Test
    void aClosingSwitchCanNeitherGrowNorBeGivenUp() {
        Catalog closing = close(building);
        SqlError reason = new SqlError(SqlState.QUERY_CANCELED, "cancelled");

        assertThat(closing.replacements().closed()).containsExactly(BASE.id(), ABOVE.id());
        assertThat(closing.apply(new CatalogChange.AbandonDrafts(10, reason))
                        .replacements()
                        .isPending(10))
                .isTrue();
        assertThat(building.apply(new CatalogChange.AbandonDrafts(10, reason)).runningViews())
                .containsExactly(BASE, ABOVE, OTHER);
        for (CatalogChange change : List.of(replace(11, BASE), new CatalogChange.CreateView(reader(4, "late", BASE)))) {
            assertThatThrownBy(() -> closing.apply(change)).hasMessageContaining("being replaced just now");
        }
    }

    @Test
    void eachMomentHasItsOwnDefinitionsUntilTheyAreForgotten() {
        Catalog switched = Catalog.of(switchAfter(70, building).snapshot());

        assertThat(switched.asOf(70).view("above")).contains(ABOVE);
        assertThat(switched.asOf(71)
                        .view("above")
                        .orElseThrow()
                        .plan()
                        .reads(switched.view("base").orElseThrow().id()))
                .isTrue();
        assertThat(switched.apply(new CatalogChange.ForgetRetired(BASE.id()))
                        .replacements()
                        .retired())
                .isEmpty();
    }

    @Test
    void aViewThatOutlivesASourceLeavesItsFrontiersToTheGateways() {
        Frontier last = Frontier.of("shop", 90);
        Catalog before = Catalog.empty(List.of())
                .apply(List.of(
                        new CatalogChange.CreateSource(new SourceDef(7, "shop", "postgres", List.of())),
                        new CatalogChange.CreateView(
                                BASE.withSwitch(new ViewDef.Switch(8, 70, last, Tombstones.NONE.with(last), false)))));
        Catalog after = CatalogDelta.between(before, before.apply(new CatalogChange.DropSource(7)))
                .applyTo(before);

        assertThat(Stream.of(before, after))
                .map(catalog -> catalog.view("base").orElseThrow().since().mayHaveEarlierRows(Frontier.of("shop", 5)))
                .containsExactly(true, false);
        assertThat(Property.FormerSource.named("shop", after).orElseThrow().last())
                .isEqualTo(90);
    }

    @Test
    void aRequestThatIsRepeatedOrStatesThePresentDefinitionBuildsNothing() {
        ViewDef same = new ViewDef(12, "base", BASE.sql(), COLUMNS, BASE.plan(), List.of(), BASE.relation(), null);

        assertThat(draftIds(building.apply(replace(10, BASE)))).isEqualTo(draftIds(building));
        assertThat(draftIds(switchAfter(70, building).apply(replace(10, BASE)))).isEmpty();
        assertThat(draftIds(building.apply(new CatalogChange.ReplaceView(same))))
                .isEmpty();
    }
}
