package io.freshet.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.CatalogChange.CreateTable;
import io.freshet.catalog.CatalogChange.CreateView;
import io.freshet.catalog.CatalogChange.DropTable;
import io.freshet.catalog.CatalogChange.DropView;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatalogTest {
    private static final List<ColumnDef> COLUMNS = List.of(ColumnDef.of("id", SqlType.INT8));
    private static final TableDef TABLE = new TableDef(1, "orders", "t", COLUMNS, List.of(0));
    private static final ViewDef LOWER = view(2, "lower", new Plan.TableScan(TABLE));
    private static final ViewDef UPPER = view(3, "upper", LOWER.scan());

    private final Catalog empty = Catalog.empty(List.of("orders"));
    private final Catalog catalog =
            empty.apply(List.of(new CreateTable(TABLE), new CreateView(LOWER), new CreateView(UPPER)));

    private static ViewDef view(long id, String name, Plan plan) {
        return new ViewDef(id, name, "", COLUMNS, plan, List.of("orders"));
    }

    private static void assertRefused(Catalog catalog, CatalogChange change, SqlState state) {
        assertThatThrownBy(() -> catalog.apply(change))
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.state()).isEqualTo(state));
    }

    @Test
    void aBatchIsOneVersionAndLeavesTheOldOneAlone() {
        assertThat(catalog.version()).isEqualTo(1);
        assertThat(catalog.view("upper")).contains(UPPER);
        assertThat(empty.tables()).isEmpty();
    }

    @Test
    void aRestoreTakesWhatTheRulesAcceptedInAnotherOrder() {
        ViewDef inSchema = LOWER.of(LOWER.relation(), "reports.v", new QualifiedName("reports", "v"));
        CatalogChange index = new CatalogChange.CreateIndex(new IndexDef(
                5,
                "recent",
                LOWER.relation(),
                List.of(new IndexDef.Key(COLUMNS.getFirst().name(), false, false))));
        Catalog original = empty.apply(List.of(
                new CreateTable(TABLE),
                new CatalogChange.CreateSchema(new SchemaDef(4, "reports")),
                new CreateView(inSchema),
                index,
                new CreateView(view(6, "reports.recent", LOWER.plan()))));
        List<CatalogChange> changes = new ArrayList<>(List.of(new CreateTable(TABLE)));
        changes.addAll(CreationOrder.changesFor(original));
        changes.add(index);

        assertThatThrownBy(() -> empty.apply(changes)).hasMessageContaining("already exists");
        Catalog restored = Restoration.apply(empty, changes);
        assertThat(restored.views()).containsExactlyElementsOf(original.views());
        assertThat(restored.indexes()).isEqualTo(original.indexes());
        assertThat(Restoration.apply(restored, changes).entries()).isEqualTo(restored.entries());
    }

    @Test
    void aRetryIsHarmlessButATakenNameIsNot() {
        assertThat(catalog.apply(List.of(new CreateView(UPPER), new DropView(99)))
                        .views())
                .containsExactly(LOWER, UPPER);
        assertRefused(catalog, new CreateView(view(4, "upper", LOWER.plan())), SqlState.DUPLICATE_TABLE);
        assertRefused(
                catalog,
                new CreateTable(new TableDef(4, "orders", "t", COLUMNS, List.of(0))),
                SqlState.DUPLICATE_TABLE);
    }

    @Test
    void aChangeOfASourceDoesNotUndoOneThatOvertookIt() {
        SourceDef source = new SourceDef(7, "shop", "postgres", List.of());
        SourceDef moved = source.with(
                List.of(new SourceOption.Server("primary", new ServerUrl("host", 5432, "db", "user", "", Map.of()))));
        Catalog before = empty.apply(new CatalogChange.CreateSource(source));
        for (List<SourceDef> race : List.of(List.of(source.resynced(), moved), List.of(moved, source.resynced()))) {
            Catalog after = before.apply(List.of(
                    Premise.AtVersion.of(source.id(), "source " + source.name(), before),
                    new CatalogChange.AlterSource(race.getFirst())));
            assertThat(after.followed("shop")).contains(race.getFirst());
            assertThatThrownBy(() -> after.apply(List.of(
                            Premise.AtVersion.of(source.id(), "source " + source.name(), before),
                            new CatalogChange.AlterSource(race.getLast()))))
                    .isInstanceOfSatisfying(
                            SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
            // Stored logs hold it with no guard.
            assertThat(after.apply(new CatalogChange.AlterSource(race.getLast()))
                            .followed("shop"))
                    .contains(race.getLast());
        }
    }

    @Test
    void whatAViewReadsCannotBeDropped() {
        assertRefused(catalog, new DropView(2), SqlState.DEPENDENT_OBJECTS_STILL_EXIST);
        assertRefused(catalog, new DropTable(1), SqlState.DEPENDENT_OBJECTS_STILL_EXIST);
        assertThat(catalog.apply(List.of(new DropView(3), new DropView(2), new DropTable(1)))
                        .tables())
                .isEmpty();
    }

    @Test
    void aViewBoundToAnEarlierIncarnationIsRefused() {
        Catalog remade = catalog.apply(
                List.of(new DropView(3), new DropView(2), new CreateView(view(4, "lower", LOWER.plan()))));
        assertRefused(remade, new CreateView(UPPER), SqlState.UNDEFINED_TABLE);
        assertRefused(empty, new CreateView(LOWER), SqlState.UNDEFINED_TABLE);
    }

    @Test
    void dependenciesComeFirst() {
        assertThat(catalog.withDependencies(List.of(UPPER))).containsExactly(LOWER, UPPER);
        assertThat(catalog.withDependencies(List.of(LOWER))).containsExactly(LOWER);
    }
}
