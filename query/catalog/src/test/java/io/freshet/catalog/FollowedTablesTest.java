package io.freshet.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.AggregateParts;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.List;
import org.junit.jupiter.api.Test;

class FollowedTablesTest {
    private static final ColumnDef ID = ColumnDef.of("id", SqlType.INT8);
    private static final TableDef BOUND = table(1, "t", ID);
    private static final ViewDef VIEW =
            new ViewDef(2, "v", "", List.of(ID), new Plan.TableScan(BOUND), List.of("shop"));

    @Test
    void aStatementIsBoundAgainAfterWhatAViewOnlyFollows() {
        assertThat(having(BOUND).isAltered(BOUND)).isFalse();
        for (TableDef now : List.of(
                table(1, "renamed", ID),
                table(1, "t", ColumnDef.of("renamed", SqlType.INT8)),
                table(1, "t", ID, ColumnDef.of("added", SqlType.INT8)))) {
            assertThat(having(now).isAltered(BOUND)).isTrue();
            assertThat(having(now).isStale(VIEW.plan())).isFalse();
        }
    }

    @Test
    void aDefinitionWhoseTableHasBeenReplacedIsNeverReadyToBeFilled() {
        Frontier any = Frontier.of("shop", 100);
        assertThat(having(BOUND).unreadyAt(VIEW, any)).isEmpty();
        assertThat(having(table(3, "t", ID)).unreadyAt(VIEW, any)).contains(BOUND);
    }

    @Test
    void onlyAnEarlierReleasesChangeOfColumnsMayLeaveAViewOfWholeRowsAsItIs() {
        Expr row = new Expr.Call(AggregateParts.ROW_BYTES, List.of(new Expr.Column(0, SqlType.INT8)), SqlType.BYTEA);
        Plan plan = new Plan.Project(new Plan.TableScan(BOUND), List.of(row));
        TableDef wider = table(1, "t", ID, ColumnDef.of("added", SqlType.INT8));
        List<Long> ids = List.of(1L, 2L);
        assertThat(having(wider.with(new Upstream(1, ids, 0, 0, false, Upstream.Heirs.NONE, null, null)))
                        .isStale(plan))
                .isTrue();
        assertThat(having(wider.with(new Upstream(
                                1,
                                ids,
                                0,
                                0,
                                false,
                                Upstream.Heirs.NONE,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null)))
                        .isStale(plan))
                .isFalse();
    }

    @Test
    void aNewHistoryTakesTheDefinitionsThatAChangeOfTablesHasForced() {
        ViewDef failed = VIEW.failed(9, "its table is gone");
        Catalog closing = catalogOf(BOUND)
                .apply(new CatalogChange.CreateView(VIEW))
                .apply(new CatalogChange.FollowTables(
                        1, 1, List.of(), List.of(new CatalogChange.Replanned(VIEW.id(), failed))));

        assertThat(closing.views()).containsExactly(VIEW);
        assertThat(closing.switched().views()).extracting(ViewDef::plan).containsExactly(failed.plan());
    }

    private static TableDef table(long id, String name, ColumnDef... columns) {
        return new TableDef(id, "shop", name, List.of(columns), List.of(0));
    }

    private static FollowedTables having(TableDef table) {
        return new FollowedTables(catalogOf(table));
    }

    private static Catalog catalogOf(TableDef table) {
        return Catalog.empty(List.of())
                .apply(List.of(
                        new CatalogChange.CreateSource(new SourceDef(1, "shop", "postgres", List.of())),
                        new CatalogChange.CreateTable(table)));
    }
}
