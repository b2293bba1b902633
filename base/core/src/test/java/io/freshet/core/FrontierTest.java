package io.freshet.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrontierTest {
    @Test
    void isWrittenInAlphabeticalOrder() {
        assertThat(Frontier.parse("shipments:9100, carriers:77")).hasToString("carriers:77,shipments:9100");
        assertThat(Frontier.parse("")).isEqualTo(Frontier.EMPTY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "7", "a:", ":1", "a:-1", "a:1,a:2", "a:1,", "a:1:2", "a:99999999999999999999"})
    void refusesMalformedText(String text) {
        assertThatThrownBy(() -> Frontier.parse(text))
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.INVALID_PARAMETER_VALUE));
    }

    @Test
    void coversComparesOnlySharedSources() {
        Frontier frontier = Frontier.parse("a:5,b:5");
        assertThat(frontier.covers(Frontier.parse("a:5,c:9"))).isTrue();
        assertThat(frontier.covers(Frontier.parse("a:4,b:6"))).isFalse();
    }

    @Test
    void joinsAndRestricts() {
        Frontier left = Frontier.parse("a:1,b:5");
        Frontier right = Frontier.parse("b:3,c:2");
        assertThat(left.join(right)).hasToString("a:1,b:5,c:2");

        assertThat(left.restrict(List.of("b", "c"))).hasToString("b:5");
    }
}
