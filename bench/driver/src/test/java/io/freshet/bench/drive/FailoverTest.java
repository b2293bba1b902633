package io.freshet.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailoverTest {
    @Test
    void aLostGatewaysSubscribersSpreadOverTheOthers() {
        Map<Integer, Long> arrivals = IntStream.range(0, 900)
                .mapToObj(each -> new Failover(4 * each, 4).next() % 4)
                .collect(Collectors.groupingBy(gateway -> gateway, Collectors.counting()));

        assertThat(arrivals).containsOnlyKeys(1, 2, 3);
        assertThat(arrivals.values()).allMatch(count -> count < 400);
    }
}
