package io.freshet.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
    private static final Layout SMALL = new Layout(List.of(), 1, 1, 1, Layout.DEFAULT_PORT);
    private static final int PORTS = 13;

    /** Choices at random would overlap about fifteen times. */
    @Test
    void clustersThatHaveNotStartedYetGetDifferentPorts() throws IOException {
        List<Integer> ports = new ArrayList<>();
        for (int cluster = 0; cluster < 100; cluster++) {
            int first = Ports.anywhereFree(SMALL).port();
            IntStream.range(first, first + PORTS).forEach(ports::add);
        }
        assertThat(ports).doesNotHaveDuplicates();
    }

    @Test
    void nodesCanListenOnReservedPortsWhichStayReservedAfterwards() throws IOException {
        Layout layout = Ports.anywhereFree(SMALL);

        assertThat(Ports.problem(layout.nodes())).isEmpty();
        assertThat(Ports.reserve(layout)).isFalse();
    }
}
