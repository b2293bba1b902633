package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.Frontier;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The judge takes one skip of positions, from a source that may skip, and is as strict as ever on both sides of it. */
class HistoryTest {
    private static final long FRESH = 1_800_000_000_000_000L;
    private static final List<Long> ALL = List.of(1L, 2L, 3L);

    @Test
    void aSkipPassesOnlyIfItIsAllowed() {
        check(true, ALL, 1, 2, FRESH + 1, FRESH + 2);
        assertThatThrownBy(() -> check(false, ALL, 1, 2, FRESH + 1, FRESH + 2)).hasMessageContaining("of commit 2");
    }

    @Test
    void itExcusesNoLossNoGapAndNoSecondSkip() {
        assertThatThrownBy(() -> check(true, List.of(2L, 3L), 1, 2, FRESH + 1, FRESH + 2))
                .hasMessageContaining("of commit 1");
        assertThatThrownBy(() -> check(true, List.of(1L, 2L), 1, 2, 3, FRESH + 1))
                .hasMessageContaining("of commit 3");
        assertThatThrownBy(() -> check(true, ALL, 1, 2, 4, 5)).hasMessageContaining("of commit 2");
        assertThatThrownBy(() -> check(true, ALL, 1, 2, FRESH + 1, FRESH + 3)).hasMessageContaining("of commit 3");
        assertThatThrownBy(() -> check(true, ALL, 1, 2, FRESH + 1, 4)).hasMessageContaining("of commit 3");
    }

    @Test
    void noViewMayStandAtASkippedPosition() {
        assertThatThrownBy(() -> check(true, ALL, 3, 2, FRESH + 1, FRESH + 2)).hasMessageContaining("position 3");
        assertThatThrownBy(() -> check(true, ALL, FRESH - 1, 2, FRESH + 1, FRESH + 2))
                .hasMessageContaining("position " + (FRESH - 1));
    }

    /** Source {@code a} has acknowledged commits at these positions, and a view of it has been shown as it was before them. */
    private static void check(boolean maySkip, List<Long> ledger, long shownAt, long... positions) {
        History history = new History();
        if (maySkip) {
            history.allowSkip("a");
        }
        for (long position : positions) {
            history.acknowledge(history.send("a"), position);
        }
        ViewKind kind = Arrays.stream(ViewKind.values())
                .filter(each -> each.sources().equals(List.of("a")))
                .findFirst()
                .orElseThrow();
        history.show(1, kind, Frontier.EMPTY, Frontier.of("a", shownAt), kind.over(List.of(), List.of()));
        history.check(Map.of("a", ledger, "b", List.of()));
    }
}
