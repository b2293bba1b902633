package io.freshet.e2e.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.freshet.e2e.TestCluster;
import io.freshet.e2e.watch.Site;
import io.freshet.runtime.config.Role;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;

/** Gateways with small heaps, under clients that make them hold much, and as they start. None may end or let a stranger in. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SmallGatewayTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(List.of("a"), "--set=java_options.gateway=-Xmx300m -XX:MaxDirectMemorySize=200m");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void awaitGateways() {
        TestCluster.await(
                "gateway-1", () -> cluster.status("gateway-1").get("ready").asBoolean());
    }

    private static Client connect(int gateway) throws SQLException {
        return new Client(cluster.connect(gateway));
    }

    @Test
    void oneRequestForManyBigAnswersIsSentAPieceAtATime() throws Exception {
        try (Client client = connect(2)) {
            client.run(
                    "CREATE TABLE a.notes (id int PRIMARY KEY, note text)",
                    "INSERT INTO a.notes SELECT g, repeat('x', 500) FROM generate_series(1, 20000) g",
                    "CREATE MATERIALIZED VIEW notes AS TABLE a.notes",
                    "SELECT count(*) FROM notes");
        }
        String queries = IntStream.range(0, 32)
                .mapToObj(n -> "\"q" + n + "\":{\"sql\":\"SELECT * FROM notes ORDER BY id\"}")
                .collect(Collectors.joining(",", "{\"queries\":{", "}}"));
        try (HttpClient http = HttpClient.newHttpClient();
                InputStream events = http.send(
                                HttpTest.request(cluster, "/live")
                                        .POST(HttpRequest.BodyPublishers.ofString(queries))
                                        .build(),
                                HttpResponse.BodyHandlers.ofInputStream())
                        .body()) {
            events.skipNBytes(32L * 20_000 * 500);
        }
    }

    @Test
    void savepointsCountTheSettingsThatTheyKeep() throws SQLException {
        try (Client client = connect(1)) {
            client.run("BEGIN");
            String state = "no error";
            for (int turn = 0; turn < 1000 && state.equals("no error"); turn++) {
                state = client.error("SELECT length(set_config('app.note', repeat('x', 900000) || " + turn
                        + ", true)); SAVEPOINT s");
            }
            assertThat(state).isIn("53200", "54000");
            client.run("ROLLBACK", "BEGIN", "SELECT length(set_config('app.note', repeat('x', 900000), true))");
            client.run("SAVEPOINT s;".repeat(2000));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {90, 5000})
    void strangersWhoPipelineHttpRequestsHoldLittle(int headers) throws Exception {
        String header = "a:" + "b".repeat(15_000 / headers - 2) + "\r\n";
        byte[] requests = ("GET /metrics?" + "x".repeat(15_000) + " HTTP/1.1\r\nAuthorization: Basic YTpi\r\n"
                        + header.repeat(headers) + "\r\n")
                .repeat(120)
                .getBytes(UTF_8);
        try (Client bystander = connect(1)) {
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int i = 0; i < 80; i++) {
                    var _ = threads.submit(() -> {
                        try (Socket socket = new Socket(
                                InetAddress.getLoopbackAddress(),
                                cluster.config().node("gateway-1").httpPort())) {
                            socket.getOutputStream().write(requests);
                            return socket.getInputStream().readAllBytes();
                        }
                    });
                }
                Thread.sleep(4000);
                // That closes their sockets.
                threads.shutdownNow();
            }
            assertThat(bystander.value("SELECT 1")).isEqualTo("1");
        }
    }

    @Test
    void strangersWhoAskForDeepPathsHoldLittle() throws IOException, SQLException {
        byte[] request =
                ("GET /" + "a/".repeat(8000) + " HTTP/1.1\r\nAuthorization: Basic YTpi\r\n\r\n").getBytes(UTF_8);
        List<Socket> strangers = new ArrayList<>();
        try (Client bystander = connect(1)) {
            while (strangers.size() < 2000) {
                strangers.add(new Socket(
                        InetAddress.getLoopbackAddress(),
                        cluster.config().node("gateway-1").httpPort()));
            }
            for (Socket stranger : strangers) {
                stranger.getOutputStream().write(request);
            }
            for (Socket stranger : strangers) {
                // An answer, or the close of one that there was no room for.
                stranger.getInputStream().read();
            }
            assertThat(bystander.value("SELECT 1")).isEqualTo("1");
        } finally {
            for (Socket stranger : strangers) {
                stranger.close();
            }
        }
    }

    @Test
    void anInsertOfWideRowsSendsAFewAtATime() throws SQLException {
        try (Client client = connect(1)) {
            client.run(
                    "CREATE TABLE a.parts (id int PRIMARY KEY, body text)",
                    "CREATE TABLE a.wide (id int PRIMARY KEY, body text)",
                    "INSERT INTO a.parts SELECT n, repeat(md5(n::text), 250) FROM generate_series(1, 1200) n",
                    "INSERT INTO a.wide VALUES (1, '')",
                    "INSERT INTO a.wide SELECT 1, repeat(body, 40) FROM a.parts ON CONFLICT DO NOTHING");
            assertThat(client.value("SELECT count(*) FROM a.wide")).isEqualTo("1");
        }
    }

    @Test
    void aTransactionCountsItsLiterals() throws SQLException {
        try (Client client = connect(1)) {
            client.run("CREATE TABLE a.dumped (id int PRIMARY KEY, body text)", "BEGIN");
            for (int i = 0; i < 700; i++) {
                client.run("INSERT INTO a.dumped VALUES (1, '" + "x".repeat(500_000) + "') ON CONFLICT DO NOTHING");
            }
            client.run("COMMIT");
            assertThat(client.value("SELECT length(body) FROM a.dumped")).isEqualTo("500000");
        }
    }

    @Test
    void aPipelineCountsItsLiterals() throws SQLException {
        try (Client client = connect(1);
                Statement batch = client.jdbc().createStatement()) {
            client.run("CREATE TABLE a.piped (id int PRIMARY KEY, body text)");
            String insert = "INSERT INTO a.piped VALUES (1, '" + "x".repeat(500_000) + "') ON CONFLICT DO NOTHING";
            for (int i = 0; i < 600; i++) {
                batch.addBatch(insert);
            }
            assertThat(batch.executeBatch()).hasSize(600);
        }
    }

    @Test
    void parametersAreDecodedWithinTheAllowance() throws SQLException {
        try (Client client = connect(1);
                PreparedStatement select = client.jdbc().prepareStatement("SELECT jsonb_array_length(?)")) {
            select.setObject(1, "[" + "{\"x\":[1],\"y\":{}},".repeat(1_200_000) + "0]", Types.OTHER);
            assertThat(catchThrowableOfType(SQLException.class, select::execute).getSQLState())
                    .isIn("53200", "54000");
        }
    }

    @Test
    void aBigRowIsHeldOnceForAllWhoHaveYetToReadIt() throws Exception {
        assertThat(delivered("docs", 60, _ -> "true", "VALUES (1, 1, repeat('x', 6000000))"))
                .containsOnly(1);
    }

    @Test
    void aBigStepIsNotCopiedForEachFilter() throws Exception {
        String rows = "SELECT n, n, repeat(md5(n::text), 30) FROM generate_series(1, 4000) n";
        assertThat(delivered("ranges", 100, subscriber -> "amount > " + subscriber, rows))
                .isEqualTo(IntStream.range(0, 100)
                        .mapToObj(subscriber -> 4000 - subscriber)
                        .toList());
    }

    @Test
    void aBigStepIsNotCopiedForEachSetOfColumns() throws Exception {
        List<String> columns =
                IntStream.range(0, 7).mapToObj(place -> "c" + place).toList();
        IntFunction<String> filter = subscriber -> IntStream.range(0, columns.size())
                .filter(place -> ((subscriber + 1) >> place & 1) == 1)
                .mapToObj(place -> columns.get(place) + " = 1")
                .collect(Collectors.joining(" AND "));
        String rows = "SELECT n, n, repeat(md5(n::text), 30)" + ", least(n - 1, 1)".repeat(columns.size())
                + " FROM generate_series(1, 4000) n";
        assertThat(delivered("keyed", ", " + String.join(" int, ", columns) + " int", 100, filter, rows))
                .containsOnly(3999);
    }

    @Test
    void aCopyCountsItsMessages() throws Exception {
        List<Client> clients = new ArrayList<>();
        try (Client bystander = connect(1);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            bystander.run("CREATE TABLE a.dripped (id int PRIMARY KEY, body text)");
            byte[] drop = {'x'};
            List<Future<?>> copies = new ArrayList<>();
            while (clients.size() < 24) {
                Client client = connect(1);
                clients.add(client);
                copies.add(threads.submit(() -> {
                    CopyIn copy = client.driver().getCopyAPI().copyIn("COPY a.dripped FROM STDIN");
                    for (int i = 0; i < 700_000; i++) {
                        copy.writeToCopy(drop, 0, 1);
                    }
                    copy.flushCopy();
                    return null;
                }));
            }
            for (Future<?> copy : copies) {
                copy.get();
            }
            assertThat(bystander.value("SELECT pg_sleep(1)")).isEmpty();
        } finally {
            for (Client client : clients) {
                client.jdbc().abort(Runnable::run);
            }
        }
    }

    @Test
    void anHttpFilterCountsItsValues() throws Exception {
        try (Client bystander = connect(1)) {
            bystander.run(
                    "CREATE TABLE a.amounts (n numeric PRIMARY KEY)",
                    "CREATE MATERIALIZED VIEW amounts AS TABLE a.amounts");
            String values = IntStream.rangeClosed(1, 1100)
                    .mapToObj(n -> "n=" + n + "e130000")
                    .collect(Collectors.joining("&"));
            assertThat(Site.of(cluster.gateway(1)).get("/views/amounts?" + values))
                    .contains("\"code\":\"54000\"");
        }
    }

    private static List<Integer> delivered(String view, int subscribers, IntFunction<String> filter, String rows)
            throws Exception {
        return delivered(view, "", subscribers, filter, rows);
    }

    /** How many rows of one commit each subscriber gets. None reads before it has been made. */
    private static List<Integer> delivered(
            String view, String moreColumns, int subscribers, IntFunction<String> filter, String rows)
            throws Exception {
        List<Client> clients = new ArrayList<>();
        try (Client writer = connect(2)) {
            writer.run(
                    "CREATE TABLE a." + view + " (id int PRIMARY KEY, amount int, body text" + moreColumns + ")",
                    "CREATE MATERIALIZED VIEW " + view + " AS TABLE a." + view);
            List<CopyOut> streams = new ArrayList<>();
            for (int i = 0; i < subscribers; i++) {
                clients.add(connect(1));
                streams.add(clients.getLast()
                        .driver()
                        .getCopyAPI()
                        .copyOut("COPY (SUBSCRIBE " + view + " WHERE " + filter.apply(i) + ") TO STDOUT"));
                streams.getLast().readFromCopy();
            }
            writer.run("INSERT INTO a." + view + " " + rows);
            List<Integer> counts = new ArrayList<>();
            for (CopyOut stream : streams) {
                int count = 0;
                for (boolean closes = false; !closes || count == 0; count += closes ? 0 : 1) {
                    closes = new String(stream.readFromCopy(), UTF_8).split("\t", 3)[1].equals("0");
                }
                counts.add(count);
            }
            return counts;
        } finally {
            for (Client client : clients) {
                client.jdbc().abort(Runnable::run);
            }
        }
    }

    @Test
    void aGatewayTakesNoRoleFromTheCatalogThatItSaved() throws Exception {
        List<String> controllers = cluster.config().names(Role.CONTROLLER);
        try (Client admin = connect(1)) {
            admin.run(
                    "CREATE TABLE a.pay (id int PRIMARY KEY)",
                    "CREATE USER ana PASSWORD 'secret'",
                    "SELECT pg_sleep(1)");
            cluster.kill("gateway-2");
            assertThat(admin.error("DROP USER ana")).isEqualTo("40003");
        }
        controllers.forEach(cluster::pause);
        try {
            var _ = cluster.freshet("start", "gateway-2");
            TestCluster.await("gateway-2 listens", () -> !loginOfAna().startsWith("08"));
            assertThat(loginOfAna()).isEqualTo("57P03");
            try (Client first = connect(2)) {
                first.run("INSERT INTO a.pay VALUES (1)");
            }
        } finally {
            controllers.forEach(cluster::resume);
        }
        TestCluster.await("gateway-2 has the catalog", () -> !loginOfAna().equals("57P03"));
        assertThat(loginOfAna()).isEqualTo("28P01");
    }

    private static String loginOfAna() {
        SQLException refusal = catchThrowableOfType(
                SQLException.class,
                () -> DriverManager.getConnection(
                                "jdbc:postgresql://" + cluster.gateway(2) + "/freshet", "ana", "secret")
                        .close());
        return refusal == null ? "logged in" : refusal.getSQLState();
    }

    @Test
    void aGatewayWithoutTheViewGivesATrueLowerBoundOfTheLag() throws Exception {
        List<String> stores = cluster.config().names(Role.STORE);
        long start = System.nanoTime();
        String after;
        try (Client admin = connect(1)) {
            admin.run(
                    "CREATE TABLE a.quiet (id int PRIMARY KEY)",
                    "CREATE MATERIALIZED VIEW quiet AS TABLE a.quiet",
                    "TABLE quiet");
            after = admin.value("SHOW freshet.frontier");
            admin.run("INSERT INTO a.quiet VALUES (1)");
        }
        stores.forEach(cluster::pause);
        try {
            long subscribed = System.nanoTime();
            assertThat(leastLag("/views/quiet/changes")).isBetween(2000L, (System.nanoTime() - subscribed) / 1_000_000);
            assertThat(leastLag("/views/quiet/changes?freshet.after=" + after))
                    .isBetween(3500L, (System.nanoTime() - start) / 1_000_000);
        } finally {
            stores.forEach(cluster::resume);
        }
    }

    private static long leastLag(String path) throws Exception {
        try (Stream<String> lines = Site.of(cluster.gateway(2)).lines(path)) {
            String event =
                    lines.filter(line -> line.contains("lag_ms")).findFirst().orElseThrow();
            assertThat(event).contains("\"at_least\":true");
            return Long.parseLong(event.replaceFirst(".*\"lag_ms\":(\\d+).*", "$1"));
        }
    }
}
