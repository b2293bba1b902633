package io.freshet.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.Property.FormerSource;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
    private static final List<History> COPIES = Stream.of(0L, 5000L, 7000L)
            .map(base -> new History(base, List.of("shop"), _ -> Optional.empty()))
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
    void aSourceThatWasMadeAgainIsToldFromTheFormerAsFarAsThatGot() {
        History history = new History(0, List.of(), name -> Optional.of(new FormerSource(name, 7, 100)));
        Frontier shared = Frontier.of("pg", 100);
        Frontier later = Frontier.of("pg", 101);

        assertThat(history.resumed(history.shown(shared))).isEqualTo(shared);
        assertThatThrownBy(() -> history.resumed(shared)).hasMessageContaining("a source was made again");
        assertThat(history.shown(later)).isEqualTo(later);
    }
}
