package io.freshet.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.bench.data.Column;
import io.freshet.bench.data.LumenData;
import io.freshet.bench.data.Table;
import io.freshet.bench.traffic.Change;
import io.freshet.bench.traffic.Commit;
import io.freshet.bench.traffic.Traffic;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedTrafficTest {
    private static final int RATE = 20_000;

    private final Traffic traffic = new Traffic(LumenData.generate(1, 0.01));
    private final SharedTraffic shared = new SharedTraffic(traffic, RATE, new Supervisor());

    @BeforeEach
    void start() {
        shared.start();
    }

    @AfterEach
    void close() {
        shared.close();
    }

    @Test
    void loopsGoOnForATenthOfASecondWhileTheTrafficIsHeld() {
        synchronized (traffic) {
            List<Commit> taken = Stream.generate(shared::take).limit(RATE / 10).toList();
            assertThat(taken).doesNotContainNull().doesNotHaveDuplicates();
            assertThat(shared.take()).isNull();
        }
        assertThat(taken().limit(RATE / 5)).hasSize(RATE / 5);
    }

    @Test
    void theNewestCommitsGoFirst() {
        synchronized (traffic) {
            List<Integer> orders = taken().limit(RATE / 10)
                    .filter(SharedTrafficTest::isNewOrder)
                    .map(commit -> commit.changes().getFirst().row()[Column.ORDER_ID.index()])
                    .toList();
            int half = orders.size() / 2;
            assertThat(sum(orders.subList(0, half))).isGreaterThan(sum(orders.subList(half, 2 * half)));
        }
    }

    @Test
    void anOrderThatIsSavedIsFollowedByItsShipments() throws Exception {
        List<Commit> orders =
                taken().filter(SharedTrafficTest::isNewOrder).limit(20).toList();
        CompletableFuture<List<List<Commit>>> sequels = new CompletableFuture<>();

        shared.acknowledge(orders, sequels::complete);

        assertThat(sequels.get()).hasSize(20);
        assertThat(sequels.get().stream().flatMap(List::stream))
                .isNotEmpty()
                .allMatch(commit -> commit.changes().getFirst().table() == Table.SHIPMENTS);
    }

    private Stream<Commit> taken() {
        return Stream.generate(shared::take).filter(Objects::nonNull);
    }

    private static boolean isNewOrder(Commit commit) {
        Change change = commit.changes().getFirst();
        return change.table() == Table.ORDERS && change.before() == null;
    }

    private static long sum(List<Integer> ids) {
        return ids.stream().mapToLong(Integer::longValue).sum();
    }
}
