package io.freshet.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Property.UnfinishedRun;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A view's columns never change under a sink, and a sink's end is recorded. */
class SinkRulesTest {
    private static final ViewDef VIEW = definition(1, "n");
    private static final CatalogChange SINK = new CatalogChange.CreateSink(
            new SinkDef(2, "k", VIEW.relation(), List.of("n"), new SinkDef.Topic("", "t", Map.of(), ""), 1));
    private static final CatalogChange RENAMING = new CatalogChange.ReplaceView(definition(10, "m"));

    private final Catalog start = Catalog.empty(List.of()).apply(new CatalogChange.CreateView(VIEW));
    private final CatalogChange premise = Premise.AtVersion.of(VIEW.relation(), "v", start);

    private static ViewDef definition(int id, String column) {
        Plan plan = new Plan.Values(List.of(SqlType.INT4), List.of(List.of(Exprs.int4(id))));
        return new ViewDef(id, "v", "" + id, List.of(ColumnDef.of(column, SqlType.INT4)), plan, List.of(), 1, null);
    }

    @Test
    void notEvenIfTheViewHasFailed() {
        Catalog failed =
                Catalog.empty(List.of()).apply(List.of(new CatalogChange.CreateView(VIEW.failed(1, "broken")), SINK));
        assertThatThrownBy(() -> failed.apply(RENAMING)).hasMessageContaining("sink k depends on them");
    }

    @Test
    void notEvenByAReplacementThatBeganBeforeTheSink() {
        assertThatThrownBy(() -> start.apply(RENAMING).apply(List.of(premise, SINK)))
                .hasMessageContaining("is being replaced with other columns");
        assertThat(start.apply(new CatalogChange.ReplaceView(definition(10, "n")))
                        .apply(List.of(premise, SINK))
                        .sinks())
                .hasSize(1);
    }

    @Test
    void aRunThatHasEndedStaysInTheCatalogUntilAGatewayRemovesIt() {
        Catalog running = start.apply(SINK);
        SinkDef run = running.sink("k").orElseThrow();
        Catalog stopped = running.apply(new CatalogChange.AlterSink(run.with(run.destination(), SinkDef.STOPPED)));
        List<CatalogChange> drop =
                List.of(new CatalogChange.DropSink(run.id()), new CatalogChange.DropView(VIEW.relation()));
        assertThat(UnfinishedRun.allIn(running)).isEmpty();
        for (Catalog ended : List.of(stopped, stopped.apply(drop), running.apply(drop))) {
            assertThat(UnfinishedRun.allIn(Catalog.of(ended.snapshot()))).containsExactly(run);
            assertThat(UnfinishedRun.allIn(ended.apply(new CatalogChange.UnsetProperty(new UnfinishedRun(run).key()))))
                    .isEmpty();
        }
    }

    @Test
    void butASinkMayBeMadeForItsOwnTransactionsReplacement() {
        assertThat(start.apply(List.of(RENAMING, premise, SINK)).sinks()).hasSize(1);
    }
}
