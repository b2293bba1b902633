package io.freshet.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CatalogLoadTest {
    private static final TableDef DEFINITION = new TableDef(1, "a", "t", List.of(), List.of());
    private static final CatalogChange TABLE = new CatalogChange.CreateTable(DEFINITION);
    private static final CatalogChange VIEW = new CatalogChange.CreateView(
            new ViewDef(2, "v", "", List.of(), new Plan.TableScan(DEFINITION), List.of("a")));

    private final List<List<CatalogChange>> sent = new ArrayList<>();

    @Test
    void viewsAreSentAgainAfterAnUnknownOutcome() {
        failingOnce(SqlState.STATEMENT_COMPLETION_UNKNOWN).define(List.of(VIEW, TABLE));
        assertThat(sent).isEqualTo(List.of(List.of(VIEW), List.of(VIEW), List.of(TABLE)));
    }

    @Test
    void aTableIsSentAgainOnlyIfItWasNotCommitted() {
        failingOnce(SqlState.CANNOT_CONNECT_NOW).define(List.of(TABLE));
        assertThat(sent).hasSize(2);

        sent.clear();
        CatalogLoad load = failingOnce(SqlState.STATEMENT_COMPLETION_UNKNOWN);
        assertThatThrownBy(() -> load.define(List.of(TABLE))).hasCauseInstanceOf(SqlException.class);
    }

    private CatalogLoad failingOnce(SqlState state) {
        return new CatalogLoad(batch -> {
            sent.add(batch);
            return sent.size() == 1
                    ? CompletableFuture.failedFuture(new SqlException(state, "lost"))
                    : CompletableFuture.completedFuture(1L);
        });
    }
}
