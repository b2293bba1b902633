package io.freshet.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.Property.Eras;
import io.freshet.plan.Property.FormerSource;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
    private static final Eras NEVER_RESTARTED = new Eras(List.of(), 0);
    private static final List<History> COPIES = Stream.of(0L, 5000L, 7000L)
            .map(base -> new History(base, List.of("shop"), _ -> Optional.empty(), () -> NEVER_RESTARTED))
            .toList();

    @ParameterizedTest
    @ValueSource(strings = {"", "billing:12", "billing:12,time:99", "time:99"})
    void aFrontierWithoutABuiltInSourceResumesOnlyWhereItWasShown(String text) {
        Frontier frontier = Frontier.parse(text);
        for (History from : COPIES) {
            Frontier shown = Frontier.parse(from.shown(frontier).toString());
            assertThat(from.resumed(shown)).isEqualTo(frontier);
            COPIES.stream()
                    .filter(to -> !to.equals(from))
                    .forEach(to -> assertThat(catchThrowableOfType(SqlException.class, () -> to.resumed(shown))
                                    .state())
                            .isEqualTo(SqlState.SNAPSHOT_TOO_OLD));
        }
    }

    @Test
    void onlySuchAFrontierOfARestoredClusterNamesItsHistory() {
        assertThat(COPIES.get(1).shown(Frontier.parse("billing:12"))).hasToString("billing:12,freshet:5000");
        assertThat(COPIES.get(1).shown(Frontier.parse("billing:12,shop:5001"))).hasToString("billing:12,shop:5001");
        assertThat(COPIES.get(0).shown(Frontier.parse("billing:12"))).hasToString("billing:12");
    }

    @Test
    void twoCopiesOfAClusterShareOnlyTheFrontiersFromBeforeTheyParted() {
        Eras copied = NEVER_RESTARTED.endedAt(Frontier.parse("a:2,b:2"), 10);
        History original = in(copied);
        History putBack = in(copied.endedAt(Frontier.parse("a:5,b:2"), 7));

        for (String shared : List.of("", "time:9", "a:2,b:1", "a:5,b:2,time:9", "b:2")) {
            Frontier frontier = Frontier.parse(shared);
            assertThat(putBack.resumed(original.shown(frontier))).isEqualTo(frontier);
        }
        for (String erased : List.of("a:6", "a:5,b:3", "later:1")) {
            Frontier shown = original.shown(Frontier.parse(erased));
            assertThatThrownBy(() -> putBack.resumed(shown)).hasMessageContaining("put back");
        }
    }

    @Test
    void restartsWithoutACommitChangeNoFrontier() {
        Frontier reached = Frontier.of("a", 2);
        Eras eras = NEVER_RESTARTED;
        for (int restart = 0; restart < 100; restart++) {
            eras = eras.endedAt(reached, 1);
        }
        assertThat(in(eras).shown(reached)).isEqualTo(reached);
        assertThat(in(eras).shown(Frontier.of("a", 3))).hasToString("a:3,freshet:100");
    }

    private static History in(Eras eras) {
        return new History(0, List.of("a", "b"), _ -> Optional.empty(), () -> eras);
    }

    @Test
    void aSourceThatWasMadeAgainIsToldFromTheFormerAsFarAsThatGot() {
        History history =
                new History(0, List.of(), name -> Optional.of(new FormerSource(name, 7, 100)), () -> NEVER_RESTARTED);
        Frontier shared = Frontier.of("pg", 100);
        Frontier later = Frontier.of("pg", 101);

        assertThat(history.resumed(history.shown(shared))).isEqualTo(shared);
        assertThatThrownBy(() -> history.resumed(shared)).hasMessageContaining("a source was made again");
        assertThat(history.shown(later)).isEqualTo(later);
    }
}
