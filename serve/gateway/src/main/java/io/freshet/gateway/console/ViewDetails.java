package io.freshet.gateway.console;

import io.freshet.catalog.ViewDef;
import io.freshet.gateway.monitor.Overview;
import io.freshet.gateway.system.ViewState;
import io.freshet.plan.ColumnDef;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One view, as the page shows it when it is picked.
 *
 * @param id its incarnation, as text, since JavaScript's numbers are too short
 */
public record ViewDetails(
        String id,
        ConsoleState.View view,
        String sql,
        List<Column> columns,
        @Nullable String frontier,
        List<String> workers,
        @Nullable String costliest,
        List<InputGraph.Vertex> graph,
        List<String> readers) {

    record Column(String name, boolean isNumber) {
        static Column of(ColumnDef column) {
            return new Column(column.name(), column.type().kind().category() == 'N');
        }
    }

    /** Nothing if there is no such view, or the user may not see it. */
    public static Optional<ViewDetails> of(Overview overview, String name) {
        return overview.views().stream()
                .filter(state -> state.view().name().equals(name)
                        && overview.user()
                                .mayRead(overview.catalog(), state.view().id()))
                .findFirst()
                .map(state -> of(overview, state));
    }

    private static ViewDetails of(Overview overview, ViewState state) {
        ViewDef view = state.view();
        return new ViewDetails(
                Long.toString(view.id()),
                ConsoleState.View.of(state),
                view.sql(),
                view.columns().stream().map(Column::of).toList(),
                state.frontier(),
                state.workers(),
                state.costliestOperator(),
                InputGraph.of(view, overview.catalog(), overview.user()),
                overview.catalog().dependents(view.id()).stream()
                        .filter(reader -> overview.user().mayRead(overview.catalog(), reader.id()))
                        .map(ViewDef::name)
                        .toList());
    }
}
