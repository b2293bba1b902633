package io.freshet.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.ControllerState.Command;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.EarlierCatalog;
import io.freshet.plan.TableDef;
import java.util.List;
import org.junit.jupiter.api.Test;

/** At an upgrade, one voter replays the commands that another has in its checkpoint. */
class EarlierLogsTest {
    @Test
    void replayingThemGivesWhatConvertingTheCheckpointDoes() {
        ControllerState state = new ControllerState(List.of("a"), _ -> {});
        TableDef table = Definitions.table(1);
        for (CatalogChange change : List.of(
                new CatalogChange.CreateTable(table),
                new CatalogChange.AlterTable(table.withColumn(ColumnDef.of("more", SqlType.INT4), Datum.NULL)),
                new CatalogChange.CreateView(Definitions.view(10, "v", "first")),
                new CatalogChange.DropView(10),
                new CatalogChange.CreateView(Definitions.view(11, "v", "second")))) {
            assertThat(state.apply(new Command.ChangeCatalog(List.of(change))))
                    .isInstanceOf(ControllerState.Effect.CatalogChanged.class);
        }
        Catalog replayed = state.catalog();
        EarlierCatalog checkpoint = new EarlierCatalog(
                replayed.version(),
                List.of("a"),
                List.of(),
                List.copyOf(replayed.tables()),
                List.copyOf(replayed.views()),
                List.copyOf(replayed.roles().all()),
                List.of(),
                new EarlierCatalog.Replacing(List.of(), List.of(), List.of(), List.of(), List.of()),
                null);

        assertThat(replayed.snapshot()).isEqualTo(checkpoint.convert(List.of()).snapshot());
    }
}
