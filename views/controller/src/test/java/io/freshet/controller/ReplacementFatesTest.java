package io.freshet.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.consensus.write.Fate;
import io.freshet.consensus.write.Stamp;
import io.freshet.consensus.write.TransactionId;
import io.freshet.controller.protocol.CatalogWrites;
import io.freshet.controller.protocol.ControllerCalls;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A transaction that only replaces views has committed if they switch. */
class ReplacementFatesTest {
    private static final TransactionId FIRST = TransactionId.of(1, 1);

    private final ControllerState state = new ControllerState(List.of("a"), _ -> {});
    private long commits;

    ReplacementFatesTest() {
        state.apply(new Command.NewSeries(1));
        change(new CatalogChange.CreateTable(Definitions.table(1)));
        change(new CatalogChange.CreateView(Definitions.view(10, "first", "old")));
        change(new CatalogChange.CreateView(Definitions.view(11, "second", "old")));
    }

    @Test
    void aReplacementThatChangesNothingDecidesNothing() {
        commit(
                Definitions.replacement(view("first"), 20, "new"),
                Definitions.replacement(view("second"), 21, "old"),
                new CatalogChange.ReplaceAllOrNone());
        assertThat(fate()).isEqualTo(Fate.UNDECIDED);

        change(new CatalogChange.AbandonDrafts(20, new SqlError(SqlState.QUERY_CANCELED, "cancelled")));
        assertThat(fate()).isEqualTo(Fate.ABORTED);
    }

    @Test
    void itIsNotAbortedWhileOneOfItsViewsMayStillSwitch() {
        commit(Definitions.replacement(view("first"), 20, "new"), Definitions.replacement(view("second"), 21, "new"));
        change(new CatalogChange.DropView(11));
        assertThat(fate()).isEqualTo(Fate.UNDECIDED);

        List<Long> drafts = state.catalog().replacements().drafts().stream()
                .map(ViewDef::id)
                .toList();
        change(new CatalogChange.CloseViews(drafts));
        state.apply(CatalogDesk.commandFor(new Command.SwitchViews(drafts), state.catalog()));
        assertThat(fate()).isEqualTo(Fate.COMMITTED);
    }

    @Test
    void oneThatWasGivenUpIsForgottenRatherThanCommitted() {
        commit(Definitions.replacement(view("first"), 20, "new"));
        change(new CatalogChange.AbandonDrafts(20, new SqlError(SqlState.QUERY_CANCELED, "cancelled")));
        for (int later = 0; later < 1100; later++) {
            commit(Definitions.replacement(view("second"), 100 + later, "query " + later));
        }

        assertThat(fate()).isEqualTo(Fate.FORGOTTEN);
    }

    private ViewDef view(String name) {
        return state.catalog().view(name).orElseThrow();
    }

    private void commit(CatalogChange... changes) {
        Stamp stamp = new Stamp(commits, 0, Stamp.Attempt.FIRST);
        TransactionId id = TransactionId.of(1, ++commits);
        state.apply(CatalogDesk.commandFor(
                1, new CatalogWrites.Change(stamp, List.of(changes), id, null), state.catalog(), _ -> {}));
    }

    private void change(CatalogChange change) {
        assertThat(state.apply(CatalogDesk.commandFor(List.of(change), null, state.catalog())))
                .isInstanceOf(Effect.CatalogChanged.class);
    }

    private Fate fate() {
        return ((ControllerCalls.Decided) ((Effect.Told) state.apply(new Command.Decide(FIRST))).reply()).fate();
    }
}
