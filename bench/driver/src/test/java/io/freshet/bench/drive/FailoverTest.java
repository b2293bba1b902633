package io.freshet.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.bench.wire.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailoverTest {
    @Test
    void theGatewaysThatOneHasNamedAreTriedFirst() {
        List<Endpoint> gateways = IntStream.range(0, 6)
                .mapToObj(number -> new Endpoint("db" + number, 6543, "", "", ""))
                .toList();
        Failover route = new Failover(7, 6);
        route.follow("db1:6543/a,db9:6543/b,db5:6543/b,db0:6543/c", gateways);

        assertThat(List.of(route.next() % 6, route.next() % 6)).containsExactly(5, 0);
        assertThat(List.of(route.next() % 6, route.next() % 6, route.next() % 6))
                .containsExactlyInAnyOrder(2, 3, 4);
    }

    @Test
    void aLostGatewaysSubscribersSpreadOverTheOthers() {
        Map<Integer, Long> arrivals = IntStream.range(0, 900)
                .mapToObj(each -> new Failover(4 * each, 4).next() % 4)
                .collect(Collectors.groupingBy(gateway -> gateway, Collectors.counting()));

        assertThat(arrivals).containsOnlyKeys(1, 2, 3);
        assertThat(arrivals.values()).allMatch(count -> count < 400);
    }
}
