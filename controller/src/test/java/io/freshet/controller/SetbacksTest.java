package io.freshet.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.placement.Group;
import io.freshet.controller.protocol.Watch;
import java.util.List;
import org.junit.jupiter.api.Test;

class SetbacksTest {
    @Test
    void anEvictedViewSaysSoUnlessGatewaysMustRecogniseItsReason() {
        Group left = new Group(1, List.of(10L), List.of(11L), List.of(), false);
        Group own = new Group(2, List.of(11L), List.of(), List.of(), false);
        Setbacks setbacks = new Setbacks();
        setbacks.observe(List.of(left, own));

        assertThat(setbacks.explain(own, "its workers, which are catching up")).contains("moved out of its group");
        assertThat(setbacks.explain(own, Watch.OVERRUN)).isEqualTo(Watch.OVERRUN);
    }
}
