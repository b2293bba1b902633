package io.freshet.e2e.live;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.e2e.TestCluster;
import io.freshet.e2e.live.LiveStream.Item;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;

/** Connections with five random live queries each, over HTTP, against PostgreSQL at each frontier. Their gateways are killed. */
@Timeout(600)
class BoardsTest {
    private static final long SEED = Long.getLong("boards.seed", 1);
    private static final int BOARDS = 8;

    private record Sighting(String query, Frontier frontier, List<String> rows) {}

    private final Freight freight = new Freight(SEED);
    private final Map<String, List<String>> transactions = Map.of("a", new ArrayList<>(), "b", new ArrayList<>());
    private final Map<String, Long> heads = new HashMap<>();
    private final Set<Sighting> sightings = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Frontier> reached = new ConcurrentHashMap<>();
    private final AtomicInteger resumes = new AtomicInteger();
    private volatile boolean isDone;

    @Test
    void allQueriesOfAConnectionAreExactAtOneFrontier() throws Exception {
        try (TestCluster cluster = TestCluster.start(Freight.SOURCES);
                Connection writer = cluster.connect(1);
                Statement sql = writer.createStatement();
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.growGatewaysTo(3);
            for (String definition : Stream.of(
                            Freight.TABLES.stream(),
                            Freight.SOURCES.stream().map("CREATE TABLE %s.done (number int PRIMARY KEY)"::formatted),
                            Freight.VIEWS.stream().map("CREATE "::concat),
                            Stream.of("SELECT count(*) FROM board, twins, seated, staffed"))
                    .flatMap(Function.identity())
                    .toList()) {
                sql.execute(definition);
            }
            List<Future<?>> boards = new ArrayList<>();
            for (int board = 0; board < BOARDS; board++) {
                int number = board;
                Map<String, Item> queries = queries();
                boards.add(threads.submit(() -> {
                    watch(cluster, number, queries);
                    return number;
                }));
            }
            try {
                write(sql, boards, () -> cluster.kill("gateway-2"));
                cluster.restart("gateway-2");
                write(sql, boards, () -> cluster.kill("gateway-3"));
                cluster.restart("gateway-3");
                write(sql, boards, () -> cluster.kill(cluster.leaderOf("store-1")));
            } finally {
                isDone = true;
            }
            for (Future<?> board : boards) {
                board.get();
            }
        }
        try (PastStates past = new PastStates(transactions)) {
            for (Sighting sighting : sightings) {
                Map<String, Long> done = sighting.frontier.toMap();
                done.replaceAll((source, position) ->
                        position - heads.get(source) + transactions.get(source).size());
                assertThat(sighting.rows)
                        .as("%s at %s", sighting.query, done)
                        .isEqualTo(past.rowsOf(sighting.query, done));
            }
        }
        assertThat(resumes.get()).isGreaterThanOrEqualTo(BOARDS);
    }

    private Map<String, Item> queries() {
        Map<String, Item> queries = new TreeMap<>();
        for (int i = 0; i < 5; i++) {
            Item item = Item.of(freight.query());
            queries.put("q" + i, i % 2 == 0 && item.sql().startsWith("SELECT id") ? item.by("id") : item);
        }
        return queries;
    }

    /** The fault strikes in the middle of the commits. */
    private void write(Statement sql, List<Future<?>> boards, Runnable fault) throws SQLException {
        for (int i = 0; i < 160; i++) {
            if (i == 80) {
                fault.run();
            }
            String source = i % 3 == 2 ? "b" : "a";
            List<String> own = transactions.get(source);
            own.add(freight.transaction(source, own.size() + 1));
            sql.execute("INSERT INTO %s.done VALUES (%d); %s".formatted(source, own.size(), own.getLast()));
            heads.put(
                    source,
                    Frontier.parse(sql.getConnection()
                                    .unwrap(PGConnection.class)
                                    .getParameterStatus("freshet.last_commit"))
                            .position(source));
            if (i % 8 == 7) {
                Frontier all = Frontier.of(heads);
                TestCluster.await(
                        "the boards reach " + all,
                        () -> boards.stream().anyMatch(Future::isDone)
                                || (reached.size() == BOARDS
                                        && reached.values().stream().allMatch(frontier -> frontier.covers(all))));
            }
        }
    }

    private void watch(TestCluster cluster, int board, Map<String, Item> queries) throws InterruptedException {
        Random random = new Random(SEED + board);
        try (LiveStream stream = new LiveStream(queries)) {
            while (!isDone) {
                try {
                    boolean isResuming = stream.frontier() != null;
                    stream.connect(cluster, 1 + random.nextInt(3), LiveStream.passwordOf(cluster));
                    for (int events = random.nextInt(1, 20); events > 0 && !isDone; events--) {
                        var _ = stream.next();
                        Frontier frontier = Frontier.parse(stream.frontier()).withoutLabels();
                        assertThat(frontier.covers(reached.getOrDefault(board, Frontier.EMPTY)))
                                .isTrue();
                        queries.forEach(
                                (name, item) -> sightings.add(new Sighting(item.sql(), frontier, stream.rows(name))));
                        reached.put(board, frontier);
                    }
                    resumes.addAndGet(isResuming ? 1 : 0);
                } catch (IOException | UncheckedIOException _) {
                    Thread.sleep(20);
                } catch (LiveStream.Refusal refusal) {
                    String code = refusal.body.get("code").asText();
                    assertThat(code).as(refusal.getMessage()).matches("72000|57...");
                    stream.from(code.equals("72000") ? null : stream.frontier());
                }
            }
        }
    }
}
