package io.freshet.e2e.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.sql.SQLException;
import java.util.Base64;
import java.util.Iterator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class HttpTest {
    private static final HttpClient HTTP = HttpClient.newHttpClient();
    private static Client sql;

    @BeforeAll
    static void createView() throws SQLException {
        sql = Client.of(1);
        sql.run(
                "CREATE TABLE orders.web (id integer PRIMARY KEY, name text, cost numeric(6, 2), at timestamp, ok boolean)",
                "INSERT INTO orders.web VALUES (1, 'a \"b\"\n<c>', 1.5, '2024-01-02 03:04:05', true), (2, NULL, 2, NULL, NULL)",
                "CREATE MATERIALIZED VIEW web AS SELECT * FROM orders.web",
                "CREATE MATERIALIZED VIEW \"web/é\" AS SELECT 1 AS one FROM orders.web WHERE id < 3",
                "SELECT * FROM web, \"web/é\"");
    }

    @AfterAll
    static void disconnect() throws SQLException {
        sql.close();
    }

    static HttpRequest.Builder anonymous(String path) {
        return anonymous(TestCluster.shared(), path);
    }

    private static HttpRequest.Builder anonymous(TestCluster cluster, String path) {
        return HttpRequest.newBuilder(URI.create(
                "http://127.0.0.1:" + cluster.config().node("gateway-2").httpPort() + path));
    }

    static HttpRequest.Builder request(String path, String user, String password) {
        return signed(anonymous(path), user, password);
    }

    static HttpRequest.Builder request(TestCluster cluster, String path) {
        return signed(anonymous(cluster, path), "freshet", cluster.gateway(2).password());
    }

    private static HttpRequest.Builder signed(HttpRequest.Builder request, String user, String password) {
        return request.header(
                "Authorization",
                "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8)));
    }

    private static HttpRequest.Builder request(String path) {
        return request(TestCluster.shared(), path);
    }

    static HttpResponse<String> send(HttpRequest.Builder request) throws IOException, InterruptedException {
        return HTTP.send(request.build(), BodyHandlers.ofString());
    }

    @Test
    void aPlainViewMayAskAboutRoles() throws Exception {
        sql.run("CREATE VIEW web_own AS SELECT id FROM web WHERE id = 1 AND pg_has_role('freshet', 'member')");

        assertThat(send(request("/views/web_own")).body()).endsWith("\"rows\":[{\"id\":1}]}\n");
        sql.run("DROP VIEW web_own");
    }

    @Test
    void readsRowsAsToJsonWritesThem() throws Exception {
        assertThat(send(request("/views/web?cost=1.500"))
                        .body()
                        .replaceFirst("orders:\\d+", "F")
                        .replaceFirst("_ms\":\\d+", "_ms\":L"))
                .isEqualTo(
                        "{\"frontier\":\"F\",\"lag_ms\":L,\"rows\":[{\"id\":1,\"name\":\"a \\\"b\\\"\\n<c>\",\"cost\":1.50,"
                                + "\"at\":\"2024-01-02T03:04:05\",\"ok\":true}]}\n");
        assertThat(send(request("/views/web?cost=1.501")).body()).endsWith("\"rows\":[]}\n");
        assertThat(send(request("/views/web%2F%C3%A9")).body()).endsWith("\"rows\":[{\"one\":1},{\"one\":1}]}\n");
    }

    @ParameterizedTest
    @CsvSource({
        "/views/nothing, 404, 42P01",
        "/views/nothing/changes, 404, 42P01",
        "/views/web?colour=red, 400, 42703",
        "/views/web?id=one, 400, 22P02",
        "/views/web/changes?freshet.after=yesterday, 400, 22023",
        "/views/web/changes?freshet.after=orders:0, 410, 72000",
        "/views/web?freshet.min_frontier=ordres:5, 400, 22023",
        "/elsewhere, 404, 42704"
    })
    void refusesWithAStatusAndACode(String path, int status, String code) throws Exception {
        HttpResponse<String> response = send(request(path));
        assertThat(response.statusCode()).isEqualTo(status);
        assertThat(response.body()).startsWith("{\"code\":\"" + code + "\"");
    }

    @Test
    void onlyHealthNeedsNoPassword() throws Exception {
        assertThat(send(anonymous("/healthz")).statusCode()).isEqualTo(200);
        for (String path : new String[] {"/", "/metrics", "/views/web", "/views/web/changes"}) {
            assertThat(send(anonymous(path)).headers().firstValue("WWW-Authenticate"))
                    .isPresent();
            assertThat(send(request(path, "freshet", "wrong")).statusCode()).isEqualTo(401);
        }
    }

    @Test
    void metricsCoverTheGatewayAndTheViews() throws Exception {
        assertThat(send(request("/metrics")).body())
                .contains("\nfreshet_gateway_connections ", "\nfreshet_view_lag_seconds{view=\"web\"} ");
    }

    /** Each is made through the other gateway, at any point between two of this one's samples. */
    @Test
    void metricsHaveAViewAsSoonAsItCanBeRead() throws Exception {
        for (int i = 0; i < 4; i++) {
            sql.run("CREATE MATERIALIZED VIEW web_" + i + " AS SELECT count(*) + " + i + " FROM orders.web");
            assertThat(send(request("/metrics")).body()).contains("freshet_view_stalled{view=\"web_" + i + "\"}");
            sql.run("TABLE web_" + i);
            assertThat(send(request("/metrics")).body()).contains("freshet_view_lag_seconds{view=\"web_" + i + "\"}");
            sql.run("DROP MATERIALIZED VIEW web_" + i);
        }
    }

    @ParameterizedTest
    @CsvSource({"web_rekeyed, PASSWORD 'new'", "web_locked, NOLOGIN"})
    void aStreamEndsWhenItsLoginWouldFail(String role, String change) throws Exception {
        sql.run("CREATE ROLE " + role + " LOGIN PASSWORD 'old'", "GRANT SELECT ON web TO " + role);
        try (Stream<String> lines = events(request("/views/web/changes", role, "old"))) {
            sql.run("ALTER ROLE " + role + " " + change);
            assertThat(lines.limit(300)
                            .dropWhile(line -> !line.equals("event: error"))
                            .skip(1)
                            .findFirst()
                            .orElseThrow())
                    .contains("28P01");
        }
    }

    @Test
    void streamsEventsAndResumesFromTheLast() throws Exception {
        String seen = sql.write("INSERT INTO orders.web (id) VALUES (7)");
        String row = "{\"id\":7,\"name\":null,\"cost\":null,\"at\":null,\"ok\":null}";
        try (Stream<String> lines = events(request("/views/web/changes?id=7&freshet.min_frontier=" + seen))) {
            assertThat(lines.limit(3)).containsExactly("id: " + seen, data(seen, 1, row), "");
        }
        String deleted = sql.write("DELETE FROM orders.web WHERE id = 7");
        try (Stream<String> lines = events(request("/views/web/changes?id=7").header("Last-Event-ID", seen))) {
            Iterator<String> changes =
                    lines.filter(line -> line.contains("diff")).iterator();
            assertThat(changes.next()).isEqualTo(data(deleted, -1, row));
        }
    }

    @Test
    void aViewOfConstantsIsResumedWithoutItsRows() throws Exception {
        sql.run("CREATE MATERIALIZED VIEW web_constant AS SELECT 1 AS one");
        String path = "/views/web_constant/changes?freshet.after=";
        String id;
        try (Stream<String> lines = events(request(path))) {
            Iterator<String> event =
                    lines.dropWhile(line -> !line.startsWith("id: ")).iterator();
            id = event.next().substring("id: ".length());
            assertThat(event.next()).isEqualTo(data("", 1, "{\"one\":1}"));
        }
        try (Stream<String> lines = events(request(path).header("Last-Event-ID", id))) {
            assertThat(lines.filter(line -> line.contains("changes")).findFirst())
                    .contains("data: {\"frontier\":\"\",\"changes\":[]}");
        }
        try (Stream<String> lines = events(request(path + id).header("Last-Event-ID", ""))) {
            assertThat(lines.filter(line -> line.contains("changes")).findFirst())
                    .contains("data: {\"frontier\":\"\",\"changes\":[]}");
        }
    }

    private static Stream<String> events(HttpRequest.Builder request) throws IOException, InterruptedException {
        HttpResponse<Stream<String>> response = HTTP.send(request.build(), BodyHandlers.ofLines());
        assertThat(response.headers().firstValue("Content-Type")).contains("text/event-stream");
        return response.body();
    }

    private static String data(String frontier, int diff, String row) {
        return "data: {\"frontier\":\"" + frontier + "\",\"changes\":[{\"diff\":" + diff + ",\"row\":" + row + "}]}";
    }
}
