package io.freshet.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Property;
import io.freshet.catalog.Property.Eras;
import io.freshet.catalog.Property.FormerSource;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.Plan;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
    private static final ViewDef VIEW =
            new ViewDef(1, "v", "", List.of(), new Plan.Values(List.of(), List.of()), List.of());
    private static final Eras NEVER_RESTARTED = new Eras(List.of(), 0);
    private static final List<History> COPIES = Stream.of(0L, 5000L, 7000L)
            .map(base -> with(base, List.of("shop"), NEVER_RESTARTED))
            .toList();

    @ParameterizedTest
    @ValueSource(strings = {"", "billing:12", "billing:12,time:99", "time:99"})
    void aFrontierWithoutABuiltInSourceResumesOnlyWhereItWasShown(String text) {
        Frontier frontier = Frontier.parse(text);
        for (History from : COPIES) {
            Frontier shown = Frontier.parse(from.shown(frontier, VIEW).toString());
            assertThat(from.resumed(shown, VIEW)).isEqualTo(frontier);
            COPIES.stream()
                    .filter(to -> !to.equals(from))
                    .forEach(to -> assertThat(catchThrowableOfType(SqlException.class, () -> to.resumed(shown, VIEW))
                                    .state())
                            .isEqualTo(SqlState.SNAPSHOT_TOO_OLD));
        }
    }

    @Test
    void onlySuchAFrontierOfARestoredClusterNamesItsHistory() {
        assertThat(COPIES.get(1).shown(Frontier.parse("billing:12"), VIEW)).hasToString("billing:12,freshet:5000");
        assertThat(COPIES.get(1).shown(Frontier.parse("billing:12,shop:5001"), VIEW))
                .hasToString("billing:12,shop:5001");
        assertThat(COPIES.get(0).shown(Frontier.parse("billing:12"), VIEW)).hasToString("billing:12");
    }

    @Test
    void twoCopiesOfAClusterShareOnlyTheFrontiersFromBeforeTheyParted() {
        Eras copied = NEVER_RESTARTED.endedAt(Frontier.parse("a:2,b:2,time:5"), 10);
        History original = in(copied);
        History putBack = in(copied.endedAt(Frontier.parse("a:5,b:2,time:9"), 7));

        for (String shared : List.of("", "time:9", "a:2,b:1", "a:5,b:2,time:9", "b:2")) {
            Frontier frontier = Frontier.parse(shared);
            assertThat(putBack.resumed(original.shown(frontier, VIEW), VIEW)).isEqualTo(frontier);
        }
        for (String erased : List.of("a:6", "a:5,b:3", "later:1", "a:5,time:10")) {
            Frontier shown = original.shown(Frontier.parse(erased), VIEW);
            assertThatThrownBy(() -> putBack.resumed(shown, VIEW)).hasMessageContaining("put back");
        }
    }

    @Test
    void aRestartChangesNoFrontierThatWasShown() {
        History restarted = in(NEVER_RESTARTED.endedAt(Frontier.of("a", 2), 100));
        assertThat(restarted.shown(Frontier.of("a", 2), VIEW)).hasToString("a:2");
        assertThat(restarted.shown(Frontier.of("a", 3), VIEW)).hasToString("a:3,freshet:100");
    }

    private static History in(Eras eras) {
        return with(0, List.of("a", "b"), eras);
    }

    private static History with(long base, List<String> builtIn, Property known) {
        Catalog catalog = Catalog.empty(builtIn).apply(new CatalogChange.SetProperty(known));
        return new History(base, () -> catalog);
    }

    @Test
    void aSourceThatWasMadeAgainIsToldFromTheFormerAsFarAsThatGot() {
        History history = with(0, List.of(), new FormerSource("pg", 7, 100));
        Frontier shared = Frontier.of("pg", 100);
        Frontier later = Frontier.of("pg", 101);

        assertThat(history.resumed(history.shown(shared, VIEW), VIEW)).isEqualTo(shared);
        assertThatThrownBy(() -> history.resumed(shared, VIEW)).hasMessageContaining("a source was made again");
        assertThat(history.shown(later, VIEW)).isEqualTo(later);
    }
}
